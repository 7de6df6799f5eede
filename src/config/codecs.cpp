#include "config/codecs.h"

#include <algorithm>
#include <sstream>

#include "config/address.h"
#include "rule/rule.h"

namespace sitelog::config {
namespace {

constexpr std::string_view kAutomatic = "auto";
constexpr std::string_view kForever = "forever";

template <class Codec, class Value>
Result<Value> check_range(const Codec& codec, Value value) {
  if (value >= codec.minimum && value <= codec.maximum) return value;
  return make_error("expected {} to {}, got {}", codec.encode(codec.minimum), codec.encode(codec.maximum),
                    codec.encode(value));
}

}  // namespace

tl::unexpected<Error> make_type_error(const toml::node& node, std::string_view expectation) {
  std::ostringstream type_name;
  type_name << node.type();
  return make_error("expected {}, got a value of type {}", expectation, type_name.str());
}

Result<bool> BooleanCodec::decode(const toml::node& node) {
  if (!node.is_boolean()) return make_type_error(node, "true or false, without quotes");
  return node.as_boolean()->get();
}

std::string BooleanCodec::encode(bool value) { return fmt::to_string(value); }

Result<std::int64_t> IntegerCodec::decode(const toml::node& node) const {
  if (!node.is_integer()) return make_type_error(node, "an integer, without quotes");
  return check_range(*this, node.as_integer()->get());
}

std::string IntegerCodec::encode(std::int64_t value) { return fmt::to_string(value); }

Result<std::uint64_t> SizeCodec::decode(const toml::node& node) const {
  if (const auto* integer = node.as_integer()) {
    if (integer->get() < 0) return make_error("expected a size, got {}", integer->get());
    return check_range(*this, static_cast<std::uint64_t>(integer->get()));
  }
  if (!node.is_string()) return make_type_error(node, R"(a size such as "64MiB")");
  return parse_byte_count(node.as_string()->get()).and_then([this](std::uint64_t value) {
    return check_range(*this, value);
  });
}

std::string SizeCodec::encode(std::uint64_t byte_count) {
  return StringCodec::encode(format_byte_count(byte_count));
}

Result<std::optional<std::uint64_t>> AutomaticSizeCodec::decode(const toml::node& node) const {
  if (equals_ignoring_case(node.value_or(""), kAutomatic)) return std::nullopt;
  return size_codec.decode(node);
}

std::string AutomaticSizeCodec::encode(std::optional<std::uint64_t> byte_count) {
  return byte_count ? SizeCodec::encode(*byte_count) : StringCodec::encode(std::string(kAutomatic));
}

Result<Duration> DurationCodec::decode(const toml::node& node) const {
  if (!node.is_string()) return make_type_error(node, R"(a duration such as "5s")");
  const auto parse_text = maximum >= std::chrono::months{1} ? parse_long_duration : parse_duration;
  return parse_text(node.as_string()->get()).and_then([this](Duration value) {
    return check_range(*this, value);
  });
}

std::string DurationCodec::encode(Duration duration) {
  return StringCodec::encode(format_duration(duration));
}

Result<std::optional<Duration>> RetentionCodec::decode(const toml::node& node) {
  if (equals_ignoring_case(node.value_or(""), kForever)) return std::nullopt;
  return DurationCodec{std::chrono::seconds{1}, std::chrono::days{36600}}.decode(node);
}

std::string RetentionCodec::encode(std::optional<Duration> retention) {
  return retention ? DurationCodec::encode(*retention) : StringCodec::encode(std::string(kForever));
}

Result<std::string> StringCodec::decode(const toml::node& node) const {
  if (!node.is_string()) return make_type_error(node, "a string");
  const std::string& text = node.as_string()->get();
  if (text.find('\0') != std::string::npos) return make_error("the string contains a NUL character");
  if (check_text == nullptr) return text;
  return check_text(text).map([&] { return text; });
}

std::string StringCodec::encode(const std::string& text) {
  std::ostringstream stream;
  stream << toml::toml_formatter(toml::value<std::string>(text), toml::format_flags::allow_unicode_strings);
  return stream.str();
}

Result<> check_name(std::string_view text) {
  if (rule::is_valid_name(text)) return {};
  return make_error(
      R"(expected 1 to {} letters, digits, '-', '_' or '.', starting with a letter or digit; got "{}")",
      rule::kMaxNameLength, make_printable(text));
}

Result<> check_address(std::string_view text) {
  return parse_address(text).map([](const Address&) {});
}

Result<std::filesystem::path> PathCodec::decode(const toml::node& node) {
  const Result<std::string> text = StringCodec{}.decode(node);
  if (!text) return tl::unexpected(text.error());
  if (text->empty()) return make_error("the path is empty");
  const std::filesystem::path base_directory = std::filesystem::absolute(*node.source().path).parent_path();
  if (*text != "~" && !text->starts_with("~/")) {
    if (!text->starts_with('~')) return base_directory / *text;
    return make_error(R"(only "~/" is expanded; write an absolute path, or "./{}" for this literal name)",
                      *text);
  }
  // Release 0.3.0 took "~" literally, so the home directory would hide that data.
  if (std::error_code error; std::filesystem::exists(base_directory / *text, error)) {
    return make_error(
        R"("{0}" is ambiguous, because {1} exists; write "./{0}" for that, or an absolute path)", *text,
        (base_directory / *text).string());
  }
  const char* const home_directory = std::getenv("HOME");  // NOLINT(concurrency-mt-unsafe)
  if (home_directory == nullptr || *home_directory != '/')
    return make_error(R"("{}" needs the environment variable HOME; write an absolute path)", *text);
  return std::filesystem::path(home_directory + text->substr(1));
}

std::string PathCodec::encode(const std::filesystem::path& path) {
  return StringCodec::encode(path.string());
}

std::string get_url_scheme(std::string_view text) {
  for (const std::string_view scheme : {kHttpScheme, kHttpsScheme}) {
    if (equals_ignoring_case(text.substr(0, scheme.size()), scheme)) return std::string(scheme);
  }
  return "";
}

Result<std::vector<std::string>> AddressListCodec::decode(const toml::node& node) const {
  if (!node.is_array()) return make_type_error(node, R"(an array such as ["host:2379"])");
  std::vector<std::string> addresses;
  for (const toml::node& element : *node.as_array()) {
    Result<std::string> address = StringCodec{}.decode(element);
    SITELOG_RETURN_IF_ERROR(address);
    if (const std::string scheme = get_url_scheme(*address); accepts_urls && !scheme.empty()) {
      address->erase(0, scheme.size());
      if (address->ends_with('/')) address->pop_back();
    }
    SITELOG_RETURN_IF_ERROR(check_address(*address));
    addresses.push_back(*address);
  }
  if (addresses.empty()) return make_error("expected at least one address");
  return addresses;
}

std::string AddressListCodec::encode(const std::vector<std::string>& addresses) {
  std::vector<std::string> elements;
  std::ranges::transform(addresses, std::back_inserter(elements), StringCodec::encode);
  return fmt::format("[{}]", fmt::join(elements, ", "));
}

Result<RouteCodec::Routes> RouteCodec::decode(const toml::node& node) {
  if (!node.is_table()) return make_type_error(node, R"(a table such as { "host:7000" = "proxy:7000" })");
  Routes routes;
  for (const auto& [key, value] : *node.as_table()) {
    if (const Result<> result = check_address(key.str()); !result) return tl::unexpected(result.error());
    const Result<std::string> target = kAddressCodec.decode(value);
    if (!target) return tl::unexpected(target.error());
    routes.emplace(key.str(), *target);
  }
  return routes;
}

std::string RouteCodec::encode(const Routes& routes) {
  std::vector<std::string> entries;
  for (const auto& [address, target] : routes) {
    entries.push_back(fmt::format("{} = {}", StringCodec::encode(address), StringCodec::encode(target)));
  }
  return fmt::format("{{ {} }}", fmt::join(entries, ", "));
}

}  // namespace sitelog::config
