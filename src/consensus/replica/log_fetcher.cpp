#include "consensus/replica/log_fetcher.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/mutation.h"

namespace sitelog::consensus {

bool is_on_history(const log::Frame& frame, const History& history) {
  // The epoch alone is not enough: an etcd that went backwards repeats its number. Earlier releases wrote no
  // claim id.
  const std::uint64_t claim_id = history.get_claim_id_at(frame.get_lsn());
  const bool has_other_claim = claim_id != 0 && frame.get_claim_id() != 0 && frame.get_claim_id() != claim_id;
  return frame.get_epoch() == history.get_epoch_at(frame.get_lsn()) &&
         (!has_other_claim || is_mutated("ignore_frame_claim"));
}

LogFetcher::LogFetcher(const config::Config& config, const LocalState& state, replication::Engine& engine,
                       ReplicaStorage& storage, std::function<void(Lsn)> on_append)
    : config_(config), state_(state), engine_(engine), storage_(storage), on_append_(std::move(on_append)) {}

void LogFetcher::set_goal(std::optional<Goal> goal, TimePoint now) {
  if (!goal) {
    receiver_.reset();
    trimmed_timer_.reset();
  }
  goal_ = std::move(goal);
  engine_.set_rate_limit(goal_ ? goal_->rate_limit : 0);
  if (!goal_) return;
  if (!receiver_) {
    assembler_ = replication::FrameAssembler(storage_.get_end_lsn());
    const replication::Object object = replication::make_log_object(Epoch{state_.get_record().epoch()});
    receiver_.emplace(engine_, object, storage_.get_end_lsn().get_offset(), [this] { append_frames(); });
  }

  const replication::SourceOrder& order = goal_->sources;
  const auto get_names = [&](rule::NodeSet nodes) {
    const Membership& membership = state_.get_membership();
    return rule::get_node_names(order.is_deferred() ? 0 : nodes & membership.get_all_nodes(),
                                membership.get_rule().get_members());
  };
  receiver_->set_sources({get_names(order.holders()), get_names(order.fallback_holders()),
                          order.is_relayed() ? 0 : goal_->min_rate});
  using enum replication::Priority;
  const bool has_backlog = get_backlog_bytes() > config_.replication.window_bytes;
  receiver_->set_priority(goal_->rate_limit == 0 ? kCommit : (has_backlog ? kCatchUp : kSpare));
  receiver_->expect_pushed_bytes(goal_->target_lsn.get_offset());
  drain_rate_.update(get_backlog_bytes(), now);
  trimmed_timer_.update(receiver_->is_trimmed(), now);
  append_frames();  // `max_lsn` may have risen, or disk space may have returned.
}

Lsn LogFetcher::get_limit_lsn() const {
  return storage_.get_flushed_lsn() + (storage_.is_disk_full() ? 0 : config_.replication.window_bytes);
}

void LogFetcher::extend_limit() {
  if (!goal_) return;
  Lsn limit_lsn = get_limit_lsn();
  // A frame can be larger than the window.
  if (assembler_.get_lsn() < limit_lsn) limit_lsn = std::max(limit_lsn, assembler_.get_required_lsn());
  receiver_->set_limits(goal_->pull_lsn.get_offset(), limit_lsn.get_offset());
}

Result<std::optional<log::Frame>> LogFetcher::take_valid_frame() {
  // Credit cannot be withdrawn, so frames keep arriving after the disk has become full.
  if (assembler_.get_lsn() >= goal_->max_lsn || storage_.is_disk_full()) return std::nullopt;
  auto frame = assembler_.take_frame();
  if (frame && *frame && !is_on_history(**frame, state_.get_history()))
    return make_error("the history does not prescribe the frame of epoch={}", (*frame)->get_epoch());
  return frame;
}

void LogFetcher::append_frames() {
  for (SharedBytes bytes = receiver_->take_bytes(); !bytes.empty(); bytes = receiver_->take_bytes())
    assembler_.append_bytes(std::move(bytes));
  std::optional<Lsn> commit_lsn;
  auto frame = take_valid_frame();
  for (; frame && *frame; frame = take_valid_frame()) {
    commit_lsn = (*frame)->get_commit_lsn();
    storage_.append_frame(std::move(**frame));
  }
  if (!frame) {
    spdlog::warn("received invalid log at lsn={}: {}", storage_.get_end_lsn(), frame.error().message);
    assembler_ = replication::FrameAssembler(storage_.get_end_lsn());
    receiver_->report_damage(storage_.get_end_lsn().get_offset());
  }
  extend_limit();
  if (commit_lsn) on_append_(*commit_lsn);
}

std::optional<CatchUpStatus> LogFetcher::get_catch_up_status() const {
  if (!goal_ || (get_backlog_bytes() <= config_.replication.window_bytes && !receiver_->is_trimmed() &&
                 !goal_->sources.is_deferred()))
    return std::nullopt;
  CatchUpStatus status;
  status.set_log_source(goal_->sources.source());
  status.set_remaining_bytes(get_backlog_bytes());
  status.set_bytes_per_second(drain_rate_.get_bytes_per_second());
  status.set_is_deferred(goal_->sources.is_deferred());
  return status;
}

}  // namespace sitelog::consensus
