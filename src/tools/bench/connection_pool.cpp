#include "tools/bench/connection_pool.h"

#include <algorithm>

namespace sitelog::bench {
namespace {

using namespace std::chrono_literals;

constexpr Duration kProbeDelay = 1ms;
constexpr Duration kBusyBackoff = 10ms;
constexpr Duration kConnectBackoff = 2ms;  // Of the whole pool, after a connection was not accepted.
constexpr int kExpiryChecksPerTimeout = 20;
// After a failover, the first confirmation must not wait for every handshake and for the whole backlog. So
// connections open in a slow start, with no more pending than accepted, and retries are sent in portions.
constexpr std::size_t kInitialPendingConnectCount = 2;
constexpr std::size_t kMaxPendingConnectCount = 64;
constexpr std::size_t kMaxInFlightWhileConnecting = 128;
constexpr std::size_t kMaxRetriesPerCall = 256;
constexpr std::size_t kMaxUnflushedBytes = 256 * kKiB;

bool is_retryable(std::string_view code) {
  constexpr std::string_view kCodes[] = {"BUSY",     "LOADING",  "NOQUORUM", "READONLY",
                                         "REDIRECT", "TRYAGAIN", "UNKNOWN"};
  return !code.empty() && std::ranges::find(kCodes, code) != std::end(kCodes);
}

}  // namespace

struct ConnectionPool::Slot final : Connection::Listener {
  struct Attempt {
    Request request;
    unsigned remaining_reply_count = 0;
    TimePoint send_time;
  };

  explicit Slot(ConnectionPool& owner) : pool(owner) {}

  void handle_writable() override {
    if (!std::exchange(is_accepted, true)) ++pool.accepted_count_;
    pool.offer_slot(*this);
  }

  void handle_reply(Reply reply, TimePoint arrival_time) override {
    if (attempts.empty()) return handle_disconnect("received a reply without a request");
    if (--attempts.front().remaining_reply_count > 0) {
      if (first_error.empty() && reply[0].type == resp::ReplyType::kError) first_error = reply[0].text;
      return;
    }
    const resp::ReplyToken error{resp::ReplyType::kError, first_error};
    pool.complete_attempt(*this, first_error.empty() ? reply : Reply(&error, 1), arrival_time);
    first_error.clear();
  }

  void handle_disconnect(std::string_view reason) override {
    pool.last_error_ = fmt::format("{}: {}", address, reason);
    if (!is_accepted) pool.next_connect_time_ = pool.now_ + kConnectBackoff;
    pool.close_slot(*this);
  }

