#include "net/transport/write_pool.h"

#include <asio/post.hpp>

namespace sitelog::net {

WritePool::~WritePool() {
  threads_->stop();
  threads_->join();
}

void WritePool::submit_job(std::function<void()> job) {
  std::unique_lock lock(mutex_);
  jobs_.push_back(std::move(job));
  const bool is_first = jobs_.size() == 1;
  lock.unlock();
  if (is_first) post_next_job();
}

void WritePool::post_next_job() {
  asio::post(*threads_, [this] { run_next_job(); });
}

void WritePool::run_next_job() {
  std::unique_lock lock(mutex_);
  const std::function<void()> job = std::move(jobs_.front());
  jobs_.pop_front();
  const bool has_more_jobs = !jobs_.empty();
  lock.unlock();
  if (has_more_jobs) post_next_job();
  job();
}

}  // namespace sitelog::net
