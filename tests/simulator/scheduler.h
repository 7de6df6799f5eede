// The simulator's only sources of time and randomness.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <functional>
#include <random>
#include <tuple>
#include <utility>
#include <vector>

#include "base/types.h"

namespace sitelog::simulator {

using std::chrono_literals::operator""us;
using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

// Avoids the standard distributions, whose results differ between standard libraries.
class Random {
 public:
  explicit Random(std::uint64_t seed) : engine_(seed) {}

  std::uint64_t draw_id() { return engine_() | 1U; }
  std::size_t draw_index(std::size_t count) { return engine_() % count; }
  bool draw_percent(unsigned percent) { return draw_index(100) < percent; }
  Duration draw_duration(Duration minimum, Duration maximum) {
    return minimum + Duration(draw_index(static_cast<std::size_t>((maximum - minimum).count()) + 1));
  }
  // Each order of magnitude below `maximum` is about as likely, down to a thousandth of it.
  Duration draw_skewed_duration(Duration maximum) {
    return draw_duration(0us, maximum / (1 << draw_index(11)));
  }
  template <class Range>
  auto& pick(Range& range) {
    return range[draw_index(range.size())];
  }

 private:
  std::mt19937_64 engine_;
};

class Scheduler {
 public:
  using Action = std::function<void()>;

  const TimePoint& get_time() const { return now_; }
  std::uint64_t get_step_count() const { return step_count_; }

  void schedule(Duration delay, Action action) {
    events_.push_back({now_ + delay, ++last_sequence_, std::move(action)});
    std::ranges::push_heap(events_, is_later);
  }

  void run_for(Duration duration) {
    const TimePoint end_time = now_ + duration;
    while (!events_.empty() && events_.front().time <= end_time) {
      std::ranges::pop_heap(events_, is_later);
      const Event event = std::move(events_.back());
      events_.pop_back();
      now_ = event.time;
      ++step_count_;
      event.action();
    }
    now_ = end_time;
  }

 private:
  struct Event {
    TimePoint time;
    std::uint64_t sequence;
    Action action;
  };
  static bool is_later(const Event& left, const Event& right) {
    return std::tie(left.time, left.sequence) > std::tie(right.time, right.sequence);
  }

  TimePoint now_{1000s};
  std::vector<Event> events_;
  std::uint64_t last_sequence_ = 0;
  std::uint64_t step_count_ = 0;
};

}  // namespace sitelog::simulator
