// Writes a Config as TOML.
#include <algorithm>

#include "config/keys.h"

namespace sitelog::config {
namespace {

// Visits the keys of one section and lists each as a block of TOML text.
class TableFormatter {
 public:
  // Omits each block that a default-constructed section also has.
  template <class Section>
  static std::string format_section(Section section) {
    Section defaults;
    TableFormatter formatter;
    TableFormatter default_formatter;
    visit_keys(formatter, section);
    visit_keys(default_formatter, defaults);
    std::string text;
    for (const std::string& block : formatter.blocks_) {
      if (std::ranges::count(default_formatter.blocks_, block) == 0) text += block;
    }
    return text;
  }

  template <class Field, class Codec>
  void visit_key(std::string_view name, const Field& field, const Codec& codec,
                 Presence /*presence*/ = Presence::kOptional) {
    blocks_.push_back(fmt::format("{} = {}\n", name, codec.encode(field)));
  }

  template <class Section>
  void visit_table(std::string_view name, const Section& section) {
    blocks_.push_back(fmt::format("\n[{}]\n{}", name, format_section(section)));
  }

  template <class Section>
  void visit_table(std::string_view name, const std::optional<Section>& section) {
    if (section) visit_table(name, *section);
  }

  template <class Section>
  void visit_tables(std::string_view name, const std::vector<Section>& sections) {
    for (const Section& section : sections)
      blocks_.push_back(fmt::format("\n[[{}]]\n{}", name, format_section(section)));
  }

 private:
  std::vector<std::string> blocks_;
};

}  // namespace

std::string format_config(const Config& config) { return TableFormatter::format_section(config); }

}  // namespace sitelog::config
