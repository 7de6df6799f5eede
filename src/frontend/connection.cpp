#include "frontend/connection.h"

#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>

#include <utility>

namespace sitelog::frontend {
namespace {

constexpr std::size_t kMaxReusedOutputBytes = 256 * kKiB;

}  // namespace

std::span<char> Connection::receive_input(std::span<char, kScratchBytes> scratch, std::size_t read_bytes) {
  if (read_bytes == 0) return std::span(input_).subspan(parsed_byte_count_);
  input_.erase(0, std::exchange(parsed_byte_count_, 0));
  if (input_.size() + kReadBytes > scratch.size()) {
    input_.append(scratch.data(), read_socket(scratch));
    return input_;
  }
  const std::size_t old_byte_count = input_.size();
  input_.copy(scratch.data(), old_byte_count);
  input_.clear();
  return scratch.first(old_byte_count + read_socket(scratch.subspan(old_byte_count, read_bytes)));
}

void Connection::keep_input(std::span<char> rest) {
  if (rest.empty()) {
    clear_buffer(input_);
  } else if (input_.empty()) {  // `rest` lies in the scratch buffer.
    input_.assign(rest.data(), rest.size());
  }
  parsed_byte_count_ = input_.size() - rest.size();
  if (parsed_byte_count_ > kScratchBytes) input_.substr(std::exchange(parsed_byte_count_, 0)).swap(input_);
}

std::size_t Connection::read_socket(std::span<char> buffer) {
  asio::error_code error;
  if (!is_handshake_done_) {
    stream_.continue_handshake(error);
    is_handshake_done_ = !error;
  }
  const std::size_t byte_count =
      error ? 0 : stream_.read_some(asio::buffer(buffer.data(), buffer.size()), error);
  can_read_buffered_input_ = byte_count > 0 && stream_.has_buffered_input();
  if (error == asio::error::eof) {
    is_input_ended_ = true;
  } else if (error && error != asio::error::would_block) {
    is_broken_ = true;
  }
  return byte_count;
}

void Connection::clear_buffer(std::string& buffer) const {
  buffer.clear();
  if (buffer.capacity() > max_idle_buffer_bytes_) buffer.shrink_to_fit();
}

void Connection::send_output() {
  if (get_unsent_bytes() == 0 || is_broken_) return;
  asio::error_code error;
  const std::size_t byte_count =
      stream_.write_some(asio::const_buffer(asio::buffer(output_) + sent_byte_count_), error);
  sent_byte_count_ += byte_count;
  is_broken_ = error && error != asio::error::would_block;
  if (get_unsent_bytes() == 0) {
    clear_buffer(output_);
    sent_byte_count_ = 0;
  } else if (sent_byte_count_ > output_.size() / 2) {
    const std::size_t sent_byte_count = std::exchange(sent_byte_count_, 0);
    if (output_.capacity() > kMaxReusedOutputBytes) {
      output_.substr(sent_byte_count).swap(output_);
    } else {
      output_.erase(0, sent_byte_count);
    }
  }
}

bool Connection::has_waiting_input() {
  int unread_byte_count = 0;
  return get_unparsed_bytes() > 0 || stream_.has_buffered_input() ||
         (ioctl(get_descriptor(), SIOCINQ, &unread_byte_count) == 0 && unread_byte_count > 0);
}

bool Connection::has_unacked_output() {
  int unacked_byte_count = 0;
  return ioctl(get_descriptor(), SIOCOUTQ, &unacked_byte_count) == 0 && unacked_byte_count > 0;
}

bool Connection::flush_socket() {
  int unsent_byte_count = 0;
  constexpr int kLowWatermarkBytes = 1;  // EPOLLOUT then means that nothing is unsent.
  is_flushing_ =
      ioctl(get_descriptor(), SIOCOUTQNSD, &unsent_byte_count) == 0 && unsent_byte_count > 0 &&
      setsockopt(get_descriptor(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kLowWatermarkBytes, sizeof(int)) == 0;
  return !is_flushing_;
}

void Connection::shut_down_output() {
  asio::error_code error;
  stream_.shut_down_output(error);
  is_broken_ |= static_cast<bool>(error);
}

void Connection::close() {
  stream_.close();
  is_broken_ = true;
  clear_buffer(input_);
  clear_buffer(output_);
  parsed_byte_count_ = sent_byte_count_ = 0;
}

std::uint32_t Connection::get_awaited_events(bool should_read) const {
  std::uint32_t events = 0;
  if (get_unsent_bytes() > 0 || is_flushing_) events |= EPOLLOUT;
  if (should_read)
    events |= stream_.get_read_wait_type() == net::Stream::Socket::wait_read ? EPOLLIN : EPOLLOUT;
  return events;
}

}  // namespace sitelog::frontend
