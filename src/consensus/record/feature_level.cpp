#include "consensus/record/feature_level.h"

#include <algorithm>

#include "base/text.h"

namespace sitelog::consensus {

FeatureLevel get_feature_level(const Configuration& configuration) {
  return std::max(FeatureLevel{configuration.feature_level()}, FeatureLevel::kInitial);
}

Result<> check_record_level(const ClusterRecord& record) {
  return record.version() == 0 ? Result<>{} : check_feature_level(get_feature_level(record));
}

void inherit_feature_level(const ClusterRecord& source_record, ClusterRecord& record) {
  record.mutable_configuration()->set_feature_level(
      get_number(std::max(get_feature_level(source_record), get_release().min_level)));
}

ReleaseInfo encode_release(const Release& release) {
  ReleaseInfo info;
  info.set_name(release.name);
  info.set_min_level(get_number(release.min_level));
  info.set_max_level(get_number(release.max_level));
  return info;
}

Release decode_release(const ReleaseInfo& info) {
  return {make_printable(info.name()), FeatureLevel{info.min_level()}, FeatureLevel{info.max_level()}};
}

}  // namespace sitelog::consensus
