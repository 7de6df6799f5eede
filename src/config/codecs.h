// A codec converts one kind of value between TOML and C++:
//   Result<Value> decode(const toml::node&) const;  also checks the value's range
//   std::string encode(const Value&) const;         returns TOML text
#pragma once

#include <toml++/toml.h>

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/text.h"
#include "base/types.h"

namespace sitelog::config {

tl::unexpected<Error> make_type_error(const toml::node& node, std::string_view expectation);

struct BooleanCodec {
  static Result<bool> decode(const toml::node& node);
  static std::string encode(bool value);
};

struct IntegerCodec {
  Result<std::int64_t> decode(const toml::node& node) const;
  static std::string encode(std::int64_t value);

  std::int64_t minimum;
  std::int64_t maximum;
};

// A string with a unit, or an integer that counts bytes.
struct SizeCodec {
  Result<std::uint64_t> decode(const toml::node& node) const;
  static std::string encode(std::uint64_t byte_count);

  std::uint64_t minimum;
  std::uint64_t maximum = 1024 * 1024 * kGiB;
};

// A size, or "auto" for none.
struct AutomaticSizeCodec {
  Result<std::optional<std::uint64_t>> decode(const toml::node& node) const;
  static std::string encode(std::optional<std::uint64_t> byte_count);

  SizeCodec size_codec;
};

struct DurationCodec {
  Result<Duration> decode(const toml::node& node) const;
  static std::string encode(Duration duration);

  Duration minimum;
  Duration maximum;
};

// A duration, or "forever" for none.
struct RetentionCodec {
  static Result<std::optional<Duration>> decode(const toml::node& node);
  static std::string encode(std::optional<Duration> retention);
};

struct StringCodec {
  Result<std::string> decode(const toml::node& node) const;
  static std::string encode(const std::string& text);

  Result<> (*check_text)(std::string_view text) = nullptr;
};

Result<> check_name(std::string_view text);
Result<> check_address(std::string_view text);
inline constexpr StringCodec kNameCodec{check_name};
inline constexpr StringCodec kAddressCodec{check_address};

// Resolves a relative path against the directory of the file that contains it, and "~/" against $HOME.
struct PathCodec {
  static Result<std::filesystem::path> decode(const toml::node& node);
  static std::string encode(const std::filesystem::path& path);
};

inline constexpr std::string_view kHttpScheme = "http://";
inline constexpr std::string_view kHttpsScheme = "https://";
// Returns the one of these two with which `text` starts, or an empty string.
std::string get_url_scheme(std::string_view text);

struct AddressListCodec {
  Result<std::vector<std::string>> decode(const toml::node& node) const;
  static std::string encode(const std::vector<std::string>& addresses);

  bool accepts_urls = false;  // Reduces "https://host:port" to "host:port".
};

struct RouteCodec {
  using Routes = std::map<std::string, std::string, std::less<>>;
  static Result<Routes> decode(const toml::node& node);
  static std::string encode(const Routes& routes);
};

template <class Enum>
struct EnumCodec {
  Result<Enum> decode(const toml::node& node) const {
    const Result<std::string> text = StringCodec{}.decode(node);
    if (!text) return tl::unexpected(text.error());
    for (std::size_t index = 0; index < names.size(); ++index) {
      if (equals_ignoring_case(names[index], *text)) return static_cast<Enum>(index);
    }
    return make_error(R"(unknown value "{}"{})", make_printable(*text), format_suggestion(*text, names));
  }
  std::string encode(Enum value) const {
    return StringCodec::encode(names.at(static_cast<std::size_t>(value)));
  }

  std::vector<std::string> names;  // Indexed by enumerator.
};

}  // namespace sitelog::config
