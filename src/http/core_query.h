#pragma once

#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>

#include "base/types.h"
#include "http/router.h"

namespace sitelog::http {

inline constexpr std::chrono::milliseconds kCoreTimeout{1000};
inline constexpr std::chrono::milliseconds kCoreQueryInterval{50};

inline Response make_core_timeout_response() {
  return {503, "the core thread did not answer within " + std::to_string(kCoreTimeout.count()) + " ms\n"};
}

// Reads a value on the core thread for another thread. Copies share their state. Thread-safe.
//
// Whatever the request rate, at most one read is queued on the core thread and at most one starts in each
// kCoreQueryInterval. Once a read is overdue, calls fail without waiting until it has run.
template <class Value>
class CoreQuery {
 public:
  CoreQuery(asio::io_context& core_context, std::function<Value()> read_value)
      : state_(new State{core_context, std::move(read_value)}) {}

  // Returns nullopt if the core thread does not answer within kCoreTimeout, or on a stop request.
  std::optional<Value> fetch_value(const std::stop_token& stop_token) const {
    State& state = *state_;
    std::unique_lock lock(state.mutex);
    const TimePoint now = std::chrono::steady_clock::now();
    if (!state.is_pending && now >= state.post_time + kCoreQueryInterval) {
      state.is_pending = true;
      state.post_time = now;
      asio::post(state.core_context, [owner = state_] { owner->complete_read(); });
    }
    const bool has_value = state.completion.wait_until(lock, stop_token, state.post_time + kCoreTimeout,
                                                       [&] { return !state.is_pending; });
    return has_value ? std::optional(state.value) : std::nullopt;
  }

  // Returns a handler that passes the value to `make_response`, or answers 503 if there is none.
  Handler make_handler(std::function<Response(const Value&)> make_response) const {
    return [*this, respond = std::move(make_response)](const std::stop_token& stop_token) {
      const std::optional<Value> value = fetch_value(stop_token);
      return value ? respond(*value) : make_core_timeout_response();
    };
  }

 private:
  struct State {
    void complete_read() {
      Value new_value = read_value();
      const std::lock_guard lock(mutex);
      value = std::move(new_value);
      is_pending = false;
      completion.notify_all();
    }

    asio::io_context& core_context;
    const std::function<Value()> read_value;
    std::mutex mutex;  // Guards the members below.
    std::condition_variable_any completion;
    bool is_pending = false;
    TimePoint post_time = TimePoint::min();
    Value value{};
  };

  std::shared_ptr<State> state_;
};

}  // namespace sitelog::http
