#include "node/asio_copy_host.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <asio/post.hpp>
#include <asio/steady_timer.hpp>
#include <thread>

#include "base/scheduling.h"
#include "base/system.h"
#include "base/threads.h"

namespace sitelog::node {

void AsioCopyHost::stop_jobs() {
  pool_.stop();
  pool_.join();
  const std::lock_guard lock(stop_state_->mutex);
  stop_state_->is_stopped = true;
}

TimePoint AsioCopyHost::get_time() const { return sitelog::get_time(); }

void AsioCopyHost::set_timer(Duration delay, Callback on_expiry) {
  const auto timer = std::make_shared<asio::steady_timer>(io_context_, delay);
  timer->async_wait(
      [timer, on_expiry = std::move(on_expiry)](const asio::error_code& /*error*/) { on_expiry(); });
}

void AsioCopyHost::post_job(std::function<Callback()> job) {
  asio::post(pool_, [this, job = std::move(job)] {
    if (thread_local bool is_configured = false; !std::exchange(is_configured, true)) {
      pthread_setname_np(pthread_self(), thread_name_);
      lower_thread_priority();
    }
    asio::post(io_context_, job());
  });
}

void AsioCopyHost::post_detached_job(std::function<Callback()> job) {
  Result<std::jthread> thread = try_start_thread([&io_context = io_context_, state = stop_state_, job] {
    pthread_setname_np(pthread_self(), "log-retry");
    Callback callback = job();
    const std::lock_guard lock(state->mutex);
    if (!state->is_stopped) asio::post(io_context, std::move(callback));
  });
  if (thread) return thread->detach();
  spdlog::warn("delaying a job: {}", thread.error().message);
  set_timer(std::chrono::seconds(1), [this, job = std::move(job)] { post_detached_job(job); });
}

}  // namespace sitelog::node
