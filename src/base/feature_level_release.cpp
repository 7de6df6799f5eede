// This file defines nothing else, so that the linker omits it from a program with its own get_release().
#include "base/feature_level.h"

namespace sitelog {

const Release& get_release() {
  static const Release release{SITELOG_VERSION, kMinFeatureLevel, kMaxFeatureLevel};
  return release;
}

}  // namespace sitelog
