// Helpers that the log tests share.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <random>

#include "base/encoding.h"
#include "log/log.h"
#include "log/segment_file.h"
#include "support/simulated_file_system.h"

namespace sitelog::log {

using test_support::SimulatedCrash;
using test_support::SimulatedFileSystem;
using ::testing::HasSubstr;

inline constexpr std::size_t kMinFrameBytes = kFramePrefixBytes + kRecordPrefixBytes;
inline constexpr LogOptions kSmallOptions{.segment_bytes = 32 * kKiB,
                                          .max_write_bytes = 8 * kKiB,
                                          .cache_bytes = 0,
                                          .max_open_segment_count = 4,
                                          .salt = 77};

inline Frame make_frame_with_record(Lsn lsn, std::string_view record, Epoch epoch = Epoch{1},
                                    std::uint64_t claim_id = 0) {
  FrameBuilder builder(/*buffer_bytes=*/0);
  builder.start_frame(lsn, /*member_count=*/0);
  builder.append_record(record);
  return builder.seal({.epoch = epoch, .lsn = lsn, .commit_lsn = lsn, .claim_id = claim_id});
}

// Returns a frame of exactly `frame_bytes`, whose record has no zero byte and depends on `lsn` and `epoch`.
inline Frame make_frame(Lsn lsn, std::size_t frame_bytes, Epoch epoch = Epoch{1}) {
  std::minstd_rand random(lsn.get_offset() * 31 + get_number(epoch));
  std::string record(frame_bytes - kMinFrameBytes, '\0');
  for (char& byte : record) byte = static_cast<char>(1 + random() % 255);
  return make_frame_with_record(lsn, record, epoch);
}

inline std::string join_frames(const std::vector<Frame>& frames) {
  std::string bytes;
  for (const Frame& frame : frames) bytes += frame.get_bytes().get_view();
  return bytes;
}

inline std::string read_whole_log(const Log& log) {
  std::string bytes;
  while (log.get_start_lsn() + bytes.size() < log.get_end_lsn()) {
    bytes += join_frames(get_or_throw(log.read_frames(log.get_start_lsn() + bytes.size(), 10 * kKiB)));
  }
  return bytes;
}

inline bool accept_any_frame(const Frame& /*frame*/) { return true; }

// Appends the intact frames that follow the end on the log's own disk, as a node does.
inline void append_local_frames(Log& log, const Log::FramePredicate& is_in_history = accept_any_frame) {
  for (std::vector<Frame> frames; !(frames = log.verify_faulty_range(10 * kKiB, is_in_history)).empty();) {
    for (const Frame& frame : frames) log.append(frame);
  }
}

// Returns `frame`, which has no payload table, as a release before 0.4.0 encoded it. The 8 bytes of its claim
// id become an acknowledged LSN.
inline Frame make_legacy_frame(const Frame& frame) {
  std::string bytes(frame.get_bytes().get_view());
  bytes[2] = 1;
  ++bytes[3];
  bytes.replace(52, 4, view_bytes(static_cast<std::uint32_t>(compute_checksum(bytes.substr(0, 52)))));
  return get_or_throw(parse_first_frame(SharedBytes(std::move(bytes))));
}

template <class Value>
std::string get_error_message(const Result<Value>& result) {
  return result ? "no error" : result.error().message;
}

// A log on a simulated disk, and the bytes that were appended to it from LSN 0.
class LogFixture : public ::testing::Test {
 protected:
  LogFixture() {
    // ThreadSanitizer cannot see spdlog's own synchronization if two threads race to initialize it.
    spdlog::default_logger();
    reopen_log();
  }

  static std::filesystem::path get_path(std::uint64_t start_offset = 0) {
    return "log/" + format_segment_name({Lsn{start_offset}});
  }

  const OpenReport& reopen_log(Lsn scan_from_lsn = {}) {
    log_.reset();
    log_ = get_or_throw(Log::open(file_system_, "log", options_, scan_from_lsn));
    return log_->get_open_report();
  }

  void append_frame(std::size_t frame_bytes, Epoch epoch = Epoch{1}) {
    const Frame frame = make_frame(log_->get_end_lsn(), frame_bytes, epoch);
    appended_bytes_.resize(frame.get_lsn().get_offset());
    appended_bytes_ += frame.get_bytes().get_view();
    log_->append(frame);
  }

  // Flushes after each frame.
  void write_frames(std::size_t frame_count, std::size_t frame_bytes, Epoch epoch = Epoch{1}) {
    for (std::size_t index = 0; index < frame_count; ++index) {
      append_frame(frame_bytes, epoch);
      get_or_throw(log_->flush());
    }
  }

  void expect_log_range(std::uint64_t start_offset, std::uint64_t end_offset) {
    EXPECT_EQ(log_->get_start_lsn().get_offset(), start_offset);
    EXPECT_EQ(log_->get_end_lsn().get_offset(), end_offset);
    EXPECT_TRUE(read_whole_log(*log_) == appended_bytes_.substr(start_offset, end_offset - start_offset));
  }

  std::shared_ptr<env::File> open_file(const std::filesystem::path& path,
                                       env::OpenMode mode = env::OpenMode::kReadWrite) {
    return get_or_throw(file_system_.open_file(path, mode, env::Caching::kBuffered));
  }

  void zero_range(std::uint64_t offset, std::size_t byte_count, std::uint64_t segment_offset = 0) {
    const auto file = open_file(get_path(segment_offset));
    get_or_throw(file->write(offset, std::string(byte_count, '\0')));
    file->sync_or_abort();
  }

  // Returns the frame that was appended at `lsn`, as a peer would.
  Frame get_appended_frame(Lsn lsn) const {
    return get_or_throw(parse_first_frame(SharedBytes(appended_bytes_.substr(lsn.get_offset()))));
  }

  // Repairs the faulty range, and returns how many frames a peer had to send.
  unsigned repair_faulty_range() {
    unsigned fetched_count = 0;
    for (append_local_frames(*log_); log_->get_end_lsn() < Lsn{appended_bytes_.size()}; ++fetched_count) {
      log_->append(get_appended_frame(log_->get_end_lsn()));
      get_or_throw(log_->flush());
      append_local_frames(*log_);
    }
    get_or_throw(log_->flush());
    return fetched_count;
  }

  SimulatedFileSystem file_system_;
  LogOptions options_ = kSmallOptions;
  std::unique_ptr<Log> log_;
  std::string appended_bytes_;
};

}  // namespace sitelog::log
