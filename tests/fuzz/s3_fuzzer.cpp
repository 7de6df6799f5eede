// Nothing that an S3 URL or a credentials file supplies can add a header or change the request's host. No
// reply of a server crashes its parser.
#include "archive/store/s3_syntax.h"
#include "fuzz_target.h"

namespace sitelog::fuzz {

void run_input(std::string_view input) {
  if (const auto address = archive::parse_s3_url(fmt::format("s3://{}", input))) {
    const std::string parts = address->endpoint + address->region + address->bucket + address->prefix;
    SITELOG_CHECK(parts.find_first_of("@?#%\r\n ") == std::string::npos && !address->prefix.starts_with('.'),
                  "parts={:?}", parts);
  }
  if (const auto keys = archive::parse_s3_credentials(input)) {
    const std::string parts = keys->access_key_id + keys->secret_access_key + keys->session_token;
    SITELOG_CHECK(parts.find_first_of("\r\n") == std::string::npos, "a key has a line break");
  }
  std::ignore = archive::parse_s3_listing(input);
  SITELOG_CHECK(archive::parse_s3_error_code(input).find('\n') == std::string::npos,
                "an error code has a line break");
}

std::vector<std::string> make_seed_inputs() {
  return {"bucket/prefix/more?endpoint=https://127.0.0.1:9000&region=eu-west-1",
          "[default]\naws_access_key_id = id\naws_secret_access_key = secret\naws_session_token=token\n",
          "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>a</NextContinuationToken>"
          "<Contents><Key>a/b</Key></Contents><CommonPrefixes><Prefix>c/</Prefix></CommonPrefixes></"
          "ListBucketResult>",
          "<?xml version=\"1.0\"?><Error><Code>NoSuchKey</Code></Error>"};
}

}  // namespace sitelog::fuzz
