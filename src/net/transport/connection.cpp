#include "net/transport/connection.h"

#include <algorithm>
#include <array>

#include "base/system.h"
#include "net/transport/congestion_control.h"

namespace sitelog::net {
namespace {

// The most that one handler reads or writes, so that a catch-up delays other handlers by about 0.3 ms.
constexpr std::size_t kMaxBytesPerCall = 1 * kMiB;
// Lets the other connections' jobs take their turn.
constexpr int kMaxWritesPerJob = 8;
// Leaves half of BBR's 10 s interval to find a tick without a backlog.
constexpr unsigned kBbrRenewalTicks = 50;

// The buffers of one gather write.
class GatherList {
 public:
  // Adds as much of `bytes` as fits. Returns false once the list is full.
  bool append(std::string_view bytes) {
    if (is_full()) return false;
    bytes = bytes.substr(0, kMaxBytesPerCall - byte_count_);
    if (!bytes.empty()) buffers_[buffer_count_++] = asio::buffer(bytes);
    byte_count_ += bytes.size();
    return true;
  }
  std::span<const asio::const_buffer> get_buffers() const { return {buffers_.data(), buffer_count_}; }

 private:
  bool is_full() const { return buffer_count_ == buffers_.size() || byte_count_ == kMaxBytesPerCall; }

