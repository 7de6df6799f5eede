// Invariant checks, which stay enabled in release builds.
#pragma once

#include <fmt/format.h>

#include <string_view>

namespace sitelog {

// Logs the failed condition and aborts the process.
[[noreturn]] void fail_check(const char* file, int line, const char* condition, std::string_view message);

}  // namespace sitelog

// Usage: SITELOG_CHECK(lsn <= end_lsn, "lsn={} end_lsn={}", lsn, end_lsn);
#define SITELOG_CHECK(condition, ...)                     \
  (__builtin_expect(static_cast<bool>(condition), 1) != 0 \
       ? static_cast<void>(0)                             \
       : ::sitelog::fail_check(__FILE__, __LINE__, #condition, ::fmt::format(__VA_ARGS__)))
