// Small state files of a local cluster. Both functions throw on an I/O error.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

namespace sitelog::local_cluster {

// Returns nothing if `path` cannot be opened.
std::optional<std::string> read_text_file(const std::filesystem::path& path);

// Replaces `path` atomically, so that a concurrent reader sees the old or the new text.
void write_text_file(const std::filesystem::path& path, std::string_view text);

}  // namespace sitelog::local_cluster
