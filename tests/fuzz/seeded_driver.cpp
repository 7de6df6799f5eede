// Runs a fuzz target without coverage feedback: on its seed inputs and on a fixed series of their mutations.
// With file arguments, such as libFuzzer's crash files, it runs those instead.
#include <spdlog/spdlog.h>

#include <fstream>
#include <iterator>
#include <random>
#include <span>

#include "fuzz_target.h"

namespace {

constexpr int kInputCount = 5'000;

void mutate_input(std::string& input, std::string_view donor, std::mt19937_64& random) {
  const std::size_t offset = random() % (input.size() + 1);
  const std::size_t byte_count = 1 + random() % 16;
  switch (random() % 4) {
    case 0:
      input.replace(offset, 1, 1, static_cast<char>(random()));
      break;
    case 1:
      input.replace(offset, 1, 1, static_cast<char>(random() % 8));
      break;
    case 2:
      input.erase(offset, byte_count);
      break;
    default:
      input.insert(offset, donor.substr(random() % (donor.size() + 1), byte_count));
  }
}

}  // namespace

int main(int argument_count, char** arguments) {
  using sitelog::fuzz::run_input;
  spdlog::set_level(spdlog::level::critical);
  for (const char* path : std::span(arguments + 1, arguments + argument_count)) {
    std::ifstream file(path, std::ios::binary);
    SITELOG_CHECK(file, "cannot open {}", path);
    run_input(std::string(std::istreambuf_iterator<char>(file), {}));
  }
  if (argument_count > 1) return 0;

  const std::vector<std::string> seeds = sitelog::fuzz::make_seed_inputs();
  for (const std::string& seed : seeds) run_input(seed);
  std::mt19937_64 random(1);
  for (int index = 0; index < kInputCount; ++index) {
    std::string input = seeds[random() % seeds.size()];
    for (auto count = 1 + random() % 4; count > 0; --count)
      mutate_input(input, seeds[random() % seeds.size()], random);
    run_input(input);
  }
  return 0;
}
