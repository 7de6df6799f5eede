#pragma once

#include <string>

#include "tools/bench/random.h"

namespace sitelog::bench {

// Replaces `output` with a signed ISO 20022 credit transfer (pacs.008) of `byte_count` bytes. Its parties,
// references and optional elements vary, and its RSA-2048 signature and digest are random. Below about 1,800
// bytes, the markup before the signature is truncated.
void generate_payment_message(Random& random, std::size_t byte_count, std::string& output);

}  // namespace sitelog::bench
