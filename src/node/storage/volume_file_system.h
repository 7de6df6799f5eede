#pragma once

#include "env/file_system.h"

namespace sitelog::node {

// The operating system's files, for a data directory whose `log/` or `store/` may be a volume: a mount point
// or a symbolic link. A volume cannot be renamed, and what replaces it must be on its disk.
//
// So `X/log`, for a directory X that holds a copy or data moved aside, is a symbolic link to a subdirectory
// of the volume, and a rename from or to the volume moves its files. The same holds for the store. Without a
// volume, every call is passed on unchanged.
class VolumeFileSystem final : public env::FileSystem {
 public:
  explicit VolumeFileSystem(std::filesystem::path data_directory);  // Changes nothing. Throws on failure.

  // Completes a rename to a volume that a crash interrupted, removes abandoned copies, and links
  // `checkpoints/` to a store volume. Call it first. Throws on failure.
  void prepare_volumes();
  bool is_volume(const std::filesystem::path& path) const;

  Result<> create_directory(const std::filesystem::path& directory) override;
  // A rename from a volume is not atomic. Repeating it completes it, and then does nothing.
  Result<> rename_directory(const std::filesystem::path& old_path,
                            const std::filesystem::path& new_path) override;
  Result<> remove_directory(const std::filesystem::path& directory) override;

  Result<std::shared_ptr<env::File>> open_file(const std::filesystem::path& path, env::OpenMode mode,
                                               env::Caching caching) override {
    return base_.open_file(path, mode, caching);
  }
  Result<bool> has_file(const std::filesystem::path& path) override { return base_.has_file(path); }
  Result<> rename_file(const std::filesystem::path& old_path,
                       const std::filesystem::path& new_path) override {
    return base_.rename_file(old_path, new_path);
  }
  Result<> remove_file(const std::filesystem::path& path) override { return base_.remove_file(path); }
  Result<> link_file(const std::filesystem::path& old_path, const std::filesystem::path& new_path) override {
    return base_.link_file(old_path, new_path);
  }
  Result<env::FileStatus> get_file_status(const std::filesystem::path& path) override {
    return base_.get_file_status(path);
  }
  Result<std::vector<std::string>> list_directory(const std::filesystem::path& directory) override {
    return base_.list_directory(directory);
  }
  Result<> sync_directory(const std::filesystem::path& directory) override {
    return base_.sync_directory(directory);
  }
  Result<> sync_directory_or_abort(const std::filesystem::path& directory) override {
    return base_.sync_directory_or_abort(directory);
  }

 private:
  env::FileSystem& base_ = env::get_posix_file_system();
  const std::filesystem::path data_directory_;
  std::vector<std::filesystem::path> volumes_;
};

}  // namespace sitelog::node
