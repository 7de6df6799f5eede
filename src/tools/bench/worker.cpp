#include "tools/bench/worker.h"

#include <algorithm>
#include <thread>

#include "base/system.h"

namespace sitelog::bench {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaxSleep = 1ms;
constexpr Duration kMaxBusyPollDuration = 300us;
// Above this rate a thread sleeps between steps, instead of waking for each request and each reply. The wait
// counts as latency. See journal/decisions/load-generator.md.
constexpr double kMaxUnpacedRate = 50'000;
constexpr Duration kPacedStepInterval = 100us;
constexpr Duration kSilenceBeforePolling = 20ms;
constexpr std::chrono::seconds kStageTimeout = 30s;   // Without progress; covers a failover.
constexpr std::uint64_t kBulkTotalInFlight = 32'768;  // Commands.
constexpr std::uint32_t kSetupConnectionCount = 64;
// These two alternate sending and receiving, so that neither delays the other's timestamps for long.
constexpr unsigned kMaxRequestsPerStep = 512;
constexpr unsigned kMaxHandlersPerStep = 32;
constexpr std::uint64_t kWritesPerPositionSample = 64;

}  // namespace

Worker::Worker(const RunContext& context, unsigned index)
    : context_(context),
      options_(context.options),
      index_(index),
      random_(~options_.seed.value_or(0), index),
      checker_(options_, context.run_id, random_.draw_bits()),
      write_pool_(io_context_, context.credentials, *this, count_own_numbers(options_.connection_count)),
      read_pool_(io_context_, context.credentials, *this, count_own_numbers(options_.read_connection_count)) {
  write_pool_.set_max_open_count(std::max(1U, kSetupConnectionCount / options_.thread_count));
}

std::uint64_t Worker::count_own_numbers(std::uint64_t total_count) const {
  return (total_count + options_.thread_count - 1 - index_) / options_.thread_count;
}

TimePoint Worker::begin_step() {
  if (const std::uint64_t generation = context_.discovery.get_generation();
      generation != topology_generation_) {
    topology_generation_ = generation;
    // Each thread starts at another address, so that the connections are spread evenly.
    const auto rotate_addresses = [this](std::vector<std::string> addresses) {
      std::rotate(addresses.begin(), addresses.begin() + index_ % std::ssize(addresses), addresses.end());
      return addresses;
    };
    const std::vector<std::string> write_addresses = context_.discovery.get_write_addresses();
    const std::vector<std::string> standby_addresses = context_.discovery.get_topology().standby_addresses;
    const bool uses_standbys = options_.read_kind == ReadKind::kAfter && !standby_addresses.empty() &&
                               options_.gateway_addresses.empty();
    write_pool_.set_addresses(rotate_addresses(write_addresses));
    read_pool_.set_addresses(rotate_addresses(uses_standbys ? standby_addresses : write_addresses));
  }
  const TimePoint now = get_time();
  if (write_pool_.get_pending_count() == 0) progress_time_ = now;
  if (write_pool_.has_failure() || now > progress_time_ + kSilenceBeforePolling)
    context_.discovery.request_poll();
  write_pool_.resume_requests(now);
  read_pool_.resume_requests(now);
  return now;
}

void Worker::finish_step(TimePoint wake_time) {
  write_pool_.flush_requests();
  read_pool_.flush_requests();
  const TimePoint now = get_time();
  const std::uint64_t batch_count = socket_poller_.get_batch_count();
  if (options_.rate + options_.read_rate > kMaxUnpacedRate && !options_.is_busy_polling &&
      wake_time < now + kMaxSleep) {
    std::this_thread::sleep_until(next_step_time_);
    next_step_time_ = get_time() + kPacedStepInterval;
  } else if (wake_time > now + (options_.is_busy_polling ? kMaxBusyPollDuration : Duration::zero())) {
    wake_time = std::min(wake_time, now + kMaxSleep);
    if (wake_time < timer_expiry_) {
      timer_expiry_ = wake_time;
      timer_.expires_at(wake_time);
      timer_.async_wait([this](asio::error_code error) {
        if (!error) timer_expiry_ = TimePoint::max();
      });
    }
    io_context_.run_one();
  }
  for (unsigned count = 0; count < kMaxHandlersPerStep && socket_poller_.get_batch_count() == batch_count;
       ++count) {
    if (io_context_.poll_one() == 0) break;
  }
}

Result<> Worker::open_connections() {
  TimePoint deadline = get_time() + kStageTimeout;
  std::size_t max_accepted_count = 0;
  write_pool_.set_max_open_count(SIZE_MAX);
  while (!write_pool_.is_fully_connected() && !context_.stop_token.stop_requested()) {
    const TimePoint now = begin_step();
    if (write_pool_.get_accepted_count() > max_accepted_count) {
      max_accepted_count = write_pool_.get_accepted_count();
      deadline = now + kStageTimeout;
    }
    if (now > deadline) {
      return make_error(
          "the primary accepted {} of a thread's {} connections, and no more for {} s; the last error was: "
          "{}",
          max_accepted_count, count_own_numbers(options_.connection_count), kStageTimeout.count(),
          write_pool_.get_last_error());
    }
    finish_step(TimePoint::max());
  }
  return {};
}

