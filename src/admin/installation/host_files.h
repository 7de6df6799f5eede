// sitelog host-files: everything that each host of a new cluster needs, and a script that installs it.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace sitelog::admin {

// Creates the passwords and certificates that the file at `config_path` lacks, and then one subdirectory of
// `output_directory` for each host. Returns their names. Throws on failure.
std::vector<std::string> write_host_files(const std::filesystem::path& config_path,
                                          const std::filesystem::path& output_directory);

}  // namespace sitelog::admin
