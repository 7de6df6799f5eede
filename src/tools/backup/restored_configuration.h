#pragma once

#include <set>
#include <string>

#include "base/result.h"
#include "config/config.h"
#include "consensus/record.pb.h"

namespace sitelog::admin {

// Returns the configuration of a cluster that is restored with the file `config`. That file can neither add a
// third site without `stated_sites`, nor shorten the retention of the cluster that was backed up.
Result<config::Config> make_restored_config(config::Config config,
                                            const consensus::Configuration& old_configuration,
                                            const std::set<std::string>& stated_sites);

}  // namespace sitelog::admin
