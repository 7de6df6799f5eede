// The system calls of each candidate write path, without recovery, so each figure is that path's best case.
// The default is O_DIRECT, fdatasync, fallocate, and one flush in flight on a thread.
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <liburing.h>
#include <unistd.h>

#include <condition_variable>
#include <deque>
#include <filesystem>
#include <set>
#include <thread>

#include "base/check.h"
#include "frame_sink.h"
#include "log/buffer_pool.h"
#include "log/encoding.h"

namespace sitelog::log {
namespace {

constexpr std::size_t kSegmentBytes = 64 * kMiB;
constexpr std::size_t kMaxWriteBytes = 2 * kMiB;
constexpr std::size_t kBlock = 4096;

class PrototypeSink final : public FrameSink {
 public:
  PrototypeSink(const std::string& variant, std::string directory, Callback on_flush)
      : switches_(absl::StrSplit(variant, ',')),
        directory_(std::move(directory)),
        on_flush_(std::move(on_flush)) {
    std::filesystem::create_directories(directory_);
    std::memset(zeros_.get(), 0, 4 * kMiB);
    slots_.resize(has("depth4") ? 4 : has("depth2") ? 2 : 1);
    for (Slot& slot : slots_) slot.buffer = allocate_aligned(2 * kMaxWriteBytes + 2 * kBlock);
    for (int index = 0; index < 2; ++index) descriptors_.push_back(create_segment(index, false));
    threads_.emplace_back([this] { run_preparer(); });
    if (is_uring_) {
      SITELOG_CHECK(io_uring_queue_init(32, &ring_, 0) == 0, "io_uring_queue_init");
      threads_.emplace_back([this] { run_reaper(); });
    } else {
      for (Slot& slot : slots_) threads_.emplace_back([this, &slot] { run_worker(slot); });
    }
  }

  ~PrototypeSink() override {
    {
      const std::lock_guard lock(mutex_);
      is_stopping_ = true;
      if (is_uring_) {
        io_uring_sqe* entry = io_uring_get_sqe(&ring_);
        io_uring_prep_nop(entry);
        io_uring_sqe_set_data(entry, this);
        io_uring_submit(&ring_);
      }
    }
    has_work_.notify_all();
    progressed_.notify_all();
    threads_.clear();
    if (is_uring_) io_uring_queue_exit(&ring_);
    for (const int descriptor : descriptors_) ::close(descriptor);
  }

  void append(Frame frame) override {
    std::unique_lock lock(mutex_);
    pending_.push_back(std::move(frame));
    lock.unlock();
    if (!is_uring_) has_work_.notify_one();
    if (is_uring_) submit_pending();
  }

 private:
  struct Slot {
    std::shared_ptr<char> buffer;
    std::vector<Frame> frames;
    int descriptor = -1;
    std::size_t offset = 0;
    std::size_t byte_count = 0;
    bool is_busy = false;
  };

  bool has(const char* name) const { return switches_.contains(name); }

  // Parses a switch such as "z256", in KiB.
  std::size_t get_size_switch(const std::string& prefix, std::size_t default_bytes) const {
    const auto entry = switches_.lower_bound(prefix);
    if (entry == switches_.end() || !entry->starts_with(prefix)) return default_bytes;
    return std::stoul(entry->substr(prefix.size())) * kKiB;
  }

  int create_segment(std::size_t index, bool is_paced) {
    const std::string path = fmt::format("{}/{}", directory_, index);
    const int flags = O_RDWR | O_CREAT | (has("buffered") ? 0 : O_DIRECT);
    const int descriptor = ::open(path.c_str(), flags, 0600);
    if (has("sparse")) {
      SITELOG_CHECK(::ftruncate(descriptor, kSegmentBytes) == 0, "ftruncate");
    } else if (!has("append")) {
      SITELOG_CHECK(::fallocate(descriptor, 0, 0, kSegmentBytes) == 0, "fallocate");
    }
    if (has("prewritten") || has("recycled")) {
      const std::size_t chunk_bytes = get_size_switch("z", kMiB);
      for (std::size_t offset = 0; offset < kSegmentBytes; offset += chunk_bytes) {
        if (is_paced) {
          std::unique_lock lock(mutex_);
          zero_position_ = (index - 2) * kSegmentBytes + offset;
          progressed_.wait(lock, [&] { return is_stopping_ || get_position() >= zero_position_; });
          if (is_stopping_) break;
        }
        SITELOG_CHECK(::pwrite(descriptor, zeros_.get(), chunk_bytes, offset) > 0, "pwrite");
      }
    }
    ::fsync(descriptor);
    ::close(descriptor);
    return ::open(path.c_str(), flags | (is_dsync_ ? O_DSYNC : 0));
  }

  std::size_t get_position() const { return segment_index_ * kSegmentBytes + offset_; }

  void run_preparer() {
    for (std::size_t index = 2;; ++index) {
      std::unique_lock lock(mutex_);
      zero_position_ = (index - 2) * kSegmentBytes;
      progressed_.wait(lock, [&] { return is_stopping_ || get_position() >= zero_position_; });
      if (is_stopping_) return;
      lock.unlock();
      const int descriptor =
          has("recycled") ? ::dup(descriptors_[index % 2]) : create_segment(index, !has("burst"));
      lock.lock();
      descriptors_.push_back(descriptor);
      lock.unlock();
      has_work_.notify_all();
      if (is_uring_) submit_pending();
    }
  }

