#pragma once

#include <asio/thread_pool.hpp>
#include <memory>

namespace sitelog::net {

// Starts `thread_count` threads named `name`, at a low priority if `is_background`.
std::unique_ptr<asio::thread_pool> start_thread_pool(const char* name, unsigned thread_count,
                                                     bool is_background);

}  // namespace sitelog::net
