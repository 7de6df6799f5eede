// What each fuzz target defines, and a reader for its input.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/check.h"
#include "store/model/coding.h"

namespace sitelog::fuzz {

// Aborts, through SITELOG_CHECK or a sanitizer, if `input` exposes a bug.
void run_input(std::string_view input);

// Returns valid inputs, from which mutation starts.
std::vector<std::string> make_seed_inputs();

using store::ByteReader;

// Returns a short string whose length is the next byte.
inline std::string_view read_short_string(ByteReader& reader) {
  return reader.read_bytes(reader.read_byte());
}

}  // namespace sitelog::fuzz
