// The log on the real file system, with real threads.
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/magic.h>
#include <linux/seccomp.h>
#include <sys/fsuid.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/vfs.h>

#include <array>
#include <condition_variable>
#include <cstdlib>
#include <thread>

#include "log/log_writer.h"
#include "log_fixture.h"

namespace sitelog::log {
namespace {

namespace filesystem = std::filesystem;

class PosixTest : public ::testing::Test {
 protected:
  PosixTest() {
    std::string pattern = filesystem::temp_directory_path() / "sitelog-log-XXXXXX";
    directory_ = ::mkdtemp(pattern.data());
  }
  ~PosixTest() override { filesystem::remove_all(directory_); }

  env::FileSystem& file_system_ = env::get_posix_file_system();
  filesystem::path directory_;
};

// Collects a LogWriter's callbacks.
class FlushObserver {
 public:
  LogWriter::FlushCallback make_callback() {
    return [this](const Result<FlushCompletion>& completion) {
      const std::lock_guard lock(mutex_);
      latest_ = completion;
      changed_.notify_all();
    };
  }
  void wait_until_flushed(const Log& log) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] {
      return latest_ && log.get_flushed_lsn() == log.get_end_lsn() &&
             latest_->flushed_lsn == log.get_end_lsn();
    });
  }
  void wait_for_error() {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return !latest_; });
  }

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  Result<FlushCompletion> latest_;
};

// Until the calling thread ends.
void make_fallocate_unsupported() {
  auto instructions =
      std::to_array<sock_filter>({BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                  BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fallocate, 0, 1),
                                  BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EOPNOTSUPP),
                                  BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)});
  const sock_fprog program{instructions.size(), instructions.data()};
  ASSERT_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
  ASSERT_EQ(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program), 0);
}

TEST_F(PosixTest, AllocatesWithoutFallocate) {
  const auto file = get_or_throw(
      file_system_.open_file(directory_ / "file", env::OpenMode::kCreate, env::Caching::kDirect));
  std::thread([&] {
    make_fallocate_unsupported();
    EXPECT_TRUE(file->allocate(2 * env::kBlockBytes));
    EXPECT_TRUE(file->allocate(env::kBlockBytes));
  }).join();
  struct stat status {};
  ASSERT_EQ(stat((directory_ / "file").c_str(), &status), 0);
  EXPECT_GE(status.st_blocks * S_BLKSIZE, 2 * env::kBlockBytes);
  EXPECT_EQ(get_or_throw(file->read(0, kMiB)).get_view(), std::string(2 * env::kBlockBytes, '\0'));
}

TEST_F(PosixTest, DirectOpenDropsCachedPages) {
  struct statfs attributes {};
  ASSERT_EQ(statfs(directory_.c_str(), &attributes), 0);
  if (attributes.f_type == TMPFS_MAGIC) GTEST_SKIP() << "tmpfs has only the cached pages";
  const filesystem::path path = directory_ / "file";
  get_or_throw(env::write_checksummed_file(file_system_, path, 1, "content"));
  get_or_throw(file_system_.open_file(path, env::OpenMode::kRead, env::Caching::kDirect));

  const int descriptor = open(path.c_str(), O_RDONLY);
  void* const page = mmap(nullptr, 1, PROT_READ, MAP_SHARED, descriptor, 0);
  unsigned char residency = 1;
  EXPECT_EQ(mincore(page, 1, &residency), 0);
  EXPECT_EQ(residency & 1, 0);
  munmap(page, 1);
  close(descriptor);
}

TEST_F(PosixTest, AcceptsExistingDirectoryInUnreadableParent) {
  filesystem::create_directory(directory_ / "data");
  filesystem::permissions(directory_, filesystem::perms{0111});
  std::thread([&] {
    setfsuid(65534);  // Drops root's right to read anything, in this thread only.
    EXPECT_TRUE(file_system_.create_directory(directory_ / "data"));
  }).join();
  filesystem::permissions(directory_, filesystem::perms::owner_all);
}

TEST_F(PosixTest, ChecksummedFileIsPrivateAndDetectsDamageAndVersion) {
  const filesystem::path path = directory_ / "a" / "b" / "state";
  get_or_throw(file_system_.create_directory(path.parent_path()));
  EXPECT_EQ(get_or_throw(env::read_checksummed_file(file_system_, path, 3)), std::nullopt);
  get_or_throw(env::write_checksummed_file(file_system_, path, 3, "content"));
  EXPECT_EQ(get_or_throw(env::read_checksummed_file(file_system_, path, 3)), "content");
  EXPECT_EQ(filesystem::status(path).permissions(), filesystem::perms{0600});
  EXPECT_EQ(filesystem::status(directory_ / "a").permissions(), filesystem::perms{0700});
  EXPECT_THAT(get_error_message(env::read_checksummed_file(file_system_, path, 4)),
              HasSubstr("format_version=3"));
  for (const std::uintmax_t size : {20, 0}) {
    filesystem::resize_file(path, size);
    EXPECT_THAT(get_error_message(env::read_checksummed_file(file_system_, path, 3)), HasSubstr("damaged"));
  }
}