Result<> Worker::run_requests(std::uint64_t count, const std::function<Request(std::uint64_t)>& make_request,
                              std::uint64_t command_count) {
  const std::uint64_t connection_count = write_pool_.get_max_open_count() * options_.thread_count;
  write_pool_.set_max_in_flight(
      std::max<std::uint64_t>(1, kBulkTotalInFlight / (connection_count * command_count)));
  write_pool_.set_timeout(Duration::zero());
  TimePoint deadline = get_time() + kStageTimeout;
  std::uint64_t last_reply_count = reply_count_ = 0;
  for (std::uint64_t index = 0; reply_count_ < count && !context_.stop_token.stop_requested();) {
    const TimePoint now = begin_step();
    if (std::exchange(last_reply_count, reply_count_) != reply_count_) deadline = now + kStageTimeout;
    if (now > deadline) {
      write_pool_.take_pending_requests();
      return make_error("the primary gave no final reply for {} s; the last error was: {}",
                        kStageTimeout.count(), write_pool_.get_last_error());
    }
    while (index < count && write_pool_.can_send_request()) write_pool_.send_request(make_request(index++));
    finish_step(TimePoint::max());
  }
  return {};
}

Schedule Worker::make_schedule(double rate, TimePoint start_time) {
  if (rate == 0) return {};
  const auto poisson_random = options_.is_poisson ? std::optional(Random(random_.draw_bits())) : std::nullopt;
  return {rate, index_, options_.thread_count, start_time, times_.end, poisson_random};
}

void Worker::run_load(const LoadTimes& times) {
  times_ = times;
  write_schedule_ = make_schedule(options_.rate, times.start);
  write_pool_.set_pipeline_depth(options_.pipeline_depth);
  for (ConnectionPool* pool : {&write_pool_, &read_pool_}) {
    pool->set_max_in_flight(options_.max_in_flight);
    pool->set_timeout(from_seconds(options_.timeout_ms / 1e3));
  }
  while (!context_.stop_token.stop_requested()) {
    const TimePoint now = begin_step();
    backlog_count_.store(write_pool_.get_pending_count() + write_schedule_.count_remaining_requests(now),
                         std::memory_order_relaxed);
    connection_count_.store(write_pool_.get_accepted_count(), std::memory_order_relaxed);
    const bool is_complete = now >= times.end && write_schedule_.is_finished() &&
                             read_schedule_.is_finished() && due_settlements_.empty() &&
                             write_pool_.get_pending_count() + read_pool_.get_pending_count() == 0;
    if (is_complete) return;
    const TimePoint write_time = send_due_writes(now);
    finish_step(std::min(write_time, send_due_reads(now)));
    if (now >= times.deadline) return abandon_load(now);
  }
}

TimePoint Worker::send_due_writes(TimePoint now) {
  const bool is_closed_loop = options_.is_closed_loop() && now < times_.end;
  for (unsigned count = 0; write_pool_.can_send_request(); ++count) {
    if (count == kMaxRequestsPerStep) return now;
    if (!due_settlements_.empty()) {
      write_pool_.send_request(due_settlements_.front());
      due_settlements_.pop_front();
      continue;
    }
    if (is_closed_loop) {
      if (now < times_.start) return times_.start;
      send_write(now, now);
      continue;
    }
    const bool is_within_pipeline = count % options_.pipeline_depth != 0;
    if (!is_within_pipeline || write_schedule_.get_next_time() > now) {
      const TimePoint due_time = write_schedule_.estimate_due_time(options_.pipeline_depth);
      if (due_time > now) return due_time;
    }
    send_write(write_schedule_.get_next_time(), now);
    write_schedule_.advance_time();
  }
  return TimePoint::max();
}

// A write is a function of its number alone, so the number of one with a time-ordered id carries its time.
std::uint64_t Worker::take_write_number(TimePoint scheduled_time) {
  ++write_count_;
  if (options_.id_kind == IdKind::kTimeOrdered) {
    next_write_ordinal_ =
        std::max(next_write_ordinal_, static_cast<std::uint64_t>((scheduled_time - unix_epoch_time_) / 1us));
  }
  return get_own_number(next_write_ordinal_++);
}

void Worker::send_write(TimePoint scheduled_time, TimePoint now) {
  if (scheduled_time >= times_.measurement_start) statistics_.send_lag.record_duration(now - scheduled_time);
  ConfirmedSample& sample = checker_.get_sample();
  if (!sample.is_empty() && random_.draw_fraction() * 100 < options_.duplicate_percent) {
    const ConfirmedWrite write =
        random_.draw_index(2) == 0 ? sample.draw_recent_write() : sample.draw_uniform_write();
    return write_pool_.send_request({RequestKind::kDuplicate, write.number, write.position, scheduled_time});
  }
  write_pool_.send_request({RequestKind::kWrite, take_write_number(scheduled_time),
                            checker_.get_highest_position(), scheduled_time});
  if (!options_.has_transfers() && write_count_ % kWritesPerPositionSample == 0 &&
      write_pool_.can_send_request()) {
    write_pool_.send_request({.kind = RequestKind::kReadPosition, .scheduled_time = scheduled_time});
  }
}

