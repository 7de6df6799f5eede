#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace sitelog::admin {

// One host's directory: files under `root/`, and the script `install`, which copies them to their paths and
// then runs commands. The functions throw on failure.
class HostPackage {
 public:
  explicit HostPackage(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // `path` is absolute. Only `owner` can read the file, unless that is root. A repeated path is ignored.
  void add_text(const std::filesystem::path& path, const std::string& text,
                const std::string& owner = "root");
  void add_file(const std::filesystem::path& path, const std::filesystem::path& source_path,
                const std::string& owner);
  void add_directory(const std::filesystem::path& path, const std::string& owner);
  // Before the files are copied.
  void add_preparation(const std::string& command) { preparations_.push_back(command); }
  // After the files are copied. A repeated command is ignored.
  void add_command(const std::string& command);
  // Last, unless the script gets --no-start.
  void add_start_command(const std::string& command) { start_commands_.push_back(command); }
  void write_script() const;

 private:
  // Returns where the file is staged, or an empty path if it already is.
  std::filesystem::path stage_file(const std::filesystem::path& path, const std::string& owner);

  std::filesystem::path directory_;
  std::vector<std::string> preparations_;
  std::vector<std::string> installations_;
  std::vector<std::string> commands_;
  std::vector<std::string> start_commands_;
};

}  // namespace sitelog::admin
