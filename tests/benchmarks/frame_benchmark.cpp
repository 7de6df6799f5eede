// Measures the CPU time that building, verifying and flushing frames takes for each transfer.
#include <benchmark/benchmark.h>
#include <unistd.h>

#include <array>
#include <random>

#include "log/log.h"
#include "store/record.h"

namespace sitelog::log {
namespace {

constexpr std::int64_t kTransferCount = 32;  // In one frame.

class TransferFrames {
 public:
  explicit TransferFrames(std::int64_t payload_bytes) : bytes_(payload_bytes, '\0') {
    std::ranges::generate(bytes_, std::minstd_rand(1));
    payload_ = store::make_payload(bytes_);
  }

  Frame build_frame(Lsn lsn) {
    builder_.start_frame(lsn, /*member_count=*/6);
    for (std::int64_t index = 0; index < kTransferCount; ++index) {
      std::array changes{
          store::Change{{store::KeySpace::kAccount, "account-00000001"}, row_.substr(0, 12)},
          store::Change{{store::KeySpace::kAccount, "account-00000002"}, row_.substr(0, 12)},
          store::Change{{store::KeySpace::kTransfer, "transfer-0000000000001"}, row_, payload_}};
      store::append_record(changes, builder_);
    }
    return builder_.seal({.epoch = Epoch{1}, .lsn = lsn, .acked_lsns = AckedLsns(6)});
  }

 private:
  const std::string_view row_ = "a transfer's row, with both account ids and the hash of its payload";
  std::string bytes_;
  store::Payload payload_;
  FrameBuilder builder_;
};

// The argument is the size of a payload.
void build_frames(benchmark::State& state) {
  TransferFrames frames(state.range(0));
  while (state.KeepRunningBatch(kTransferCount)) benchmark::DoNotOptimize(frames.build_frame(Lsn{}));
}

void verify_frames(benchmark::State& state) {
  const Frame frame = TransferFrames(state.range(0)).build_frame(Lsn{});
  while (state.KeepRunningBatch(kTransferCount))
    benchmark::DoNotOptimize(parse_first_frame(frame.get_bytes()));
}

// The argument says whether a flush may prewrite. Set TMPDIR to choose the disk.
void flush_frames(benchmark::State& state) {
  const auto directory =
      std::filesystem::temp_directory_path() / fmt::format("frame-benchmark-{}", ::getpid());
  const auto log = get_or_throw(Log::open(env::get_posix_file_system(), directory, {}, Lsn{}));
  TransferFrames frames(/*payload_bytes=*/2000);
  while (state.KeepRunningBatch(kTransferCount)) {
    state.PauseTiming();
    log->append(frames.build_frame(log->get_end_lsn()));
    get_or_throw(log->trim(log->get_flushed_lsn()).and_then([&] { return log->prepare_segment(); }));
    state.ResumeTiming();
    get_or_throw(log->flush(/*may_prewrite=*/state.range(0) != 0));
  }
  std::filesystem::remove_all(directory);
}

BENCHMARK(build_frames)->Arg(0)->Arg(200)->Arg(2000);
BENCHMARK(verify_frames)->Arg(0)->Arg(200)->Arg(2000);
BENCHMARK(flush_frames)->Arg(0)->Arg(1)->Iterations(kTransferCount * 2000);

}  // namespace
}  // namespace sitelog::log
