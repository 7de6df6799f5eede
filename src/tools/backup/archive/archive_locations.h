#pragma once

#include "archive/store/object_store.h"
#include "config/config.h"

namespace sitelog::admin {

// What the command line says about the archive. Each file overrides that of the configuration.
struct LocationArguments {
  std::vector<std::string> urls;
  std::filesystem::path credentials_file;
  std::filesystem::path ca_file;
};

Result<std::shared_ptr<archive::ObjectStore>> open_configured_location(const config::ArchiveConfig& table);

// Opens the URLs or, without any, all of `tables`. A URL takes its files from the table that has it. Throws
// on failure.
archive::Locations open_locations(const LocationArguments& arguments,
                                  const std::vector<config::ArchiveConfig>& tables);

}  // namespace sitelog::admin
