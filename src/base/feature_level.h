// Feature levels, which let the processes of adjacent releases work together. docs/upgrades.md describes
// them, and CONTRIBUTING.md says how to add one.
#pragma once

#include <cstdint>
#include <string>

#include "base/result.h"

namespace sitelog {

// A set of formats, messages and commands. Each level includes the lower ones. A process reads all that its
// release knows, and writes only what the level in the cluster record allows.
enum class FeatureLevel : std::uint32_t {
  kInitial = 1,         // Release 0.4.0. A cluster record without a level has this one.
  kVerifiedCopies = 2,  // Release 0.5.0.
};

// The range of this source tree. Only get_release() uses them, so that a test program can replace it.
inline constexpr FeatureLevel kMinFeatureLevel = FeatureLevel::kInitial;
inline constexpr FeatureLevel kMaxFeatureLevel = FeatureLevel::kVerifiedCopies;

constexpr std::uint32_t get_number(FeatureLevel level) { return static_cast<std::uint32_t>(level); }
constexpr std::uint32_t format_as(FeatureLevel level) { return get_number(level); }

// One build of sitelog, and the levels of the clusters in which it can run.
struct Release {
  std::string name;  // Such as "0.4.0".
  FeatureLevel min_level{};
  FeatureLevel max_level{};

  bool supports_level(FeatureLevel level) const { return min_level <= level && level <= max_level; }
  // Returns text such as "1" or "1 to 2".
  std::string format_levels() const;
  bool operator==(const Release&) const = default;
};

// Returns the release of this program.
const Release& get_release();

// Fails with kUnsupportedVersion and the remedy unless `release` can run in a cluster at `level`.
Result<> check_feature_level(FeatureLevel level, const Release& release = get_release());

}  // namespace sitelog
