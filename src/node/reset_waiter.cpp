#include "node/reset_waiter.h"

#include <spdlog/spdlog.h>

#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <map>
#include <set>
#include <thread>

#include "base/system.h"
#include "base/timing.h"
#include "consensus/record/record.h"
#include "log/end_position.h"
#include "net/periodic_timer.h"
#include "node/repair/data_end.h"
#include "node/repair/log_tail_fetcher.h"
#include "node/repair/reset_guard.h"
#include "node/storage/read_error_tracker.h"
#include "node/storage/state_file.h"
#include "store/rocksdb/store_inspection.h"

namespace sitelog::node {
namespace {

constexpr Duration kFirstLogDelay = std::chrono::seconds(1);
constexpr Duration kLogInterval = std::chrono::seconds(10);
constexpr Duration kReadRetryInterval = std::chrono::milliseconds(500);
constexpr Duration kRecordQueryDelay = std::chrono::seconds(2);  // After the last report of an open member.
// Without progress, a damaged log is cut after these times: if no member has more log, and otherwise.
constexpr Duration kSourceTimeout = std::chrono::seconds(2);
constexpr Duration kFetchTimeout = std::chrono::seconds(15);
constexpr std::size_t kLogTailPartBytes = kMiB;
constexpr std::size_t kLocalPartBytes = 8 * kMiB;

// Without a saved record, the members are those of the configuration file, at epoch 0.
consensus::DurableState load_state(const config::Config& config, const config::NodeConfig& node) {
  env::FileSystem& file_system = env::get_posix_file_system();
  consensus::DurableState state = read_state_file(file_system, node.data_directory)
                                      .value_or(std::nullopt)
                                      .value_or(consensus::DurableState{});
  *state.mutable_owner() = get_or_throw(check_data_owner(file_system, node.data_directory, node.name));
  if (state.record().version() == 0)
    *state.mutable_record() =
        get_or_throw(consensus::make_initial_record(config, state.owner().cluster_id()));
  return state;
}

DataEnd read_node_data_end(const config::Config& config, const config::NodeConfig& node, bool is_cut) {
  return read_data_end(env::get_posix_file_system(), node.data_directory / "log",
                       store::inspect_store(node.data_directory / "store").value_or(store::StorageState{}),
                       Epoch{load_state(config, node).record().epoch()}, is_cut);
}

Result<std::string> read_frame_bytes(const std::filesystem::path& log_directory, Lsn lsn,
                                     std::size_t max_bytes) {
  const auto frames = log::read_unopened_frames(env::get_posix_file_system(), log_directory, lsn, max_bytes);
  SITELOG_RETURN_IF_ERROR(frames);
  std::string data;
  for (const log::Frame& frame : *frames) data += frame.get_bytes().get_view();
  return data;
}

Result<std::string> read_log_tail(const std::filesystem::path& log_directory,
                                  const consensus::LogTailRequest& request) {
  return read_frame_bytes(log_directory, Lsn{request.frame_lsn()}, kLogTailPartBytes)
      .map([&](const std::string& data) {
        return data.substr(std::min(data.size(), request.start_lsn() - request.frame_lsn()),
                           kLogTailPartBytes);
      });
}

class ResetWaiter final {
 public:
  ResetWaiter(const config::Config& config, const config::NodeConfig& node, UnopenedEndpoint& endpoint,
              std::string reason, const DataEnd& data_end)
      : config_(config),
        node_(node),
        endpoint_(endpoint),
        reason_(std::move(reason)),
        state_(load_state(config, node)),
        data_end_(data_end),
        guard_({.node_name = node.name,
                .query_id = make_random_id(),
                .commit_position = {Epoch{state_.commit_epoch()}, Lsn{state_.commit_lsn()}},
                .data_end_position = data_end_.min_position,
                .last_epoch = std::max(Epoch{state_.record().epoch()}, data_end_.min_position.epoch),
                .log_loss = data_end_.log_loss,
                .max_data_end_position = data_end_.max_position,
                .retained_position = data_end_.retained_position},
               std::bind_front(&UnopenedEndpoint::send_message, &endpoint)) {
    if (data_end_.retained_position && data_end_.min_position.epoch <= Epoch{state_.record().epoch()}) {
      fetcher_.emplace(state_.record(), *data_end_.retained_position, tail_writer_,
                       std::bind_front(&UnopenedEndpoint::send_message, &endpoint));
    }
    adopt_record(state_.record());
    endpoint_.attach_handler(state_.owner().cluster_id(), [this](const auto& peer, const auto& message) {
      asio::post(io_context_, [this, peer, message] { handle_message(peer, message); });
    });
  }
  ResetWaiter(const ResetWaiter&) = delete;
  ResetWaiter& operator=(const ResetWaiter&) = delete;
  ~ResetWaiter() { endpoint_.detach_handler(); }

