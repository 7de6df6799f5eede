#include "support/mutation_selector.h"

#include <cstdlib>
#include <utility>

#include "base/mutation.h"

namespace sitelog {
namespace {

std::string& get_selected_name() {
  static std::string name = [] {
    const char* value = std::getenv("SITELOG_MUTATION");
    return value == nullptr ? "" : value;
  }();
  return name;
}

}  // namespace

bool is_mutation_selected(const char* name) {
  const std::string& selected_name = get_selected_name();
  return !selected_name.empty() && selected_name == name;
}

void test_support::select_mutation(std::string name) { get_selected_name() = std::move(name); }

}  // namespace sitelog
