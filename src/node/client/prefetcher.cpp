#include "node/client/prefetcher.h"

#include <algorithm>
#include <asio/post.hpp>

#include "ledger/key_resolution.h"
#include "node/client/execution_names.h"
#include "node/client/limits.h"

namespace sitelog::node {
namespace {

// All reads of a job are in the disk's queue at once. With larger jobs, an overload fills that queue, the
// log's writes wait behind it, and throughput collapses (journal/decisions/cold-reads.md).
constexpr std::size_t kMaxJobRequestCount = 4;
// Smaller sets are covered by the bytes that each request is charged for its keys.
constexpr std::size_t kMinTrackedBytes = 16 * kKiB;
constexpr std::size_t kSmallValueBytes = 2 * kKiB;
constexpr std::size_t kMaxOrdinaryLoadBytes = 4 * kMiB;

std::shared_ptr<store::ReadSet> collect_keys(const std::vector<Request*>& requests) {
  auto keys = std::make_shared<store::ReadSet>();
  for (Request* request : requests) request->add_keys(*keys);
  return keys;
}

void resolve_accounts(const store::Database& database, const std::vector<Request*>& requests,
                      store::IoMode mode) {
  std::vector<ledger::Command*> commands;
  for (Request* request : requests) request->list_unresolved_commands(commands);
  ledger::resolve_accounts(database, commands, mode);
}

}  // namespace

void Prefetcher::add_request(Request& request, TimePoint now) {
  if (!pace_request(request, request.byte_count, now)) batch_.push_back(&request);
}

bool Prefetcher::pace_request(Request& request, std::size_t byte_count, TimePoint now) {
  if (byte_count < WriteAdmission::kMinPacedWriteBytes) return false;
  // A batch is not executed in slices, and its record names each leg's two accounts again.
  std::size_t key_count = request.key_count;
  for (const Step& step : request.steps) key_count += 2 * step.command.legs.size();
  const auto start_time = context_.write_admission.schedule_large_write(key_count, byte_count, now);
  if (!start_time) {
    request.keys.reset();
    request.refuse(Request::Outcome::kBusy, "BUSY too many large writes are waiting");
  }
  paced_requests_.emplace(start_time.value_or(now), &request);
  return true;
}

TimePoint Prefetcher::get_next_start_time() const {
  if (!batch_.empty()) return TimePoint::min();
  return paced_requests_.empty() ? TimePoint::max() : paced_requests_.begin()->first;
}

void Prefetcher::flush_batch(TimePoint now) {
  while (!paced_requests_.empty() && paced_requests_.begin()->first <= now) {
    Request* const request = paced_requests_.extract(paced_requests_.begin()).mapped();
    if (request->outcome == Request::Outcome::kSucceeded && !request->keys) {
      batch_.push_back(request);
    } else {
      callbacks_.on_prefetched(*request);
    }
  }
  if (batch_.empty()) return;
  // A large value would fail the load of the whole batch, so the requests that may have one are loaded
  // singly.
  std::erase_if(batch_, [&](Request* request) {
    if (!request->may_read_large_values()) return false;
    if (is_over_memory_limit(*request)) {
      refuse_for_memory(*request);
    } else {
      load_cached_keys({request}, now);
    }
    return true;
  });
  if (!batch_.empty()) load_cached_keys(batch_, now);
  batch_.clear();
  start_cold_jobs(now);
}

void Prefetcher::load_cached_keys(const std::vector<Request*>& requests, TimePoint now) {
  // A transfer that is not in memory fails the prefetch too, so a worker resolves its command.
  resolve_accounts(context_.database, requests, store::IoMode::kNonBlocking);
  const std::shared_ptr<store::ReadSet> keys = collect_keys(requests);
  keys->set_max_value_bytes(
      std::min(kMaxOrdinaryLoadBytes, kMaxSmallRequestBytes + keys->get_key_count() * kSmallValueBytes));
  // After an error, a worker repeats the load and reports it.
  const Result<store::LoadStatus> status = context_.database.prefetch(*keys, store::IoMode::kOpportunistic);
  const std::shared_ptr<const store::ReadSet> loaded_keys = track_memory(keys);
  for (Request* request : requests) {
    if (status == store::LoadStatus::kLoaded || (status && request->is_loaded(*keys))) {
      request->keys = loaded_keys;
      callbacks_.on_prefetched(*request);
    } else {
      request->is_large |= status == store::LoadStatus::kTooLarge && requests.size() == 1;
      request->queue_time = now;
      cold_requests_.push_back(request);
      ++cold_request_count_;
    }
  }
}

void Prefetcher::refuse_waiting_requests(std::deque<Request*>& requests, TimePoint now) {
  for (; !requests.empty(); requests.pop_front()) {
    Request& request = *requests.front();
    if (is_over_memory_limit(request)) {
      refuse_for_memory(request);
    } else if (now - request.queue_time > context_.config.timeouts.max_queue_delay) {
      refuse_request(request, Request::Outcome::kBusy, kQueueDelayError);
    } else {
      return;
    }
  }
}

void Prefetcher::start_cold_jobs(TimePoint now) {
  refuse_waiting_requests(cold_requests_, now);
  refuse_waiting_requests(large_requests_, now);
  if (!large_requests_.empty() && !std::exchange(is_large_job_running_, true)) {
    start_job({large_requests_.front()}, /*is_large=*/true);
    large_requests_.pop_front();
  }
  // Requests that arrive while this thread fills the pool share a job.
  const std::size_t max_job_count = context_.config.clients.prefetch_thread_count;
  while (!cold_requests_.empty() && running_job_count_ < max_job_count) {
    std::size_t request_count = std::min(cold_requests_.size(), kMaxJobRequestCount);
    if (single_request_job_count_ > 0) {
      --single_request_job_count_;
      request_count = 1;
    }
    const auto end = cold_requests_.begin() + static_cast<std::ptrdiff_t>(request_count);
    start_job({cold_requests_.begin(), end}, /*is_large=*/false);
    cold_requests_.erase(cold_requests_.begin(), end);
  }
}

void Prefetcher::start_job(std::vector<Request*> requests, bool is_large) {
  ++running_job_count_;
  asio::post(pool_, [this, job_requests = std::move(requests), is_large]() mutable {
    resolve_accounts(context_.database, job_requests, store::IoMode::kBlocking);
    const std::shared_ptr<store::ReadSet> keys = collect_keys(job_requests);
    if (!is_large) keys->set_max_value_bytes(kMaxOrdinaryLoadBytes);
    const Result<store::LoadStatus> status = context_.database.prefetch(*keys, store::IoMode::kBlocking);
    callbacks_.post_task([this, loaded_requests = std::move(job_requests), keys, status, is_large] {
      finish_job(loaded_requests, keys, status, is_large);
    });
  });
}

void Prefetcher::finish_job(const std::vector<Request*>& requests,
                            const std::shared_ptr<store::ReadSet>& keys,
                            const Result<store::LoadStatus>& status, bool is_large) {
  --running_job_count_;
  if (is_large) is_large_job_running_ = false;
  const TimePoint now = std::chrono::steady_clock::now();
  const std::shared_ptr<const store::ReadSet> loaded_keys = track_memory(keys);
  for (Request* request : requests) {
    if (status && request->is_loaded(*keys)) {
      request->keys = loaded_keys;
      // The executor copies the values that a transaction reads.
      const std::size_t copied_bytes = request->is_exec ? keys->get_byte_count() / requests.size() : 0;
      // A request that add_request has paced would wait for its own interval, or get BUSY at every attempt.
      const bool is_paced = request->byte_count >= WriteAdmission::kMinPacedWriteBytes;
      if (is_paced) context_.write_admission.extend_large_write(copied_bytes, now);
      if (is_paced || !pace_request(*request, copied_bytes, now)) callbacks_.on_prefetched(*request);
    } else if (requests.size() > 1) {  // The failure may be another request's.
      cold_requests_.push_front(request);
      ++single_request_job_count_;
    } else if (status == store::LoadStatus::kTooLarge && !is_large) {
      request->queue_time = now;
      large_requests_.push_back(request);
    } else {
      refuse_request(*request, Request::Outcome::kFailed, format_load_error(status));
    }
  }
  start_cold_jobs(now);
}

std::shared_ptr<const store::ReadSet> Prefetcher::track_memory(std::shared_ptr<store::ReadSet> keys) {
  const std::size_t byte_count = keys->get_byte_count();
  if (byte_count < kMinTrackedBytes) return keys;
  *loaded_bytes_ += byte_count;
  const store::ReadSet* pointer = keys.get();
  return {pointer, [owner = std::move(keys), total = loaded_bytes_, byte_count](const store::ReadSet*) {
            *total -= byte_count;
          }};
}

bool Prefetcher::is_over_memory_limit(const Request& request) const {
  return *loaded_bytes_ > (request.may_read_large_values() ? 1 : 4) * kMaxPrefetchedBytes;
}

void Prefetcher::refuse_for_memory(Request& request) {
  refuse_request(request, Request::Outcome::kBusy,
                 fmt::format("BUSY the values that waiting writes read exceed the limit of {} bytes",
                             kMaxPrefetchedBytes));
}

void Prefetcher::refuse_request(Request& request, Request::Outcome outcome, std::string_view error_line) {
  request.refuse(outcome, error_line);
  callbacks_.on_prefetched(request);
}

}  // namespace sitelog::node
