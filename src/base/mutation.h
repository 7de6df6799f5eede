// Named mutation points, which let a test program disable one guard to show that a test detects its absence.
//
//   if (report.token != listed_token && !is_mutated("ignore_token")) return false;
//
// The name is a string literal in snake_case, on the same line as `is_mutated`. scripts/check_mutations.py
// finds the points in the source, and fails for each one that no test catches; docs/testing.md describes it.
#pragma once

namespace sitelog {

// Only test programs define this function. In the product the weak reference is null, so no input, option or
// environment variable can enable a mutation.
[[gnu::weak]] bool is_mutation_selected(const char* name);

// In the product this is a comparison of a link-time constant with null.
[[gnu::always_inline]] inline bool is_mutated(const char* name) {
  return __builtin_expect(&is_mutation_selected != nullptr, 0) != 0 && is_mutation_selected(name);
}

}  // namespace sitelog
