// Sets of nodes as bit masks.
#pragma once

#include <array>

namespace sitelog::model {

inline constexpr int kMaxNodeCount = 7;

using NodeSet = unsigned;
template <class T>
using PerNode = std::array<T, kMaxNodeCount>;

inline NodeSet make_set(int node) { return 1U << node; }
inline bool contains(NodeSet set, int node) { return ((set >> node) & 1U) != 0; }
inline bool is_subset(NodeSet subset, NodeSet set) { return (subset & ~set) == 0; }

void visit_subsets(NodeSet set, const auto& visit) {
  for (NodeSet subset = set;; subset = (subset - 1) & set) {
    visit(subset);
    if (subset == 0) return;
  }
}

}  // namespace sitelog::model
