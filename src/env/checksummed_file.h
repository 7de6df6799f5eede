#pragma once

#include "env/file_system.h"

namespace sitelog::env {

// Returns the bytes that write_checksummed_file writes, for content that is stored elsewhere.
std::string encode_checksummed_file(std::uint32_t format_version, std::string_view content);

}  // namespace sitelog::env
