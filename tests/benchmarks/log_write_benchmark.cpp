// Measures append-to-flushed latency for several logs on one disk, from each frame's scheduled time.
#include <sys/prctl.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <atomic>
#include <ctime>
#include <deque>
#include <random>
#include <thread>

#include "frame_sink.h"
#include "log/log_writer.h"

namespace sitelog::log {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::size_t kFrameBytes = 2000;
constexpr std::uint64_t kFramesPerTick = 4;
constexpr std::uint64_t kMaxUnflushedBytes = 32 * kMiB;

struct BenchmarkOptions {
  std::filesystem::path directory;
  std::string variant = "log";
  unsigned writer_count = 6;
  double megabytes_per_second = 80;
  double seconds = 5;
  double warmup_seconds = 1;
};

class LogSink final : public FrameSink {
 public:
  LogSink(const std::filesystem::path& directory, const Callback& on_flush)
      : log_(get_or_throw(Log::open(get_posix_file_system(), directory, {}, Lsn{}))),
        writer_(*log_, [on_flush](const Result<FlushCompletion>& completion) {
          on_flush(get_or_throw(completion).flushed_lsn);
        }) {}
  void append(Frame frame) override { log_->append(std::move(frame)); }

 private:
  std::unique_ptr<Log> log_;
  LogWriter writer_;
};

struct Flush {
  std::uint64_t frame_count;  // Cumulative.
  TimePoint time;
};

class LoadGenerator {
 public:
  LoadGenerator(const BenchmarkOptions& options, unsigned index) : options_(options) {
    const auto on_flush = [this](Lsn lsn) {
      flushes_.push_back({lsn.get_offset() / kFrameBytes, Clock::now()});
      flushed_offset_ = lsn.get_offset();
      flushed_offset_.notify_one();
    };
    const std::filesystem::path directory = options.directory / std::to_string(index);
    sink_ = options.variant == "log" ? std::make_unique<LogSink>(directory, on_flush)
                                     : make_prototype_sink(options.variant, directory, on_flush);
    std::ranges::generate(payloads_, std::minstd_rand(index + 1));
  }

  void generate_load(TimePoint start_time, TimePoint end_time) {
    ::prctl(PR_SET_TIMERSLACK, 1);
    start_time_ = start_time;
    FrameBuilder builder;
    Lsn lsn;
    for (std::uint64_t index = 0; index % kFramesPerTick != 0 || Clock::now() < end_time; ++index) {
      if (index % kFramesPerTick == 0) std::this_thread::sleep_until(get_scheduled_time(index));
      wait_until_flushed(lsn - Lsn{kMaxUnflushedBytes});
      builder.start_frame(lsn, /*member_count=*/0);
      builder.append_record(std::string_view(payloads_).substr(
          index * 61 % kMiB, kFrameBytes - kFramePrefixBytes - kRecordPrefixBytes));
      sink_->append(builder.seal({.epoch = Epoch{1}, .lsn = lsn}));
      lsn = lsn + kFrameBytes;
    }
    wait_until_flushed(lsn.get_offset());
    sink_.reset();
  }

  // Adds the latency of each frame flushed after `from_time`, and returns the number of those flushes.
  std::size_t collect_latencies(TimePoint from_time, std::vector<float>& latencies_ms) const {
    std::size_t flush_count = 0;
    std::uint64_t index = 0;
    for (const Flush& flush : flushes_) {
      if (flush.time < from_time) index = flush.frame_count;
      flush_count += flush.time < from_time ? 0 : 1;
      for (; index < flush.frame_count; ++index) {
        latencies_ms.push_back(
            std::chrono::duration<float, std::milli>(flush.time - get_scheduled_time(index)).count());
      }
    }
    return flush_count;
  }