  std::optional<Lsn> wait_for_approval(const std::function<bool()>& can_read) {
    std::jthread retry_thread;  // A failed read of a real disk can take seconds.
    if (can_read) {
      first_query_time_ = get_time() + std::chrono::milliseconds(ReadErrorTracker::kConfirmationDelayMs);
      retry_thread = std::jthread([&](const std::stop_token& stop_token) {
        while (sleep_unless_stopped(kReadRetryInterval, stop_token)) {
          if (can_read()) return io_context_.stop();
        }
      });
    }
    const net::PeriodicTimer timer(io_context_, kTickInterval, [this] { handle_tick(); });
    io_context_.run();
    if (!guard_.is_reset_approved()) return std::nullopt;
    get_or_throw(tail_writer_.commit_file());
    return data_end_.retained_position.value_or(Position{}).lsn;
  }

  // Reports like wait_for_approval, but asks for no approval, until `stop_token` is triggered.
  void send_reports(const std::stop_token& stop_token) {
    first_query_time_ = next_log_time_ = TimePoint::max();
    const std::stop_callback stop_callback(stop_token, [this] { io_context_.stop(); });
    const net::PeriodicTimer timer(io_context_, kTickInterval, [this] { handle_tick(); });
    io_context_.run();
  }

  // Stores the log up to its upper bound or `max_lsn`: the damaged frames from the members, and the others
  // from the disk.
  void fetch_damaged_frames(Lsn max_lsn) {
    if (!fetcher_) return;
    first_query_time_ = next_log_time_ = TimePoint::max();
    TimePoint progress_time = get_time();
    Position position = fetcher_->get_retained_position();
    const net::PeriodicTimer timer(io_context_, kTickInterval, [&] {
      handle_tick();
      if (position != fetcher_->get_retained_position()) {
        position = fetcher_->get_retained_position();
        progress_time = get_time();
        if (position >= data_end_.max_position || position.lsn >= max_lsn) return io_context_.stop();
        if (add_local_frames(position.lsn)) return;
      }
      const std::vector<std::string> sources = query_sources(position);
      fetcher_->request_log(sources, get_time());
      if (get_time() - progress_time > (sources.empty() ? kSourceTimeout : kFetchTimeout)) io_context_.stop();
    });
    io_context_.run();
    get_or_throw(tail_writer_.commit_file());
  }

 private:
  bool add_local_frames(Lsn lsn) {
    return read_frame_bytes(node_.data_directory / "log", lsn, kLocalPartBytes)
        .and_then([this](const std::string& data) { return fetcher_.value().add_local_frames(data); })
        .has_value();
  }

  // Returns the members that have reported log beyond `position`, and asks the silent ones.
  std::vector<std::string> query_sources(Position position) {
    consensus::PeerMessage message;
    message.mutable_store_query()->set_epoch(record_.epoch());
    std::vector<std::string> sources;
    for (const consensus::Member& member : record_.configuration().members()) {
      const auto entry = member_positions_.find(member.name());
      if (entry == member_positions_.end() && member.name() != node_.name)
        endpoint_.send_message(member.name(), message);
      if (entry != member_positions_.end() && entry->second > position) sources.push_back(member.name());
    }
    return sources;
  }

  // In memory only.
  void adopt_record(const consensus::ClusterRecord& record) {
    record_ = record;
    membership_ = consensus::Membership::load(record_);
    endpoint_.set_members(record_.configuration());
  }

