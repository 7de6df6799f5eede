#pragma once

#include <set>
#include <string>

#include "base/result.h"
#include "base/types.h"
#include "config/config.h"
#include "consensus/record.pb.h"

namespace sitelog::admin {

// Returns the members and the longest retention of the configurations that a restore must respect: that of
// `epoch` in `record`, and the current ones of both records. An unknown retention counts as forever.
consensus::Configuration merge_old_configurations(const consensus::ClusterRecord& record, Epoch epoch,
                                                  const consensus::ClusterRecord& newest_record);

// Returns the configuration of a cluster that is restored with the file `config`. That file can neither add a
// third site without `stated_sites`, nor shorten the retention of the cluster that was backed up.
Result<config::Config> make_restored_config(config::Config config,
                                            const consensus::Configuration& old_configuration,
                                            const std::set<std::string>& stated_sites);

}  // namespace sitelog::admin
