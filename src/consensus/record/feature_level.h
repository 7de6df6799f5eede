// The feature level in the cluster record, and the releases in the processes' statuses.
#pragma once

#include "base/feature_level.h"
#include "consensus/record.pb.h"

namespace sitelog::consensus {

FeatureLevel get_feature_level(const Configuration& configuration);
inline FeatureLevel get_feature_level(const ClusterRecord& record) {
  return get_feature_level(record.configuration());
}

// Fails unless this release can run in the cluster of `record`. An empty record passes.
Result<> check_record_level(const ClusterRecord& record);

// Gives the new `record` of a restored cluster the level of `source_record`, or this release's lowest if that
// is higher. So a restore is no finalization.
void inherit_feature_level(const ClusterRecord& source_record, ClusterRecord& record);

ReleaseInfo encode_release(const Release& release);
Release decode_release(const ReleaseInfo& info);

}  // namespace sitelog::consensus
