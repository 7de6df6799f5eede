#include "node/cpu_usage_reader.h"

#include <ctime>

namespace sitelog::node {

consensus::CpuUsage CpuUsageReader::read_usage() {
  using std::chrono::nanoseconds;
  std::int64_t run_ns = 0;
  std::int64_t wait_ns = 0;
  statistics_.clear();
  statistics_.seekg(0) >> run_ns >> wait_ns;
  return {.run_time = nanoseconds(run_ns),
          .wait_time = nanoseconds(wait_ns),
          .process_time = std::chrono::duration<std::int64_t, std::ratio<1, CLOCKS_PER_SEC>>(std::clock()),
          .core_count = core_count_};
}

}  // namespace sitelog::node
