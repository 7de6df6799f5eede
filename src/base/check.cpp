#include "base/check.h"

#include <spdlog/spdlog.h>

#include <cstdlib>

namespace sitelog {

void fail_check(const char* file, int line, const char* condition, std::string_view message) {
  spdlog::critical("check failed at {}:{}: {}: {}", file, line, condition, message);
  spdlog::default_logger()->flush();
  std::abort();
}

}  // namespace sitelog
