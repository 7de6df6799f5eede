// Reads a TOML file into a Config.
#include "config/loader.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <fstream>
#include <system_error>

#include "config/keys.h"
#include "config/validation.h"

namespace sitelog::config {
namespace {

constexpr std::size_t kMaxFileBytes = kMiB;

// Keys of earlier releases. A file that sets one still loads, with a warning.
constexpr auto kRetiredKeys =
    std::to_array<std::string_view>({"replication.relay", "replication.cross_site_connection_count",
                                     "replication.catch_up_connection_count"});

// Visits the keys of one TOML table and keeps the first error.
class TableLoader {
 public:
  // `path` is empty for the root, and otherwise like "node[2]". `root_names` are keys of the root table.
  template <class Section>
  static Result<> load_section(const toml::node& node, const std::string& path, Section& section,
                               std::span<const std::string> root_names = {}) {
    if (!node.is_table())
      return tl::unexpected(
          locate_error(node.source(), path, make_type_error(node, "a table").value().message));
    TableLoader loader(*node.as_table(), path, root_names);
    visit_keys(loader, section);
    // A misspelled key explains a missing one, so it is reported first.
    return loader.check_unknown_keys().and_then([&] { return loader.result_; });
  }

  template <class Field, class Codec>
  void visit_key(std::string_view name, Field& field, const Codec& codec,
                 Presence presence = Presence::kOptional) {
    const toml::node* const node = find_node(name);
    if (node == nullptr) {
      if (presence == Presence::kRequired) record_error(table_, name, "the key is required");
    } else if (auto value = codec.decode(*node)) {
      field = static_cast<Field>(std::move(*value));
    } else {
      record_error(*node, name, value.error().message);
    }
  }

  template <class Section>
  void visit_table(std::string_view name, Section& section) {
    const toml::node* const node = find_node(name);
    if (node != nullptr && result_) result_ = load_section(*node, get_key_path(name), section, known_names_);
  }

  template <class Section>
  void visit_table(std::string_view name, std::optional<Section>& section) {
    const toml::node* const node = find_node(name);
    if (node != nullptr && result_)
      result_ = load_section(*node, get_key_path(name), section.emplace(), known_names_);
  }

  template <class Section>
  void visit_tables(std::string_view name, std::vector<Section>& sections) {
    const toml::node* const node = find_node(name);
    if (node == nullptr) return;
    if (!node->is_array()) {
      record_error(*node, name, fmt::format("expected [[{}]] tables, with double brackets", name));
      return;
    }
    for (const toml::node& element : *node->as_array()) {
      const std::string path = fmt::format("{}[{}]", get_key_path(name), sections.size());
      if (result_) result_ = load_section(element, path, sections.emplace_back(), known_names_);
    }
  }

  static Error locate_error(const toml::source_region& source, std::string_view key_path,
                            std::string_view message) {
    return Error{fmt::format("{}:{}: {}: {}", *source.path, source.begin.line, key_path, message)};
  }

 private:
  TableLoader(const toml::table& table, std::string path, std::span<const std::string> root_names)
      : table_(table), path_(std::move(path)), root_names_(root_names) {}

  const toml::node* find_node(std::string_view name) {
    known_names_.emplace_back(name);
    return table_.get(name);
  }

  std::string get_key_path(std::string_view name) const {
    return path_.empty() ? std::string(name) : fmt::format("{}.{}", path_, name);
  }

  void record_error(const toml::node& node, std::string_view name, std::string_view message) {
    if (result_) result_ = tl::unexpected(locate_error(node.source(), get_key_path(name), message));
  }

  Result<> check_unknown_keys() const {
    for (const auto& [key, node] : table_) {
      if (std::ranges::count(known_names_, key.str()) > 0) continue;
      if (const std::string path = get_key_path(key.str()); std::ranges::count(kRetiredKeys, path) > 0) {
        spdlog::warn("{}",
                     locate_error(key.source(), path, "this key no longer has an effect; delete it").message);
        continue;
      }
      const std::string message = std::ranges::count(root_names_, key.str()) > 0
                                      ? "this key belongs at the top of the file, before the first table"
                                      : "unknown key" + format_suggestion(key.str(), known_names_);
      return tl::unexpected(locate_error(key.source(), get_key_path(make_printable(key.str())), message));
    }
    return {};
  }

  const toml::table& table_;
  std::string path_;
  std::span<const std::string> root_names_;
  std::vector<std::string> known_names_;
  Result<> result_;
};

Result<std::string> read_text(const std::filesystem::path& path) {
  std::string text(kMaxFileBytes + 1, '\0');
  std::ifstream file(path, std::ios::binary);
  file.read(text.data(), static_cast<std::streamsize>(text.size()));
  if (!file.is_open() || file.bad())
    return make_error("cannot read {}: {}", path.string(), std::generic_category().message(errno));
  text.resize(file.gcount());
  if (text.size() > kMaxFileBytes)
    return make_error("{} is larger than {}", path.string(), format_byte_count(kMaxFileBytes));
  if (text.find('\0') != std::string::npos) {
    return make_error("{} contains NUL bytes, so it is UTF-16 or binary; save it as UTF-8", path.string());
  }
  return text;
}

Result<toml::table> parse_toml(const std::string& text, const std::filesystem::path& path) {
  try {
    return toml::parse(text, path.string());
  } catch (const toml::parse_error& error) {
    return make_error("{}:{}:{}: {}", path.string(), error.source().begin.line, error.source().begin.column,
                      error.description());
  }
}

// The [tls] table alone decides whether etcd is called over TLS, so a URL must not say otherwise.
std::optional<KeyError> find_scheme_mismatch(const toml::table& root, const Config& config) {
  for (const toml::node& endpoint : *root.at_path("etcd.endpoints").as_array()) {
    const std::string text = endpoint.value_or("");
    if (get_url_scheme(text) != (config.tls ? kHttpScheme : kHttpsScheme)) continue;
    return KeyError{"etcd.endpoints",
                    fmt::format(R"("{}" {})", text,
                                config.tls ? "must start with https://, because the file has a [tls] table"
                                           : "needs a [tls] table")};
  }
  return std::nullopt;
}

}  // namespace

Result<Config> load_config(const std::filesystem::path& path) { return load_config_as(path, path); }

Result<Config> load_config_as(const std::filesystem::path& source_path, const std::filesystem::path& path) {
  const Result<toml::table> root =
      read_text(source_path).and_then([&](const std::string& text) { return parse_toml(text, path); });
  if (!root) return tl::unexpected(root.error());

  Config config;
  if (const Result<> result = TableLoader::load_section(*root, "", config); !result)
    return tl::unexpected(result.error());
  if (config.preferred_site.empty() && !config.nodes.empty())
    config.preferred_site = config.nodes.front().site;

  std::optional<KeyError> error = find_inconsistency(config);
  if (!error) error = find_scheme_mismatch(*root, config);
  if (!error) return config;
  const toml::node* const node = root->at_path(error->key_path).node();
  if (node == nullptr)
    return make_error("{}: {} (not set): {}", path.string(), error->key_path, error->message);
  return tl::unexpected(TableLoader::locate_error(node->source(), error->key_path, error->message));
}

}  // namespace sitelog::config