  void handle_tick() {
    const TimePoint now = get_time();
    guard_.set_can_fetch(fetcher_ && fetcher_->can_fetch(guard_.get_log_sources()));
    if (now >= first_query_time_) guard_.handle_tick(record_, membership_.value(), now);
    if (guard_.is_reset_approved()) return io_context_.stop();
    if (fetcher_) fetcher_->request_log(guard_.get_log_sources(), now);
    if (now >= next_report_time_) {
      next_report_time_ = now + config_.timeouts.heartbeat_interval;
      endpoint_.set_report(make_report(/*query_id=*/0), describe_wait());
      if (now >= record_query_time_) send_record_queries();
      for (const consensus::Member& member : record_.configuration().members()) {
        if (member.name() != node_.name) send_log_tail(member.name(), /*start_lsn=*/0, /*data=*/"");
      }
    }
    if (now < next_log_time_) return;
    next_log_time_ = now + kLogInterval;
    spdlog::error("{}", describe_wait());
  }

  // Every saved member may have moved, or have been replaced. An address can change within an epoch.
  void send_record_queries() {
    record_query_time_ = get_time() + kRecordQueryDelay;
    consensus::PeerMessage message;
    message.mutable_record_query()->set_epoch(record_.epoch());
    for (const config::ProcessConfig& monitor : config_.monitors)
      endpoint_.send_message(monitor.name, message);
  }

  // A log without frames may be on a volume that is not mounted, and end anywhere.
  Position get_reported_max_position() const {
    return data_end_.log_loss == consensus::StoreReport::TOTAL_LOSS ? ResetGuard::kMaxPosition
                                                                    : data_end_.max_position;
  }

  consensus::StoreReport make_report(std::uint64_t query_id) const {
    consensus::StoreReport report;
    report.set_query_id(query_id);
    report.set_condition(consensus::StoreReport::CORRUPT);
    report.set_data_end_epoch(get_number(data_end_.min_position.epoch));
    report.set_data_end_lsn(data_end_.min_position.lsn.get_offset());
    report.set_max_data_end_epoch(get_number(get_reported_max_position().epoch));
    report.set_max_data_end_lsn(get_reported_max_position().lsn.get_offset());
    report.set_log_loss(data_end_.log_loss);
    return report;
  }

  void send_report(const std::string& peer, std::uint64_t query_id) {
    consensus::PeerMessage message;
    *message.mutable_store_report() = make_report(query_id);
    endpoint_.send_message(peer, message);
  }

  // Only the saved record identifies the history of the log.
  void send_log_tail(const std::string& peer, std::uint64_t start_lsn, const std::string& data) {
    const consensus::ClusterRecord& record = state_.record();
    if (record.epoch() == 0 || Epoch{record.epoch()} != data_end_.max_position.epoch) return;
    if (get_reported_max_position() == ResetGuard::kMaxPosition) return;
    consensus::PeerMessage message;
    consensus::LogTail& tail = *message.mutable_log_tail();
    tail.set_epoch(record.epoch());
    tail.set_claim_id(record.history().rbegin()->claim_id());
    tail.set_end_lsn(data_end_.max_position.lsn.get_offset());
    tail.set_start_lsn(start_lsn);
    tail.set_data(data);
    endpoint_.send_message(peer, message);
  }

  // A failed read can take seconds, and the members need answers to their queries meanwhile.
  void handle_log_tail_request(const std::string& peer, const consensus::LogTailRequest& request) {
    if (!reading_peers_.insert(peer).second) return;
    asio::post(read_pool_, [this, peer, request] {
      asio::post(io_context_,
                 [this, peer, request, data = read_log_tail(node_.data_directory / "log", request)] {
                   reading_peers_.erase(peer);
                   if (!data)
                     return spdlog::warn("cannot send the log to {}: {}", peer, data.error().message);
                   if (!data->empty()) send_log_tail(peer, request.start_lsn(), *data);
                 });
    });
  }

  std::string describe_wait() const {
    return fmt::format("this node cannot open its data, and keeps it because {}: {}",
                       get_time() < first_query_time_ ? "the error may end" : guard_.get_blocker(), reason_);
  }

