// A file that records its own inode number and birth time, which no file-level copy preserves.
#pragma once

#include <filesystem>

namespace sitelog::node {

bool has_valid_identity(const std::filesystem::path& path);

// Durably replaces the file. Throws on failure.
void write_identity(const std::filesystem::path& path);

}  // namespace sitelog::node
