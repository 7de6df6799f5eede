#include "net/thread_pool.h"

#include <pthread.h>

#include <future>

#include "base/scheduling.h"

namespace sitelog::net {

// The workers inherit the name and the priority of the thread that starts them.
std::unique_ptr<asio::thread_pool> start_thread_pool(const char* name, unsigned thread_count,
                                                     bool is_background) {
  const auto start_workers = [&] {
    pthread_setname_np(pthread_self(), name);
    if (is_background) lower_thread_priority();
    return std::make_unique<asio::thread_pool>(thread_count);
  };
  return std::async(std::launch::async, start_workers).get();
}

}  // namespace sitelog::net