  void handle_message(const std::string& peer, const consensus::PeerMessage& message) {
    if (message.has_store_report()) guard_.handle_report(peer, message.store_report(), get_time());
    if (const consensus::StoreReport& report = message.store_report(); report.epoch() != 0) {
      record_query_time_ = get_time() + kRecordQueryDelay;
      member_positions_[peer] = {Epoch{report.epoch()}, Lsn{report.flushed_lsn()}};
    }
    if (config_.find_monitor(peer) && message.record().epoch() >= record_.epoch() &&
        message.record().version() > record_.version() &&
        message.record().cluster_id() == state_.owner().cluster_id())
      adopt_record(message.record());
    if (message.store_report().record().epoch() > record_.epoch())
      adopt_record(message.store_report().record());
    if (message.has_log_tail_request()) handle_log_tail_request(peer, message.log_tail_request());
    if (message.has_log_fetch_response() && fetcher_) {
      fetcher_->handle_response(peer, message.log_fetch_response());
      guard_.set_retained_position(fetcher_->get_retained_position());
      fetcher_->request_log(guard_.get_log_sources(), get_time());
    }
    if (message.has_store_query()) send_report(peer, message.store_query().query_id());
  }

  const config::Config& config_;
  const config::NodeConfig& node_;
  UnopenedEndpoint& endpoint_;
  const std::string reason_;
  const consensus::DurableState state_;
  const DataEnd data_end_;
  consensus::ClusterRecord record_;
  std::optional<consensus::Membership> membership_;
  asio::io_context io_context_{1};
  ResetGuard guard_;
  log::FetchedTailWriter tail_writer_{env::get_posix_file_system(), node_.data_directory / "log"};
  std::optional<LogTailFetcher> fetcher_;             // Only for a cut.
  std::map<std::string, Position> member_positions_;  // Of the open members.
  TimePoint first_query_time_;
  TimePoint next_report_time_;
  TimePoint record_query_time_ = get_time() + kRecordQueryDelay;
  TimePoint next_log_time_ = get_time() + kFirstLogDelay;
  std::set<std::string> reading_peers_;  // Those whose LogTailRequest is in `read_pool_`.
  asio::thread_pool read_pool_{1};
};

}  // namespace

std::optional<Lsn> wait_for_reset_approval(const config::Config& config, const config::NodeConfig& node,
                                           UnopenedEndpoint& endpoint, const std::string& reason,
                                           const std::function<bool()>& can_read) {
  const DataEnd data_end = read_node_data_end(config, node, /*is_cut=*/can_read != nullptr);
  return ResetWaiter(config, node, endpoint, reason, data_end).wait_for_approval(can_read);
}

void fetch_damaged_frames(const config::Config& config, const config::NodeConfig& node,
                          UnopenedEndpoint& endpoint) {
  env::FileSystem& file_system = env::get_posix_file_system();
  const std::filesystem::path log_directory = node.data_directory / "log";
  if (log::may_have_fetched_tail(file_system, log_directory)) return;  // A new one could be shorter.
  const DataEnd data_end = read_node_data_end(config, node, /*is_cut=*/true);
  // Without an upper bound, the log can fill its last segment and a spare.
  const Lsn max_lsn = data_end.max_position == ResetGuard::kMaxPosition
                          ? log::find_recent_start_lsn(file_system, log_directory, /*min_bytes=*/0) +
                                2 * config.storage.segment_bytes
                          : Lsn::max();
  ResetWaiter(config, node, endpoint, "it is fetching damaged frames", data_end)
      .fetch_damaged_frames(max_lsn);
}

std::jthread start_unopened_reporter(const config::Config& config, const config::NodeConfig& node,
                                     UnopenedEndpoint& endpoint, const std::string& reason) {
  auto waiter = std::make_unique<ResetWaiter>(config, node, endpoint, reason,
                                              read_node_data_end(config, node, /*is_cut=*/false));
  return std::jthread([waiter = std::move(waiter)](const std::stop_token& stop_token) mutable {
    std::exchange(waiter, nullptr)->send_reports(stop_token);
  });
}

}  // namespace sitelog::node
