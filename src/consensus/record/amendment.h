// Reading an Amendment; record.proto describes it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>

#include "consensus/record.pb.h"

namespace sitelog::consensus {

inline const Admission* find_admission(const Amendment& amendment, const std::string& node) {
  const auto admission = std::ranges::find(amendment.admissions(), node, &Admission::node);
  return admission == amendment.admissions().end() ? nullptr : &*admission;
}

// Whether the primary has admitted another process of `node` since this one registered.
inline bool is_superseded(const Amendment& amendment, const std::string& node, std::uint64_t incarnation,
                          std::uint64_t start_count) {
  const Admission* admission = find_admission(amendment, node);
  return admission != nullptr && admission->incarnation() != incarnation &&
         admission->start_count() >= start_count;
}

}  // namespace sitelog::consensus
