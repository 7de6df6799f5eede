#pragma once

#include <span>
#include <string_view>
#include <vector>

namespace sitelog::resp {

// Splits `line` at white space and appends the words to `arguments`. Double quotes enclose C escapes
// (\n, \r, \t, \xHH), and single quotes enclose only \'. Unescapes in place, so `arguments` point into
// `line`. Returns false if a quote is not closed, or if its closing quote does not end the word.
bool split_inline_command(std::span<char> line, std::vector<std::string_view>& arguments);

}  // namespace sitelog::resp
