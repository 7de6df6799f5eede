#include "unit/golden/samples.h"

#include <fstream>
#include <set>
#include <sstream>

#include "support/temporary_directory.h"

namespace sitelog::golden {

std::string read_file(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  SITELOG_CHECK(file, "cannot open {}", path.native());
  return {std::istreambuf_iterator<char>(file), {}};
}

void write_file(const std::filesystem::path& path, std::string_view bytes) {
  std::filesystem::create_directories(path.parent_path());
  SITELOG_CHECK(std::ofstream(path, std::ios::binary) << bytes, "cannot write {}", path.native());
}

// Each file is its relative path, its size, a colon and its content.
std::string Samples::pack_files(const DirectoryVisitor& write) {
  const test_support::TemporaryDirectory directory;
  write(directory.get_path());
  std::set<std::filesystem::path> paths;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory.get_path())) {
    if (entry.is_regular_file()) paths.insert(entry.path());
  }
  std::string bytes;
  for (const std::filesystem::path& path : paths) {
    const std::string content = read_file(path);
    bytes += fmt::format("{} {}:{}\n", path.lexically_relative(directory.get_path()).native(), content.size(),
                         content);
  }
  return bytes;
}

void Samples::unpack_files(std::string_view bytes, const DirectoryVisitor& read) {
  const test_support::TemporaryDirectory directory;
  std::istringstream stream{std::string(bytes)};
  std::string name;
  for (std::streamsize byte_count = 0; stream >> name >> byte_count;) {
    std::string content(byte_count, '\0');
    stream.ignore().read(content.data(), byte_count);
    write_file(directory.get_path() / name, content);
  }
  read(directory.get_path());
}

Sample& Samples::add_sample(const std::string& name, Sample sample) {
  const auto [entry, is_new] = samples_.emplace(name, std::move(sample));
  SITELOG_CHECK(is_new, "two samples have the name {}", name);
  return entry->second;
}

std::optional<std::string> Samples::add_enumerator(std::size_t number, std::string_view signature) {
  const std::string_view value = signature.substr(signature.rfind("= "));
  if (value.starts_with("= (")) return std::nullopt;
  const std::string_view name = value.substr(2, value.size() - 3);
  add_constant(fmt::format("enum/{}", name), std::to_string(number));
  return std::string(name.substr(name.rfind(':') + 1));
}

}  // namespace sitelog::golden