 private:
  TimePoint get_scheduled_time(std::uint64_t index) const {
    if (options_.megabytes_per_second == 0) return start_time_;
    const auto byte_count = static_cast<double>(index / kFramesPerTick * kFramesPerTick * kFrameBytes);
    return start_time_ +
           std::chrono::nanoseconds(std::llround(byte_count * 1000 / options_.megabytes_per_second));
  }

  void wait_until_flushed(std::uint64_t offset) const {
    for (std::uint64_t flushed = flushed_offset_; flushed < offset; flushed = flushed_offset_)
      flushed_offset_.wait(flushed);
  }

  const BenchmarkOptions& options_;
  std::string payloads_ = std::string(kMiB + kFrameBytes, '\0');
  TimePoint start_time_;
  std::deque<Flush> flushes_;
  std::atomic<std::uint64_t> flushed_offset_ = 0;
  std::unique_ptr<FrameSink> sink_;
};

// Includes the load generators.
double read_cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

Duration convert_seconds(double seconds) { return std::chrono::nanoseconds(std::llround(seconds * 1e9)); }

void run_benchmark(const BenchmarkOptions& options) {
  std::deque<LoadGenerator> generators;
  for (unsigned index = 0; index < options.writer_count; ++index) generators.emplace_back(options, index);
  const TimePoint start_time = Clock::now();
  const TimePoint measure_time = start_time + convert_seconds(options.warmup_seconds);
  const TimePoint end_time = measure_time + convert_seconds(options.seconds);
  std::vector<std::jthread> threads;
  for (LoadGenerator& generator : generators)
    threads.emplace_back(&LoadGenerator::generate_load, &generator, start_time, end_time);
  std::this_thread::sleep_until(measure_time);
  const double start_cpu_seconds = read_cpu_seconds();
  threads.clear();
  const double cpu_seconds = read_cpu_seconds() - start_cpu_seconds;
  const double seconds = std::chrono::duration<double>(Clock::now() - measure_time).count();

  std::vector<float> latencies_ms;
  std::size_t flush_count = 0;
  for (const LoadGenerator& generator : generators)
    flush_count += generator.collect_latencies(measure_time, latencies_ms);
  std::ranges::sort(latencies_ms);
  const auto frame_count = static_cast<double>(latencies_ms.size());
  const auto get_percentile = [&](double fraction) {
    return latencies_ms.at(static_cast<std::size_t>(fraction * frame_count));
  };
  fmt::print("{} {:.0f} MB/s {:.0f} flushes/s {:.2f} cores", options.variant,
             frame_count * kFrameBytes / seconds / 1e6, static_cast<double>(flush_count) / seconds,
             cpu_seconds / seconds);
  if (options.megabytes_per_second > 0) {
    fmt::print(" p50/p99/p99.9 {:.2f} {:.2f} {:.2f} ms", get_percentile(0.5), get_percentile(0.99),
               get_percentile(0.999));
  }
  fmt::print("\n");
}

}  // namespace
}  // namespace sitelog::log

int main(int argument_count, char** arguments) {
  sitelog::log::BenchmarkOptions options;
  CLI::App application{"Measures append-to-flushed latency for several logs on one disk."};
  application.option_defaults()->always_capture_default();
  application.add_option("--dir", options.directory, "Created, and removed at the end")
      ->required()
      ->check(CLI::NonexistentPath);
  application.add_option("--variant", options.variant, "'log', or the switches of a prototype");
  application.add_option("--writers", options.writer_count, "Number of logs")->check(CLI::PositiveNumber);
  application.add_option("--rate", options.megabytes_per_second, "MB/s for each log; 0 is unthrottled")
      ->check(CLI::NonNegativeNumber);
  application.add_option("--seconds", options.seconds, "Measured time")->check(CLI::PositiveNumber);
  application.add_option("--warmup-seconds", options.warmup_seconds, "Unmeasured time before it")
      ->check(CLI::NonNegativeNumber);
  CLI11_PARSE(application, argument_count, arguments);
  sitelog::log::run_benchmark(options);
  std::filesystem::remove_all(options.directory);
}
