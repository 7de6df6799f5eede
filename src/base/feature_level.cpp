#include "base/feature_level.h"

namespace sitelog {

std::string Release::format_levels() const {
  return min_level == max_level ? fmt::format("{}", min_level)
                                : fmt::format("{} to {}", min_level, max_level);
}

Result<> check_feature_level(FeatureLevel level, const Release& release) {
  if (level > release.max_level) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "the cluster was finalized at feature level {}, but release {} supports at most level "
                      "{}; install a later release",
                      level, release.name, release.max_level);
  }
  if (level < release.min_level) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "the cluster is at feature level {}, but release {} needs at least level {}; first "
                      "upgrade to each release in between, and finalize it",
                      level, release.name, release.min_level);
  }
  return {};
}

}  // namespace sitelog
