#pragma once

#include <spdlog/spdlog.h>

#include "env/file_system.h"

namespace sitelog::node {

// Reads a checksummed file whose loss only repeats or delays work. Returns an empty string if it does not
// exist, and also, with a warning, if it cannot be read.
inline std::string read_hint_file(env::FileSystem& file_system, const std::filesystem::path& path,
                                  std::uint32_t format_version) {
  const auto content = env::read_checksummed_file(file_system, path, format_version);
  if (content) return content->value_or("");
  spdlog::warn("continuing without {}: {}", path.native(), content.error().message);
  return "";
}

}  // namespace sitelog::node