TEST_F(PosixTest, DirectReadAcceptsUnalignedRangeAndEndOfFile) {
  const filesystem::path path = directory_ / "file";
  const std::string bytes = join_frames({make_frame(Lsn{}, 5000)});
  get_or_throw(get_or_throw(file_system_.open_file(path, env::OpenMode::kCreate, env::Caching::kBuffered))
                   ->write(0, bytes));
  const auto file = get_or_throw(file_system_.open_file(path, env::OpenMode::kRead, env::Caching::kDirect));
  EXPECT_EQ(get_or_throw(file->read(4000, 200)).get_view(), bytes.substr(4000, 200));
  EXPECT_EQ(get_or_throw(file->read(4001, 20'000)).get_view(), bytes.substr(4001));
  EXPECT_TRUE(get_or_throw(file->read(6000, 10)).empty());
}

// Whatever a concurrent reader gets must be a frame that was appended at that LSN.
void read_until_stopped(const Log& log, const std::stop_token& stop_token) {
  std::minstd_rand random(1);
  while (!stop_token.stop_requested()) {
    const Lsn lsn = log.get_start_lsn() + random() % (log.get_end_lsn() - log.get_start_lsn() + 1);
    const auto frame = log.find_frame(lsn);
    if (!frame) continue;  // It was trimmed or truncated meanwhile.
    ASSERT_TRUE(frame->get_lsn() <= lsn && lsn < frame->get_end_lsn());
    const Frame expected_frame =
        make_frame(frame->get_lsn(), 1000 + get_number(frame->get_epoch()), frame->get_epoch());
    ASSERT_TRUE(frame->get_bytes().get_view() == expected_frame.get_bytes().get_view());
  }
}

TEST_F(PosixTest, WrittenSizeIncludesZerosAndRangesAfterAHole) {
  const auto file = get_or_throw(
      file_system_.open_file(directory_ / "file", env::OpenMode::kCreate, env::Caching::kBuffered));
  get_or_throw(file->allocate(8 * kMiB));
  for (const std::uint64_t offset : {std::uint64_t{0}, 4 * kMiB}) {
    get_or_throw(file->write(offset, std::string(env::kBlockBytes, '\0')));
    file->sync_or_abort();
    EXPECT_GE(get_or_throw(file->get_written_size()), offset + env::kBlockBytes);
  }
}

TEST_F(PosixTest, WriterReadersTrimAndTruncateRunConcurrently) {
  auto log = get_or_throw(Log::open(file_system_, directory_ / "log", kSmallOptions, Lsn{}));
  std::vector<Frame> frames;
  {
    FlushObserver observer;
    const LogWriter writer(*log, observer.make_callback());
    const auto read_log = [&](const std::stop_token& stop_token) { read_until_stopped(*log, stop_token); };
    const std::array readers = {std::jthread(read_log), std::jthread(read_log)};
    for (std::uint64_t epoch = 1; epoch <= 30; ++epoch) {
      const std::jthread trimmer([&, lsn = log->get_end_lsn()] { EXPECT_TRUE(log->trim(lsn)); });
      for (int index = 0; index < 100; ++index) {
        log->append(frames.emplace_back(make_frame(log->get_end_lsn(), 1000 + epoch, Epoch{epoch})));
      }
      if (epoch % 2 == 0) observer.wait_until_flushed(*log);
      frames.erase(frames.end() - 40, frames.end());
      get_or_throw(log->truncate(frames.back().get_end_lsn()));
    }
  }
  log.reset();
  log = get_or_throw(Log::open(file_system_, directory_ / "log", kSmallOptions, frames.back().get_lsn()));
  EXPECT_EQ(log->get_open_report().condition, LogCondition::kClean);
  EXPECT_GT(log->get_start_lsn(), Lsn{});
  EXPECT_TRUE(read_whole_log(*log) == join_frames(frames).substr(log->get_start_lsn().get_offset()));
}

using LogWriterTest = LogFixture;

TEST_F(LogWriterTest, ReportsFramesThatWereAppendedBeforeItStarted) {
  append_frame(1000);
  FlushObserver observer;
  const LogWriter writer(*log_, observer.make_callback());
  observer.wait_until_flushed(*log_);
  EXPECT_EQ(log_->get_flushed_lsn(), Lsn{1000});
}

TEST_F(LogWriterTest, ReportsFullDiskAndResumesByItself) {
  file_system_.set_disk_full(true);
  FlushObserver observer;
  const LogWriter writer(*log_, observer.make_callback());
  append_frame(100'000);
  observer.wait_for_error();
  file_system_.set_disk_full(false);
  observer.wait_until_flushed(*log_);
  expect_log_range(0, 100'000);
}

}  // namespace
}  // namespace sitelog::log
