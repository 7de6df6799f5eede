#include "archive/store/s3_syntax.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <pugixml.hpp>

#include "base/text.h"

namespace sitelog::archive {
namespace {

constexpr std::size_t kMaxErrorCodeLength = 64;

using TextPair = std::pair<std::string, std::string>;

// Returns `text` before and after the first `separator`.
TextPair split_once(std::string_view text, char separator) {
  return absl::StrSplit(std::string(text), absl::MaxSplits(separator, 1));
}

// Whether `text` is not empty, and has only letters, digits and `symbols`.
bool is_token(std::string_view text, std::string_view symbols) {
  return !text.empty() && std::ranges::all_of(text, [&](char character) {
    return absl::ascii_isalnum(character) || symbols.find(character) != std::string_view::npos;
  });
}

Result<> set_parameter(const std::string& parameter, S3Address& address) {
  auto [key, value] = split_once(parameter, '=');
  if (key == "region" && is_token(value, "-_")) {
    address.region = value;
    return {};
  }
  if (value.ends_with('/')) value.pop_back();
  if (key == "endpoint" && (value.starts_with("https://") || value.starts_with("http://")) &&
      is_token(value.substr(value.find("//") + 2), "-_.:[]")) {
    address.endpoint = value;
    return {};
  }
  return make_error("expected region=NAME or endpoint=https://HOST[:PORT] after '?', got {:?}", parameter);
}

}  // namespace

Result<S3Address> parse_s3_url(std::string_view url) {
  const auto [location, query] = split_once(url.substr(std::string_view("s3://").size()), '?');
  const auto [bucket, prefix] = split_once(location, '/');
  if (!is_token(bucket, "-.") || bucket.starts_with('.'))
    return make_error("expected a bucket name of letters, digits, '-' and '.' after s3://");
  S3Address address{.region = "us-east-1", .bucket = bucket};
  for (const auto component : absl::StrSplit(prefix, '/', absl::SkipEmpty())) {
    if (!is_token({component.data(), component.size()}, "-_.") || component.front() == '.')
      return make_error("the prefix {:?} may have only letters, digits, '-', '_', '.' and '/'", prefix);
    address.prefix.append(component.data(), component.size()).push_back('/');
  }
  for (const auto parameter : absl::StrSplit(query, '&', absl::SkipEmpty()))
    SITELOG_RETURN_IF_ERROR(set_parameter(std::string(parameter), address));
  if (address.endpoint.empty()) address.endpoint = fmt::format("https://s3.{}.amazonaws.com", address.region);
  return address;
}

Result<S3Credentials> parse_s3_credentials(std::string_view text) {
  S3Credentials credentials;
  for (const std::string& line : std::vector<std::string>(absl::StrSplit(std::string(text), '\n'))) {
    auto [key, value] = split_once(line, '=');
    absl::StripAsciiWhitespace(&key);
    absl::StripAsciiWhitespace(&value);
    std::string* field = nullptr;
    if (key == "aws_access_key_id") field = &credentials.access_key_id;
    if (key == "aws_secret_access_key") field = &credentials.secret_access_key;
    if (key == "aws_session_token") field = &credentials.session_token;
    if (field == nullptr) continue;
    if (!field->empty()) return make_error("it sets {} twice; expected one profile", key);
    if (value.empty() || !std::ranges::all_of(value, absl::ascii_isgraph))
      return make_error("{} is empty, or has a space or a character that is not printable", key);
    *field = value;
  }
  if (credentials.access_key_id.empty() || credentials.secret_access_key.empty())
    return make_error("expected the lines `aws_access_key_id = ...` and `aws_secret_access_key = ...`");
  return credentials;
}

Result<S3Listing> parse_s3_listing(std::string_view xml) {
  pugi::xml_document document;
  const bool is_well_formed = document.load_buffer(xml.data(), xml.size());
  const pugi::xml_node root = document.child("ListBucketResult");
  if (!is_well_formed || root.empty()) return make_error(ErrorCode::kIo, "the reply is not a bucket listing");
  S3Listing listing;
  for (const pugi::xml_node node : root.children("Contents"))
    listing.keys.emplace_back(node.child_value("Key"));
  for (const pugi::xml_node node : root.children("CommonPrefixes"))
    listing.common_prefixes.emplace_back(node.child_value("Prefix"));
  if (root.child("IsTruncated").text().as_bool()) {
    listing.continuation_token = root.child_value("NextContinuationToken");
    if (listing.continuation_token.empty())
      return make_error(ErrorCode::kIo, "a truncated bucket listing has no NextContinuationToken");
  }
  return listing;
}

std::string parse_s3_error_code(std::string_view xml) {
  pugi::xml_document document;
  document.load_buffer(xml.data(), xml.size());
  return make_printable(
      std::string_view(document.child("Error").child_value("Code")).substr(0, kMaxErrorCodeLength));
}

}  // namespace sitelog::archive
