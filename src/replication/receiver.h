#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "replication/engine.h"
#include "replication/gap_detector.h"
#include "replication/reorder_buffer.h"

namespace sitelog::replication {

struct Sources {
  std::vector<std::string> holders;
  // Used while all `holders` fail, or are saturated at less than `min_rate` bytes per second together.
  std::vector<std::string> fallback_holders;
  std::uint64_t min_rate = 0;
};

// Receives consecutive bytes of one object. It requests each missing range from the holder with the least
// expected delay, so holders contribute in proportion to their speed, and a slow or failed one is replaced.
class Receiver {
 public:
  // `on_bytes` is called from Engine::handle_chunk when take_bytes has a result. It may destroy the receiver.
  Receiver(Engine& engine, const Object& object, std::uint64_t offset, std::function<void()> on_bytes);
  Receiver(const Receiver&) = delete;
  Receiver& operator=(const Receiver&) = delete;
  ~Receiver();

  void set_sources(const Sources& sources);
  void set_priority(Priority priority) { priority_ = priority; }
  // Requests the missing bytes below `end_offset`, but none at or above `limit_offset`, which bounds the
  // memory.
  void set_limits(std::uint64_t end_offset, std::uint64_t limit_offset);
  // The bytes from that `end_offset` to this one have been pushed. They are requested only if they are
  // overdue.
  void expect_pushed_bytes(std::uint64_t end_offset) {
    pushed_offset_ = std::max(pushed_offset_, end_offset);
  }

  std::uint64_t get_offset() const { return buffer_.get_offset(); }  // Of the next byte to take.
  // Returns nothing if the next byte has not arrived.
  SharedBytes take_bytes() { return buffer_.take_bytes(); }
  // Bytes that were taken from `offset` on are invalid. Tells their holders, and requests them again.
  void report_damage(std::uint64_t offset);
  // Whether a holder no longer retains the next byte, and all others have failed too.
  bool is_trimmed() const;
  // Whether every connected holder has refused its last request, or has let it time out.
  bool have_all_holders_failed() const;

 private:
  friend class Engine;

  struct Source {
    enum class Role : std::uint8_t { kNone, kFallback, kPreferred };
    Engine::Holder& holder;
    Role role = Role::kNone;
    TimePoint retry_time;
    bool has_failed = false;
    std::optional<std::uint64_t> trimmed_offset;
    std::uint64_t supplied_end_offset = 0;
  };
  struct Request {
    std::uint64_t id = 0;
    Source* source = nullptr;
    std::uint64_t offset = 0;
    std::uint64_t missing_bytes = 0;
    std::uint64_t queue_bytes = 0;  // What the holder had to deliver when this was sent, this included.
    TimePoint send_time;
  };
  using RequestMap = std::map<std::uint64_t, Request>;  // By end offset. They do not overlap.

  void handle_chunk(Engine::Holder& holder, const ChunkHeader& header, const SharedBytes& data);
  void handle_session_change(const Engine::Holder& holder);
  void request_ranges();

  std::uint64_t get_request_end() const {
    return std::max(end_offset_, gap_detector_.get_overdue_lsn().get_offset());
  }
  Source& get_source(const std::string& peer);
  void update_request(const ChunkHeader& header, TimePoint now);
  // Returns the usable source of at least `min_role` with the least expected delay, or null.
  Source* find_best_source(Source::Role min_role, const Source* excluded, TimePoint now);
  Source* choose_source(TimePoint now);
  void replace_overdue_request(TimePoint now);
  // Returns false if no further request can be sent now.
  bool send_next_request(TimePoint now);
  RequestMap::iterator end_request(RequestMap::iterator request, bool is_cancelled, TimePoint now);
  void cancel_requests();

  Engine& engine_;
  const std::pair<bool, std::uint64_t> key_;  // In Engine::receivers_.
  const Object object_;
  const std::function<void()> on_bytes_;
  std::map<std::string, Source> sources_;
  std::uint64_t min_rate_ = 0;
  Priority priority_ = Priority::kBackground;
  std::uint64_t end_offset_ = 0;
  std::uint64_t limit_offset_ = 0;
  std::uint64_t pushed_offset_ = 0;
  GapDetector gap_detector_;

  ReorderBuffer buffer_;
  std::uint64_t gap_offset_;        // The first byte that has not arrived.
  std::uint64_t requested_offset_;  // Every byte below it has arrived or is requested.
  RequestMap requests_;
  std::uint64_t first_request_id_ = 0;
  TimePoint first_request_time_;  // Since when that request has been the first.
  TimePoint progress_time_;       // The same, or when `gap_offset_` last advanced.
};

}  // namespace sitelog::replication
