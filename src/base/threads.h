// For threads that a running process starts on demand. A limit on threads must fail only that work.
#pragma once

#include <future>
#include <system_error>
#include <thread>

#include "base/result.h"

namespace sitelog {

// For std::async: if no thread can start, the function runs in std::future::get.
inline constexpr std::launch kAsyncIfPossible = std::launch::async | std::launch::deferred;

template <class Function>
Result<std::jthread> try_start_thread(Function function) try {
  return std::jthread(std::move(function));
} catch (const std::system_error& exception) {
  return wrap_error(convert_exception(exception), "cannot start a thread");
}

}  // namespace sitelog
