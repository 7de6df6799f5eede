#pragma once

#include <vector>

#include "archive/upload/location_driver.h"
#include "config/config.h"

namespace sitelog::node {

// Opens the [[archive]] tables of `config`, the one of `own_site` first. Accesses no location. `timeout` is
// as in archive::LocationOptions.
Result<std::vector<archive::SiteLocation>> open_site_locations(const config::Config& config,
                                                               std::string_view own_site, Duration timeout);

}  // namespace sitelog::node