  ConnectionPool& pool;
  std::string address;
  std::string next_address;  // If not empty, the slot takes no request, and moves there once it has none.
  std::shared_ptr<Connection> connection;  // Null while the slot is in closed_slots_ or has no address.
  TimePoint backoff_end_time;
  std::deque<Attempt> attempts;
  std::string first_error;  // Of the first attempt's earlier replies.
  Position position;
  bool is_accepted = false;
  bool is_available = false;  // It is in available_slots_.
};

ConnectionPool::ConnectionPool(asio::io_context& io_context, const Credentials& credentials, Handler& handler,
                               std::size_t connection_count)
    : io_context_(io_context), credentials_(credentials), handler_(handler) {
  for (std::size_t index = 0; index < connection_count; ++index) {
    closed_slots_.push_back(slots_.emplace_back(std::make_unique<Slot>(*this)).get());
  }
}

ConnectionPool::~ConnectionPool() {
  for (const auto& slot : slots_) {
    if (slot->connection) slot->connection->close();
  }
}

void ConnectionPool::set_max_in_flight(std::size_t max_in_flight) {
  max_in_flight_ = max_in_flight;
  for (const auto& slot : slots_) offer_slot(*slot);
}

void ConnectionPool::set_addresses(const std::vector<std::string>& addresses) {
  is_probing_ = false;
  next_connect_time_ = {};
  for (std::size_t index = 0; index < slots_.size(); ++index) {
    Slot& slot = *slots_[index];
    const std::string& address = addresses[index % addresses.size()];
    slot.next_address = address == slot.address ? "" : address;
    if (!slot.connection) {
      slot.next_address.clear();
      slot.address = address;
    } else if (std::ranges::find(addresses, slot.address) == addresses.end()) {
      close_slot(slot);
    }
    offer_slot(slot);
  }
  has_moving_slots_ = true;
}

void ConnectionPool::close_drained_slots() {
  has_moving_slots_ = false;
  for (const auto& slot : slots_) {
    if (slot->next_address.empty()) continue;
    if (slot->attempts.empty()) close_slot(*slot);
    has_moving_slots_ |= !slot->next_address.empty();
  }
}

void ConnectionPool::close_slot(Slot& slot, std::string_view code) {
  std::exchange(slot.connection, nullptr)->close();
  if (std::exchange(slot.is_accepted, false)) --accepted_count_;
  if (!slot.next_address.empty()) slot.address = std::exchange(slot.next_address, {});
  slot.first_error.clear();
  slot.position = {};
  closed_slots_.push_back(&slot);
  in_flight_count_ -= slot.attempts.size();
  for (const Slot::Attempt& attempt : slot.attempts) retry_request(attempt.request, code, true);
  slot.attempts.clear();
}

void ConnectionPool::open_slots() {
  const std::size_t max_open_count = std::min(
      max_open_count_,
      accepted_count_ + std::clamp(accepted_count_, kInitialPendingConnectCount, kMaxPendingConnectCount));
  while (!closed_slots_.empty() && count_open_slots() < max_open_count) {
    Slot& slot = *closed_slots_.front();
    if (slot.address.empty()) break;
    closed_slots_.pop_front();
    slot.connection = Connection::open(io_context_, slot.address, credentials_, slot);
  }
}

void ConnectionPool::close_expired_slots() {
  next_expiry_check_time_ = now_ + timeout_ / kExpiryChecksPerTimeout;
  for (const auto& slot : slots_)
    if (!slot->attempts.empty() && slot->attempts.front().send_time + timeout_ <= now_)
      close_slot(*slot, "TIMEOUT");
}

void ConnectionPool::resume_requests(TimePoint now) {
  now_ = now;
  if (timeout_ > Duration::zero() && now >= next_expiry_check_time_) close_expired_slots();
  if (has_moving_slots_) close_drained_slots();
  if (now >= next_connect_time_) open_slots();
  for (; !backoffs_.empty() && backoffs_.front().first <= now; backoffs_.pop_front())
    offer_slot(*backoffs_.front().second);
  for (std::size_t count = 0; count < kMaxRetriesPerCall && !retries_.empty() && find_available_slot();
       ++count) {
    send_request(retries_.top());
    retries_.pop();
  }
}

// A node serves its connections equally. Were the backlog queued on the first that open, its oldest requests
// would wait for newer ones on the others.
std::size_t ConnectionPool::get_current_max_in_flight() const {
  return accepted_count_ < count_open_slots() ? std::min(max_in_flight_, kMaxInFlightWhileConnecting)
                                              : max_in_flight_;
}

bool ConnectionPool::has_capacity(const Slot& slot) const {
  return slot.connection && slot.connection->is_writable() && slot.next_address.empty() &&
         slot.attempts.size() < get_current_max_in_flight() && slot.backoff_end_time <= now_ &&
         slot.connection->get_output().size() < kMaxUnflushedBytes;
}

void ConnectionPool::offer_slot(Slot& slot) {
  if (slot.is_available || !has_capacity(slot)) return;
  slot.is_available = true;
  available_slots_.push_back(&slot);
}

bool ConnectionPool::find_available_slot() {
  if (is_probing_ && (in_flight_count_ > 0 || now_ < next_probe_time_)) return false;
  for (; !available_slots_.empty(); available_slots_.pop_front()) {
    if (has_capacity(*available_slots_.front())) return true;
    available_slots_.front()->is_available = false;
  }
  return false;
}

void ConnectionPool::send_request(const Request& request) {
  Slot& slot = *available_slots_.front();
  if (++sent_count_ % pipeline_depth_ == 0) {
    available_slots_.pop_front();
    available_slots_.push_back(&slot);
  }
  std::string& output = slot.connection->get_output();
  if (output.empty()) unflushed_slots_.push_back(&slot);
  slot.attempts.push_back({request, handler_.encode_request(request, output), now_});
  ++in_flight_count_;
}

void ConnectionPool::flush_requests() {
  for (Slot* slot : unflushed_slots_) {
    if (slot->connection) slot->connection->flush_output();
    offer_slot(*slot);
  }
  unflushed_slots_.clear();
}

void ConnectionPool::complete_attempt(Slot& slot, Reply reply, TimePoint arrival_time) {
  const Request request = slot.attempts.front().request;
  slot.attempts.pop_front();
  --in_flight_count_;
  offer_slot(slot);
  const std::string_view code = get_error_code(reply);
  is_probing_ = is_retryable(code);
  if (!is_probing_) return handler_.handle_final_reply(request, reply, arrival_time, slot.position);
  if (code == "BUSY" && timeout_ > Duration::zero()) {
    is_probing_ = false;
    slot.backoff_end_time = arrival_time + kBusyBackoff;
    backoffs_.emplace_back(slot.backoff_end_time, &slot);
  }
  next_probe_time_ = arrival_time + kProbeDelay;
  last_error_ = reply[0].text;
  retry_request(request, code, code == "UNKNOWN");
}

void ConnectionPool::retry_request(Request request, std::string_view code, bool is_outcome_unknown) {
  if (!handler_.handle_failed_attempt(request, code, is_outcome_unknown)) return;
  request.is_retry = true;
  retries_.push(request);
}

std::vector<Request> ConnectionPool::take_pending_requests() {
  std::vector<Request> requests;
  for (; !retries_.empty(); retries_.pop()) requests.push_back(retries_.top());
  in_flight_count_ = 0;
  for (const auto& slot : slots_) {
    if (slot->attempts.empty()) continue;
    for (const Slot::Attempt& attempt : slot->attempts) requests.push_back(attempt.request);
    slot->attempts.clear();
    close_slot(*slot);
  }
  return requests;
}

}  // namespace sitelog::bench
