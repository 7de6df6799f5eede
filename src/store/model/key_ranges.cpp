#include "store/model/key_ranges.h"

#include <algorithm>
#include <atomic>
#include <future>
#include <vector>

#include "base/system.h"
#include "base/threads.h"

namespace sitelog::store {
namespace {

constexpr int kMaxThreadCount = 8;

}  // namespace

Result<> visit_key_ranges(std::span<const std::string> boundary_names,
                          const std::function<Result<>(const KeyRange&)>& visit) {
  std::atomic<std::size_t> next_index = 0;
  const auto visit_next_ranges = [&]() -> Result<> {
    for (std::size_t index = next_index++; index <= boundary_names.size(); index = next_index++) {
      KeyRange range;
      if (index > 0) range.start_name = boundary_names[index - 1];
      if (index < boundary_names.size()) range.end_name = boundary_names[index];
      SITELOG_RETURN_IF_ERROR(visit(range));
    }
    return {};
  };
  const std::size_t thread_count = std::clamp(count_usable_cores() * 3 / 4, 1, kMaxThreadCount);
  std::vector<std::future<Result<>>> workers(std::min(thread_count, boundary_names.size() + 1));
  for (std::future<Result<>>& worker : workers) worker = std::async(kAsyncIfPossible, visit_next_ranges);
  for (std::future<Result<>>& worker : workers) SITELOG_RETURN_IF_ERROR(worker.get());
  return {};
}

}  // namespace sitelog::store
