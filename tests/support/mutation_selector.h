// Enables one of the mutation points of base/mutation.h in a test program. The environment variable
// SITELOG_MUTATION does the same.
#pragma once

#include <string>

namespace sitelog::test_support {

// An empty name enables none. Call it while no other thread runs.
void select_mutation(std::string name);

}  // namespace sitelog::test_support