  bool can_start() const {
    return !pending_.empty() &&
           (offset_ + kMaxWriteBytes + kBlock <= kSegmentBytes || segment_index_ + 1 < descriptors_.size());
  }

  // Concurrent writes cannot share a block, so with several in flight each is padded.
  void take_batch(Slot& slot) {
    if (offset_ + kMaxWriteBytes + kBlock > kSegmentBytes) {
      ++segment_index_;
      offset_ = 0;
      written_offset_ = 0;
    }
    slot.descriptor = descriptors_[segment_index_];
    slot.offset = align_down(offset_, kBlock);
    while (!pending_.empty() &&
           offset_ + pending_.front().get_bytes().size() <= slot.offset + kMaxWriteBytes) {
      offset_ += pending_.front().get_bytes().size();
      slot.frames.push_back(std::move(pending_.front()));
      pending_.pop_front();
    }
    slot.byte_count = align_up(offset_ + 32, kBlock) - slot.offset;
    if (slots_.size() > 1) offset_ = slot.offset + slot.byte_count;
    if (ahead_bytes_ > 0 && slot.offset + slot.byte_count > written_offset_) {
      std::memset(slot.buffer.get() + slot.byte_count, 0, ahead_bytes_);
      slot.byte_count += ahead_bytes_;
      written_offset_ = slot.offset + slot.byte_count;
    }
    slot.is_busy = true;
    in_flight_.push_back({slot.frames.back().get_end_lsn(), false});
    if (get_position() >= zero_position_) progressed_.notify_one();
  }

  static void copy_batch(Slot& slot) {
    char* target = slot.buffer.get();
    for (const Frame& frame : slot.frames)
      target = std::ranges::copy(frame.get_bytes().get_view(), target).out;
  }

  void complete_batch(Slot& slot) {
    std::ranges::find(in_flight_, std::pair{slot.frames.back().get_end_lsn(), false})->second = true;
    for (; !in_flight_.empty() && in_flight_.front().second; in_flight_.pop_front())
      on_flush_(in_flight_.front().first);
    slot.frames.clear();
    slot.is_busy = false;
  }

  void run_worker(Slot& slot) {
    std::unique_lock lock(mutex_);
    while (true) {
      has_work_.wait(lock, [&] { return is_stopping_ || can_start(); });
      if (is_stopping_) return;
      take_batch(slot);
      lock.unlock();
      copy_batch(slot);
      SITELOG_CHECK(::pwrite(slot.descriptor, slot.buffer.get(), slot.byte_count, slot.offset) > 0, "pwrite");
      if (!is_dsync_) SITELOG_CHECK(::fdatasync(slot.descriptor) == 0, "fdatasync");
      lock.lock();
      complete_batch(slot);
    }
  }

  // Runs on the appending thread too, which saves the hop to a writer thread.
  void submit_pending() {
    const std::lock_guard lock(mutex_);
    for (Slot& slot : slots_) {
      if (slot.is_busy || !can_start() || is_stopping_) continue;
      take_batch(slot);
      copy_batch(slot);
      io_uring_sqe* entry = io_uring_get_sqe(&ring_);
      io_uring_prep_write(entry, slot.descriptor, slot.buffer.get(), slot.byte_count, slot.offset);
      if (!is_dsync_) {
        entry->flags |= IOSQE_IO_LINK | IOSQE_CQE_SKIP_SUCCESS;
        io_uring_sqe_set_data(entry, &slot);
        entry = io_uring_get_sqe(&ring_);
        io_uring_prep_fsync(entry, slot.descriptor, IORING_FSYNC_DATASYNC);
      }
      io_uring_sqe_set_data(entry, &slot);
      io_uring_submit(&ring_);
    }
  }

  void run_reaper() {
    while (true) {
      io_uring_cqe* completion = nullptr;
      if (io_uring_wait_cqe(&ring_, &completion) != 0) continue;
      SITELOG_CHECK(completion->res >= 0, "result={}", completion->res);
      void* const tag = io_uring_cqe_get_data(completion);
      io_uring_cqe_seen(&ring_, completion);
      if (tag == this) return;
      {
        const std::lock_guard lock(mutex_);
        complete_batch(*static_cast<Slot*>(tag));
      }
      submit_pending();
    }
  }

  const std::set<std::string, std::less<>> switches_;
  const std::string directory_;
  const Callback on_flush_;
  const bool is_uring_ = has("uring");
  const bool is_dsync_ = has("dsync");
  const std::size_t ahead_bytes_ =
      get_size_switch("ahead", 0);  // Zeros that extend a write into fresh space.
  const std::shared_ptr<char> zeros_ = allocate_aligned(4 * kMiB);

  std::mutex mutex_;
  std::condition_variable has_work_;
  std::condition_variable progressed_;
  std::deque<Frame> pending_;
  std::deque<std::pair<Lsn, bool>> in_flight_;
  std::vector<Slot> slots_;
  std::deque<int> descriptors_;
  std::size_t segment_index_ = 0;
  std::size_t offset_ = 0;
  std::size_t written_offset_ = 0;
  std::size_t zero_position_ = 0;
  bool is_stopping_ = false;
  io_uring ring_{};
  std::vector<std::jthread> threads_;
};

}  // namespace

std::unique_ptr<FrameSink> make_prototype_sink(const std::string& variant, const std::string& directory,
                                               FrameSink::Callback on_flush) {
  return std::make_unique<PrototypeSink>(variant, directory, std::move(on_flush));
}

}  // namespace sitelog::log
