#include "config/runtime_directory.h"

#include <cstdlib>

#include "base/encoding.h"

namespace sitelog::config {

std::filesystem::path get_runtime_directory(const NodeConfig& node) {
  if (!node.runtime_directory.empty()) return node.runtime_directory;
  const char* const variable = secure_getenv("RUNTIME_DIRECTORY");
  const std::string_view service_directories = variable == nullptr ? "" : variable;  // Separated by colons.
  const std::filesystem::path parent =
      service_directories.empty() ? "/dev/shm" : service_directories.substr(0, service_directories.find(':'));
  // The data directory may not exist yet, and its volume may hang, so only its parent is resolved.
  const std::filesystem::path data_directory =
      (absolute(node.data_directory) / "").lexically_normal().parent_path();
  std::error_code error;
  const std::filesystem::path resolved_path =
      weakly_canonical(data_directory.parent_path(), error) / data_directory.filename();
  return parent / fmt::format("sitelog-{}-{:016x}", node.name,
                              compute_checksum((error ? data_directory : resolved_path).native()));
}

}  // namespace sitelog::config
