#include "node/archive/site_locations.h"

namespace sitelog::node {

Result<std::vector<archive::SiteLocation>> open_site_locations(const config::Config& config,
                                                               std::string_view own_site, Duration timeout) {
  std::vector<archive::SiteLocation> locations;
  for (const config::ArchiveConfig& table : config.archives) {
    const auto store = archive::open_location({.url = table.url,
                                               .credentials_file = table.credentials_file,
                                               .ca_file = table.ca_file,
                                               .timeout = timeout});
    if (!store) return wrap_error(store.error(), "cannot use the archive of site {}", table.site);
    locations.insert(table.site == own_site ? locations.begin() : locations.end(), {table.site, *store});
  }
  return locations;
}

}  // namespace sitelog::node
