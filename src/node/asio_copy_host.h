#pragma once

#include <asio/io_context.hpp>
#include <asio/thread_pool.hpp>
#include <memory>
#include <mutex>

#include "copy/copy_host.h"

namespace sitelog::node {

// Runs the state machines of copy/ on an io_context, and their jobs on threads of low priority.
class AsioCopyHost final : public replication::CopyHost {
 public:
  using RequestSender = std::function<void(const std::string& peer, const replication::CopyRequest& request)>;

  // One for each download of a Copier, and some for serving others. They mostly wait for the disk.
  static constexpr std::size_t kThreadCount = 12;

  AsioCopyHost(asio::io_context& io_context, RequestSender send_request, const char* thread_name = "copy",
               std::size_t thread_count = kThreadCount)
      : io_context_(io_context),
        send_request_(std::move(send_request)),
        thread_name_(thread_name),
        pool_(thread_count) {}

  // Waits for the running jobs that are not detached, and drops the others. Call it before destroying the
  // state machines.
  void stop_jobs();

  TimePoint get_time() const override;
  void set_timer(Duration delay, Callback on_expiry) override;
  void send_request(const std::string& peer, const replication::CopyRequest& request) override {
    send_request_(peer, request);
  }
  void post_job(std::function<Callback()> job) override;
  void post_detached_job(std::function<Callback()> job) override;

 private:
  // Shared with the detached threads, which may use `io_context_` only while `is_stopped` is false.
  struct StopState {
    std::mutex mutex;
    bool is_stopped = false;
  };

  const std::shared_ptr<StopState> stop_state_ = std::make_shared<StopState>();
  asio::io_context& io_context_;
  const RequestSender send_request_;
  const char* const thread_name_;
  asio::thread_pool pool_;
};

}  // namespace sitelog::node
