#include "node/client/session_balancer.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace sitelog::node {
namespace {

constexpr unsigned kThreadCount = 12;

class SessionBalancerTest : public testing::TestWithParam<std::size_t> {
 protected:
  SessionBalancerTest() {
    for (std::size_t count = 0; count < GetParam(); ++count) ++session_counts_[balancer_.add_session(1)];
  }

  // Returns the number of moves.
  std::size_t use_threads(unsigned used_count) {
    std::size_t move_count = 0;
    for (unsigned index = 0; index < kThreadCount; ++index) {
      for (std::size_t count = balancer_.count_excess_sessions(index, used_count); count > 0;
           --count, ++move_count) {
        --session_counts_[index];
        ++session_counts_[balancer_.reassign_session(index, used_count)];
      }
    }
    return move_count;
  }

  SessionBalancer balancer_{kThreadCount};
  std::vector<std::size_t> session_counts_ = std::vector<std::size_t>(kThreadCount);
};

TEST_P(SessionBalancerTest, AddedThreadEvensTheSharesAndMovesOneShareOnAverage) {
  std::size_t move_count = 0;
  std::size_t share_sum = 0;
  for (unsigned used_count = 2; used_count <= kThreadCount; ++used_count) {
    const std::size_t share = (GetParam() + used_count - 1) / used_count;
    move_count += use_threads(used_count);
    share_sum += share;
    EXPECT_EQ(std::ranges::max(session_counts_), share) << used_count << " threads";
  }
  EXPECT_LE(move_count, share_sum);
}

TEST_P(SessionBalancerTest, ReturnToThreadsThatKeptTheirSessionsMovesNone) {
  use_threads(6);
  for (unsigned used_count = 2; used_count <= 6; ++used_count) EXPECT_EQ(use_threads(used_count), 0U);
}

INSTANTIATE_TEST_SUITE_P(SessionCounts, SessionBalancerTest, testing::Values(1, 4, 64, 10'000));

}  // namespace
}  // namespace sitelog::node
