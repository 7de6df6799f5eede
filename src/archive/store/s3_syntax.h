// The parsers of the S3 store: its URL, its credentials file and the server's replies.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace sitelog::archive {

struct S3Address {
  std::string endpoint;  // Scheme, host and port.
  std::string region;
  std::string bucket;
  std::string prefix;  // Empty, or ends with '/'.
};

// `url` starts with "s3://".
Result<S3Address> parse_s3_url(std::string_view url);

struct S3Credentials {
  std::string access_key_id;
  std::string secret_access_key;
  std::string session_token;  // Optional.
};

// Accepts an AWS credentials file with one profile. No error quotes the text.
Result<S3Credentials> parse_s3_credentials(std::string_view text);

// One reply to ListObjectsV2.
struct S3Listing {
  std::vector<std::string> keys;
  std::vector<std::string> common_prefixes;
  std::string continuation_token;  // Empty in the last reply.
};

Result<S3Listing> parse_s3_listing(std::string_view xml);

// Returns the code in an error reply, such as "NoSuchKey", or an empty string.
std::string parse_s3_error_code(std::string_view xml);

}  // namespace sitelog::archive
