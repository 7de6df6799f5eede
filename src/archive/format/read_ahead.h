#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <future>
#include <optional>

#include "base/system.h"
#include "base/threads.h"

namespace sitelog::archive {

// Runs the next few jobs of a sequence on threads, and returns their results in order. Not thread-safe.
template <class Value>
class ReadAhead {
 public:
  using Job = std::function<Value()>;

  // `make_next_job` runs on the caller's thread, and returns null at the end.
  explicit ReadAhead(std::function<Job()> make_next_job) : make_next_job_(std::move(make_next_job)) {}

  // The same with one job for each of `items`, which must outlive this object.
  template <class Items, class Function>
  ReadAhead(const Items& items, Function function)
      : ReadAhead([item = items.begin(), end = items.end(), function]() mutable -> Job {
          if (item == end) return nullptr;
          return std::bind_front(function, *item++);
        }) {}

  std::optional<Value> take_next() {
    while (futures_.size() < max_job_count_) {
      Job job = make_next_job_();
      if (!job) break;
      futures_.push_back(std::async(kAsyncIfPossible, std::move(job)));
    }
    if (futures_.empty()) return std::nullopt;
    std::future<Value> future = std::move(futures_.front());
    futures_.pop_front();
    return future.get();
  }

 private:
  // A job waits for a server and then computes, and holds up to two copies of an object.
  const std::size_t max_job_count_ = std::clamp(2 * count_usable_cores(), 4, 16);
  std::function<Job()> make_next_job_;
  std::deque<std::future<Value>> futures_;
};

}  // namespace sitelog::archive
