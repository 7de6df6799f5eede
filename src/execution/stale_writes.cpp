#include "execution/stale_writes.h"

#include <algorithm>

#include "base/check.h"
#include "execution/error_lines.h"
#include "execution/limits.h"

namespace sitelog::execution {

void StaleWrites::add_write(Request& request) {
  const bool is_new = writes_.try_emplace(request.client, std::vector{&request}).second;
  SITELOG_CHECK(is_new, "a write overtook a stale write of its connection");
  (request.key_count > kMaxSmallRequestKeyCount ? large_clients_ : small_clients_).push_back(request.client);
}

bool StaleWrites::hold_request(Request& request) {
  const auto entry = writes_.find(request.client);
  if (entry != writes_.end()) entry->second.push_back(&request);
  return entry != writes_.end();
}

void StaleWrites::start_loads() {
  start_loads(small_clients_, /*is_large=*/false, kMaxSmallLoadCount);
  start_loads(large_clients_, /*is_large=*/true, 1);
}

void StaleWrites::start_loads(std::deque<ClientHandle>& clients, bool is_large, std::size_t max_count) {
  while (!clients.empty() &&
         std::cmp_less(std::ranges::count(loads_, is_large, &Load::is_large), max_count)) {
    const auto keys = std::make_shared<store::ReadSet>();
    writes_.at(clients.front()).front()->add_keys(*keys);
    if (!is_large) keys->set_max_value_bytes(kMaxSmallLoadBytes);
    loads_.push_back(
        {clients.front(), is_large, keys, std::make_unique<store::WriteTracker>(database_, *keys)});
    clients.pop_front();
    start_prefetch_(keys, [this, keys](const Result<store::LoadStatus>& status) {
      // A demotion may have ended the load.
      if (const auto load = std::ranges::find(loads_, keys, &Load::keys); load != loads_.end())
        load->status = status;
    });
  }
}

std::list<StaleWrites::Load>::const_iterator StaleWrites::find_loaded_write(
    bool requires_ledger_write) const {
  return std::ranges::find_if(loads_, [&](const Load& load) {
    return load.status && (!requires_ledger_write || writes_.at(load.client).front()->is_lone_ledger_write());
  });
}

std::optional<std::string> StaleWrites::resume_write(bool requires_ledger_write, WriteQueue& queue,
                                                     TimePoint now) {
  const auto load = find_loaded_write(requires_ledger_write);
  Result<store::LoadStatus> status = load->status.value();
  if (status == store::LoadStatus::kLoaded && !load->tracker->update_versions(*load->keys))
    status = store::LoadStatus::kTooLarge;
  const bool needs_large_load = status == store::LoadStatus::kTooLarge && !load->is_large;
  if (needs_large_load) {
    large_clients_.push_back(load->client);
  } else {
    const std::vector<Request*> requests = std::move(writes_.extract(load->client).mapped());
    requests.front()->keys = load->keys;
    requests.front()->slicing = Request::Slicing::kNone;
    // The time of the load is no sign of an overload.
    for (Request* request : requests) request->queue_time = now;
    queue.insert(queue.begin(), requests.begin(), requests.end());
  }
  loads_.erase(load);
  if (needs_large_load || status == store::LoadStatus::kLoaded) return std::nullopt;
  return format_load_error(status);
}

void StaleWrites::restore_requests(WriteQueue& queue) {
  // The order of writes_ differs between processes, and a simulation must replay exactly.
  const auto restore_client = [&](ClientHandle client) {
    const std::vector<Request*>& requests = writes_.at(client);
    queue.insert(queue.begin(), requests.begin(), requests.end());
  };
  std::ranges::for_each(std::exchange(small_clients_, {}), restore_client);
  std::ranges::for_each(std::exchange(large_clients_, {}), restore_client);
  std::ranges::for_each(std::exchange(loads_, {}), restore_client, &Load::client);
  writes_.clear();
}

}  // namespace sitelog::execution