TimePoint Worker::send_due_reads(TimePoint now) {
  ConfirmedSample& sample = checker_.get_sample();
  if (sample.is_empty()) return TimePoint::max();  // Every read refers to a confirmed write.
  if (!std::exchange(has_started_reads_, true)) read_schedule_ = make_schedule(options_.read_rate, now);
  for (unsigned count = 0; read_pool_.can_send_request(); ++count) {
    const TimePoint scheduled_time = read_schedule_.get_next_time();
    if (scheduled_time > now || count == kMaxRequestsPerStep) return scheduled_time;
    read_schedule_.advance_time();
    RequestKind kind = RequestKind::kTransferRead;
    if (options_.read_kind == ReadKind::kAfter) kind = RequestKind::kAfterRead;
    if (options_.read_kind == ReadKind::kLinearizable) kind = RequestKind::kLinearizableRead;
    const ConfirmedWrite write =
        kind == RequestKind::kTransferRead ? sample.draw_uniform_write() : sample.get_last_write();
    read_pool_.send_request({kind, write.number, write.position, scheduled_time});
  }
  return TimePoint::max();
}

void Worker::abandon_load(TimePoint now) {
  if (write_pool_.get_pending_count() > 0 || !write_schedule_.is_finished())
    context_.gap_tracker.record_time(now);
  statistics_.unsent_count =
      write_schedule_.count_remaining_requests() + read_schedule_.count_remaining_requests();
  for (ConnectionPool* pool : {&write_pool_, &read_pool_}) {
    for (const Request& request : pool->take_pending_requests()) checker_.abandon_request(request);
  }
  for (const Request& request : std::exchange(due_settlements_, {})) checker_.abandon_request(request);
}

unsigned Worker::encode_request(const Request& request, std::string& output) {
  return checker_.encode_request(request, output);
}

void Worker::handle_final_reply(const Request& request, Reply reply, TimePoint arrival_time,
                                Position& connection_position) {
  const Lsn previous_lsn = checker_.get_highest_position().lsn;
  const bool is_right = checker_.check_reply(request, reply, connection_position);
  switch (request.kind) {
    case RequestKind::kWrite:
    case RequestKind::kDuplicate:
    case RequestKind::kSettlement:
      if (!is_right || !get_error_code(reply).empty()) break;  // A right error is an expiry.
      if (request.kind == RequestKind::kWrite && options_.workload == WorkloadKind::kReserve) {
        due_settlements_.push_back({RequestKind::kSettlement, request.number,
                                    parse_position(reply[0].text).value(), request.scheduled_time});
      } else {
        record_write(request, arrival_time);
      }
      break;
    case RequestKind::kAfterRead:
    case RequestKind::kLinearizableRead:
    case RequestKind::kTransferRead:
      if (is_right) record_read(request, arrival_time);
      return;
    case RequestKind::kReadPosition:
      break;
    default:
      progress_time_ = arrival_time;
      ++reply_count_;
      return;
  }
  const Lsn lsn = checker_.get_highest_position().lsn;
  if (lsn > previous_lsn && request.scheduled_time >= times_.measurement_start) {
    statistics_.first_lsn = std::min(statistics_.first_lsn, lsn);
    statistics_.last_lsn = lsn;
  }
}

void Worker::record_write(const Request& request, TimePoint arrival_time) {
  const Duration latency = arrival_time - request.scheduled_time;
  if (std::exchange(progress_time_, arrival_time) != arrival_time)
    context_.gap_tracker.record_time(arrival_time);
  if (request.scheduled_time >= times_.measurement_start) {
    statistics_.latency.record_duration(latency);
    statistics_.last_confirmation_time = arrival_time;
  }
  const std::scoped_lock lock(interval_mutex_);
  interval_.latency.record_duration(latency);
}

void Worker::record_read(const Request& request, TimePoint arrival_time) {
  if (request.scheduled_time >= times_.measurement_start) {
    statistics_.read_latency.record_duration(arrival_time - request.scheduled_time);
  }
  const std::scoped_lock lock(interval_mutex_);
  interval_.read_latency.record_duration(arrival_time - request.scheduled_time);
}

bool Worker::handle_failed_attempt(const Request& request, std::string_view code, bool is_outcome_unknown) {
  if (request.scheduled_time != TimePoint{}) {  // Only the load's requests have a scheduled time.
    ++statistics_.retry_counts[std::string(code)];
    const std::scoped_lock lock(interval_mutex_);
    ++interval_.retry_count;
  }
  return !is_outcome_unknown || checker_.handle_unknown_outcome(request);
}

IntervalStatistics Worker::take_interval_statistics() {
  const std::scoped_lock lock(interval_mutex_);
  interval_.backlog_count = backlog_count_;
  interval_.connection_count = connection_count_;
  return std::exchange(interval_, {});
}

}  // namespace sitelog::bench
