#include "base/json_log.h"

#include <fmt/chrono.h>
#include <spdlog/async.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <condition_variable>
#include <exception>
#include <mutex>
#include <nlohmann/json.hpp>
#include <utility>

namespace sitelog {
namespace {

constexpr std::size_t kMaxQueuedLineCount = 4096;
constexpr std::chrono::seconds kFlushTimeout{1};  // Without a written line.
constexpr int kMaxFlushWaitCount = 10;

std::string format_time(std::chrono::system_clock::time_point time) {
  const auto whole_seconds = std::chrono::floor<std::chrono::seconds>(time);
  return fmt::format("{:%FT%T}.{:06}Z", fmt::gmtime(std::chrono::system_clock::to_time_t(whole_seconds)),
                     std::chrono::floor<std::chrono::microseconds>(time - whole_seconds).count());
}

class JsonFormatter final : public spdlog::formatter {
 public:
  explicit JsonFormatter(std::string process_name) : process_name_(std::move(process_name)) {}

  void format(const spdlog::details::log_msg& event, spdlog::memory_buf_t& output) override {
    const nlohmann::ordered_json object{{"time", format_time(event.time)},
                                        {"level", fmt::to_string(spdlog::level::to_string_view(event.level))},
                                        {"process", process_name_},
                                        {"message", fmt::to_string(event.payload)}};
    output.append(object.dump(-1, ' ', /*ensure_ascii=*/true, nlohmann::json::error_handler_t::replace));
    output.push_back('\n');
  }

  std::unique_ptr<formatter> clone() const override { return make_json_formatter(process_name_); }

 private:
  const std::string process_name_;
};

// The queue and its one consumer. Bypasses stdio, because exit() would wait for the lock of a blocked stream.
class StandardErrorSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  const std::shared_ptr<spdlog::details::thread_pool>& get_queue() const { return queue_; }
  std::uint64_t get_dropped_count() const { return queue_->overrun_counter() + failed_count_; }

  void wait_for_flush() {
    std::unique_lock lock(flush_mutex_);
    is_flushed_ = false;
    spdlog::default_logger_raw()->flush();
    for (int wait_count = 0; wait_count < kMaxFlushWaitCount; ++wait_count) {
      const std::uint64_t old_count = written_count_;
      if (flush_completion_.wait_for(lock, kFlushTimeout, [this] { return is_flushed_; })) return;
      if (written_count_ == old_count) return;
    }
  }

 private:
  void sink_it_(const spdlog::details::log_msg& event) override {
    if (const std::uint64_t dropped_count = get_dropped_count(); dropped_count != reported_count_) {
      const std::string message = fmt::format("dropped {} log lines that standard error did not accept",
                                              dropped_count - reported_count_);
      if (write_line({"", spdlog::level::warn, message})) reported_count_ = dropped_count;
    }
    ++(write_line(event) ? written_count_ : failed_count_);
  }

  void flush_() override {
    const std::lock_guard lock(flush_mutex_);
    is_flushed_ = true;
    flush_completion_.notify_all();
  }

  bool write_line(const spdlog::details::log_msg& event) {
    spdlog::memory_buf_t line;
    formatter_->format(event, line);
    for (std::size_t offset = 0; offset < line.size();) {
      const ssize_t byte_count =
          TEMP_FAILURE_RETRY(write(STDERR_FILENO, &line[offset], line.size() - offset));
      if (byte_count <= 0) return false;
      offset += byte_count;
    }
    return true;
  }

  std::atomic<std::uint64_t> written_count_ = 0;
  std::atomic<std::uint64_t> failed_count_ = 0;
  std::uint64_t reported_count_ = 0;
  std::mutex flush_mutex_;
  std::condition_variable flush_completion_;
  bool is_flushed_ = false;
  std::shared_ptr<spdlog::details::thread_pool> queue_ = std::make_shared<spdlog::details::thread_pool>(
      kMaxQueuedLineCount, 1, [] { pthread_setname_np(pthread_self(), "logging"); });
};

// Never destroyed, because that would join a thread that may be blocked.
const std::shared_ptr<StandardErrorSink>* active_sink = nullptr;

// The default handler writes to standard error, and so could leave the process running without this thread.
[[noreturn]] void handle_termination() {
  try {
    if (const std::exception_ptr exception = std::current_exception()) std::rethrow_exception(exception);
    spdlog::critical("std::terminate was called");
  } catch (const std::exception& exception) {
    spdlog::critical("uncaught exception: {}", exception.what());
  } catch (...) {
    spdlog::critical("uncaught exception of an unknown type");
  }
  flush_logging();
  std::abort();
}

}  // namespace

std::unique_ptr<spdlog::formatter> make_json_formatter(std::string process_name) {
  return std::make_unique<JsonFormatter>(std::move(process_name));
}

void start_json_logging(std::string process_name) {
  active_sink = new std::shared_ptr(std::make_shared<StandardErrorSink>());
  spdlog::set_default_logger(std::make_shared<spdlog::async_logger>(
      "sitelog", *active_sink, (*active_sink)->get_queue(), spdlog::async_overflow_policy::overrun_oldest));
  spdlog::set_formatter(make_json_formatter(std::move(process_name)));
  std::set_terminate(handle_termination);
}

void flush_logging() {
  active_sink != nullptr ? (*active_sink)->wait_for_flush() : spdlog::default_logger_raw()->flush();
}

std::uint64_t get_dropped_log_line_count() {
  return active_sink != nullptr ? (*active_sink)->get_dropped_count() : 0;
}

}  // namespace sitelog
