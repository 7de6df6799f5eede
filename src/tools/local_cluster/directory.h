// The files of a local cluster.
#pragma once

#include <filesystem>
#include <string>

namespace sitelog::local_cluster {

class Directory {
 public:
  explicit Directory(const std::filesystem::path& root)
      : root_(std::filesystem::weakly_canonical(std::filesystem::absolute(root))) {}

  const std::filesystem::path& get_root() const { return root_; }
  std::filesystem::path get_config_path() const { return root_ / "cluster.toml"; }
  std::filesystem::path get_data_directory(const std::string& name) const { return root_ / name; }
  std::filesystem::path get_archive_directory(const std::string& site) const {
    return root_ / "archive" / site;
  }
  std::filesystem::path get_tls_directory() const { return root_ / "tls"; }
  std::filesystem::path get_log_directory() const { return root_ / "logs"; }
  std::filesystem::path get_log_path(const std::string& name) const {
    return get_log_directory() / (name + ".log");
  }

  // The launcher's own state.
  std::filesystem::path get_run_directory() const { return root_ / "run"; }
  std::filesystem::path get_topology_path() const { return get_run_directory() / "topology.json"; }
  std::filesystem::path get_links_path() const { return get_run_directory() / "links.json"; }
  std::filesystem::path get_pid_path(const std::string& name) const {
    return get_run_directory() / (name + ".pid");
  }
  // These files exist while the process has that fault.
  std::filesystem::path get_isolation_path(const std::string& name) const {
    return get_run_directory() / (name + ".isolated");
  }
  std::filesystem::path get_power_off_path(const std::string& name) const {
    return get_run_directory() / (name + ".powered-off");
  }

 private:
  std::filesystem::path root_;
};

}  // namespace sitelog::local_cluster
