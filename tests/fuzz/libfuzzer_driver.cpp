#include <spdlog/spdlog.h>

#include <filesystem>
#include <fstream>

#include "fuzz_target.h"

// NOLINTBEGIN(readability-identifier-naming,readability-non-const-parameter): libFuzzer fixes these
// signatures.

// Adds the seed inputs to the corpus directory, if the first argument is one.
extern "C" int LLVMFuzzerInitialize(int* argument_count, char*** arguments) {
  spdlog::set_level(spdlog::level::critical);
  if (*argument_count < 2 || !std::filesystem::is_directory((*arguments)[1])) return 0;
  int index = 0;
  for (const std::string& input : sitelog::fuzz::make_seed_inputs()) {
    std::ofstream(fmt::format("{}/seed-{}", (*arguments)[1], index++), std::ios::binary) << input;
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* bytes, std::size_t byte_count) {
  sitelog::fuzz::run_input({reinterpret_cast<const char*>(bytes), byte_count});
  return 0;
}

// NOLINTEND(readability-identifier-naming,readability-non-const-parameter)
