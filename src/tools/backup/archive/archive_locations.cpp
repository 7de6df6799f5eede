#include "tools/backup/archive/archive_locations.h"

#include <algorithm>

#include "archive/store/retrying_store.h"

namespace sitelog::admin {

Result<std::shared_ptr<archive::ObjectStore>> open_configured_location(const config::ArchiveConfig& table) {
  return archive::open_location({table.url, table.credentials_file, table.ca_file});
}

archive::Locations open_locations(const LocationArguments& arguments,
                                  const std::vector<config::ArchiveConfig>& tables) {
  std::vector<config::ArchiveConfig> selected = arguments.urls.empty() ? tables : decltype(selected)();
  for (const std::string& url : arguments.urls) {
    const auto table = std::ranges::find(tables, url, &config::ArchiveConfig::url);
    selected.push_back(table == tables.end() ? config::ArchiveConfig{.url = url} : *table);
  }
  if (selected.empty()) throw std::runtime_error("pass --archive URL, or a --config that has an [[archive]]");
  archive::Locations locations;
  for (config::ArchiveConfig& table : selected) {
    if (!arguments.credentials_file.empty()) table.credentials_file = arguments.credentials_file;
    if (!arguments.ca_file.empty()) table.ca_file = arguments.ca_file;
    locations.push_back(archive::make_retrying_store(get_or_throw(open_configured_location(table))));
  }
  return locations;
}

}  // namespace sitelog::admin