  std::array<asio::const_buffer, Stream::kMaxBufferCount> buffers_;
  std::size_t buffer_count_ = 0;
  std::size_t byte_count_ = 0;
};

void remove_prefix(std::deque<SharedBytes>& queue, std::size_t byte_count) {
  while (!queue.empty() && byte_count >= queue.front().size()) {
    byte_count -= queue.front().size();
    queue.pop_front();
  }
  if (!queue.empty()) queue.front() = queue.front().make_slice(byte_count);
}

}  // namespace

Connection::Connection(Stream stream, ConnectionListener& listener)
    : stream_(std::move(stream)), listener_(&listener) {}

void Connection::start() {
  asio::post(stream_.get_executor(), [self = shared_from_this()] { self->finish_handshake(); });
}

void Connection::start(asio::thread_pool& handshake_pool) {
  if (!stream_.is_tls()) return start();
  stream_.enable_concurrent_writes();
  handshake_.start(stream_, handshake_pool, [self = shared_from_this()](const asio::error_code& error) {
    error ? self->fail(error) : self->finish_handshake();
  });
}

void Connection::finish_handshake() {
  if (listener_ != nullptr) listener_->on_ready(*this);
  start_read();
}

void Connection::set_listener(ConnectionListener& listener, const ConnectionLimits& limits) {
  listener_ = &listener;
  limits_ = limits;
  if (flow_resources_ == nullptr) arena_ = std::make_shared<ReceiveArena>(limits.receive_buffer_bytes);
}

void Connection::set_flow_resources(FlowResources& resources) {
  flow_resources_ = &resources;
  arena_ = resources.receive_arena;
  stream_.enable_concurrent_writes();
}

void Connection::close() {
  listener_ = nullptr;
  stream_.close();
  const std::lock_guard lock(queue_mutex_);
  queue_.clear();
  queued_bytes_ = 0;
}

Stream Connection::release_stream() {
  listener_ = nullptr;
  return std::move(stream_);
}

void Connection::fail(const asio::error_code& error) {
  if (std::exchange(has_failed_, true) || listener_ == nullptr) return;
  asio::post(stream_.get_executor(), [this, self = shared_from_this(), error] {
    ConnectionListener* listener = listener_;
    close();
    if (listener != nullptr) listener->on_closed(*this, error);
  });
}

void Connection::start_read() {
  if (listener_ == nullptr || has_failed_) return;
  auto handler = [this, self = shared_from_this()](const asio::error_code& error = {}) {
    error ? fail(error) : read_frames();
  };
  if (stream_.has_buffered_input()) return asio::post(stream_.get_executor(), std::move(handler));
  stream_.get_socket().async_wait(stream_.get_read_wait_type(), std::move(handler));
}

void Connection::read_frames() {
  for (std::size_t budget = kMaxBytesPerCall; budget > 0 && listener_ != nullptr && !has_failed_;) {
    const std::shared_ptr<ReceiveArena> arena = arena_;  // The listener may replace it.
    const bool is_inside_frame = incoming_frame_.memory != nullptr;
    const std::span<char> space = is_inside_frame
                                      ? std::span(incoming_frame_.memory.get(), incoming_frame_.byte_count)
                                      : arena->get_free_space();
    const std::size_t offset = is_inside_frame ? incoming_frame_.received_bytes : partial_header_.size();
    std::size_t max_bytes = std::min(space.size() - offset, budget);
    if (!is_inside_frame && has_large_frames_)
      max_bytes = std::min(max_bytes, ReceiveArena::kMaxMovedBytes - offset);
    asio::error_code error;
    const std::size_t byte_count = stream_.read_some(asio::buffer(space.data() + offset, max_bytes), error);
    if (error == asio::error::would_block) break;
    if (error) return fail(error);
    receive_idle_ticks_ = 0;
    budget -= byte_count;
    if (is_inside_frame) {
      incoming_frame_.received_bytes += byte_count;
      dispatch_complete_frame();
    } else {
      std::ranges::copy(partial_header_, space.data());
      split_frames(*arena, space.first(offset + byte_count));
    }
    if (byte_count < max_bytes) break;
  }
  start_read();
}

// `bytes` start at a frame boundary, in the free space of `arena`.
void Connection::split_frames(ReceiveArena& arena, std::span<char> bytes) {
  while (bytes.size() >= sizeof(FrameHeader)) {
    const auto header = decode_header<FrameHeader>(bytes.data());
    if (header.body_size > limits_.max_frame_bytes) return fail(asio::error::message_size);
    const std::size_t frame_bytes = sizeof(FrameHeader) + header.body_size;
    const std::span<char> received = bytes.first(std::min(bytes.size(), frame_bytes));
    bytes = bytes.subspan(received.size());
    if (frame_bytes >= ReceiveArena::kMinSharedFrameBytes)
      has_large_frames_ = frame_bytes >= ReceiveArena::kMinMovedFrameBytes;
    incoming_frame_ = {arena.allocate_frame(received, frame_bytes), frame_bytes, received.size()};
    dispatch_complete_frame();
    if (listener_ == nullptr) return;
  }
  partial_header_.assign(bytes.data(), bytes.size());
}

void Connection::dispatch_complete_frame() {
  if (incoming_frame_.received_bytes < incoming_frame_.byte_count) return;
  IncomingFrame frame = std::exchange(incoming_frame_, {});
  const auto header = decode_header<FrameHeader>(frame.memory.get());
  const std::string_view body(frame.memory.get() + sizeof(FrameHeader), header.body_size);
  listener_->on_frame(*this, header.kind, SharedBytes(std::move(frame.memory), body));
}

void Connection::send_frame(FrameKind kind, std::string_view prefix, std::span<const SharedBytes> parts) {
  if (listener_ == nullptr || has_failed_) return;
  std::size_t body_size = prefix.size();
  for (const SharedBytes& part : parts) body_size += part.size();
  std::unique_lock lock(queue_mutex_);
  if (queued_bytes_ + body_size > limits_.max_queued_bytes) return fail(asio::error::no_buffer_space);
  const FrameHeader header{kind, static_cast<std::uint32_t>(body_size)};
  send_idle_ticks_ = 0;

  const bool was_idle = queue_.empty();
  const bool is_written_here = was_idle && !should_use_pool(body_size);
  std::size_t written_count = 0;
  if (is_written_here) {
    lock.unlock();
    GatherList list;
    list.append(encode_header(header));
    list.append(prefix);
    for (const SharedBytes& part : parts) list.append(part.get_view());
    written_count = write_buffers(list.get_buffers());
    if (written_count == sizeof(header) + body_size || has_failed_) return;
    lock.lock();
  }

  const auto enqueue_rest = [&](const SharedBytes& bytes) {
    const std::size_t skipped_count = std::min(written_count, bytes.size());
    written_count -= skipped_count;
    if (skipped_count == bytes.size()) return;
    queue_.push_back(bytes.make_slice(skipped_count));
    queued_bytes_ += queue_.back().size();
  };
  enqueue_rest(SharedBytes(std::string(encode_header(header)).append(prefix)));
  for (const SharedBytes& part : parts) enqueue_rest(part);
  lock.unlock();
  if (was_idle) is_written_here ? wait_until_writable() : write_queue_on_pool();
}

bool Connection::should_use_pool(std::size_t byte_count) {
  return flow_resources_ != nullptr &&
         flow_resources_->offload_policy.should_offload(byte_count, stream_.is_tls(), get_time());
}

std::size_t Connection::write_buffers(std::span<const asio::const_buffer> buffers) {
  asio::error_code error;
  const std::size_t byte_count = stream_.write_some(buffers, error);
  if (error && error != asio::error::would_block) fail(error);
  return byte_count;
}

void Connection::wait_until_writable() {
  stream_.get_socket().async_wait(Stream::Socket::wait_write,
                                  [this, self = shared_from_this()](const asio::error_code& error) {
                                    if (error) return fail(error);
                                    write_queue();
                                  });
}

void Connection::write_queue() {
  if (listener_ == nullptr || has_failed_) return;
  std::unique_lock lock(queue_mutex_);
  const std::size_t byte_count = std::min(queued_bytes_, kMaxBytesPerCall);
  lock.unlock();
  if (should_use_pool(byte_count)) return write_queue_on_pool();
  asio::error_code error;
  if (!write_queue_head(error)) return;
  if (error && error != asio::error::would_block) return fail(error);
  wait_until_writable();
}

// Makes one write, on any thread. Returns true if bytes remain, for which the caller stays responsible.
bool Connection::write_queue_head(asio::error_code& error) {
  std::vector<SharedBytes> head;  // Outlives a concurrent close().
  std::size_t head_bytes = 0;
  std::unique_lock lock(queue_mutex_);
  for (const SharedBytes& bytes : queue_) {
    if (head_bytes >= kMaxBytesPerCall || head.size() == Stream::kMaxBufferCount) break;
    head_bytes += head.emplace_back(bytes).size();
  }
  lock.unlock();
  GatherList list;
  // This may perform deferred copies, for which the event loop must not wait.
  for (const SharedBytes& bytes : head) list.append(bytes.get_view());
  const std::size_t byte_count = stream_.write_some(list.get_buffers(), error);
  lock.lock();
  queued_bytes_ -= std::min(byte_count, queued_bytes_);
  remove_prefix(queue_, byte_count);
  return !queue_.empty();
}

// The job also writes what is queued meanwhile, and wakes the event loop only if bytes remain.
void Connection::write_queue_on_pool() {
  flow_resources_->write_pool.submit_job(
      [this, self = shared_from_this(), executor = stream_.get_executor()] {
        asio::error_code error;
        for (int count = 0; count < kMaxWritesPerJob && !error; ++count) {
          if (!write_queue_head(error)) return;
        }
        asio::post(executor, [this, self, error] {
          if (listener_ == nullptr) return;
          if (error && error != asio::error::would_block) return fail(error);
          error ? wait_until_writable() : write_queue();
        });
      });
}

void Connection::maintain_congestion_control() {
  if (++bbr_age_ticks_ >= kBbrRenewalTicks && postpone_bbr_probe(stream_.get_socket().native_handle())) {
    bbr_age_ticks_ = 0;
  }
}

bool Connection::detect_packet_loss() {
  const std::uint32_t count = count_lost_packets(stream_.get_socket().native_handle());
  return std::exchange(lost_packet_count_, count) < count;
}

}  // namespace sitelog::net
