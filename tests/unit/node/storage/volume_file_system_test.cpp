#include "node/storage/volume_file_system.h"

#include <gmock/gmock.h>

#include <fstream>

#include "support/temporary_directory.h"

namespace sitelog::node {
namespace {

namespace fs = std::filesystem;
using testing::UnorderedElementsAre;

class VolumeFileSystemTest : public testing::Test {
 protected:
  VolumeFileSystemTest() {
    fs::create_directories(volume_ / "lost+found");
    fs::create_directories(data_ / "replaced");
    fs::create_directory_symlink(volume_, data_ / "log");
    for (const char* name : {"old-1", "old-2"}) std::ofstream(volume_ / name) << name;
    restart_process();
  }

  void restart_process() { file_system_.emplace(data_).prepare_volumes(); }

  void write_copy() const {
    for (const char* name : {"new-1", "new-2"}) std::ofstream(data_ / "rebuild/log" / name) << name;
  }

  // The steps of install_rebuilt_data.
  void install_copy() {
    if (fs::exists(data_ / "rebuild/log")) {
      get_or_throw(file_system_->rename_directory(data_ / "log", data_ / "replaced/log"));
      get_or_throw(file_system_->rename_directory(data_ / "rebuild/log", data_ / "log"));
    }
    get_or_throw(file_system_->remove_directory(data_ / "rebuild"));
    EXPECT_THAT(list_names(data_ / "replaced/log"), UnorderedElementsAre("old-1", "old-2"));
    get_or_throw(file_system_->remove_directory(data_ / "replaced"));
    EXPECT_THAT(list_names(volume_), UnorderedElementsAre("lost+found", "new-1", "new-2"));
  }

  std::vector<std::string> list_names(const fs::path& directory) {
    return get_or_throw(file_system_->list_directory(directory));
  }

  test_support::TemporaryDirectory directory_;
  const fs::path data_ = directory_.get_path() / "data";
  const fs::path volume_ = directory_.get_path() / "volume";
  std::optional<VolumeFileSystem> file_system_;
};

TEST_F(VolumeFileSystemTest, ResumesAfterACrashWhileTheOldFilesAreMoved) {
  get_or_throw(file_system_->create_directory(data_ / "rebuild/log"));
  EXPECT_EQ(fs::canonical(data_ / "rebuild/log").parent_path(), fs::canonical(volume_));
  write_copy();
  fs::create_directory(volume_ / "replaced");
  fs::rename(volume_ / "old-1", volume_ / "replaced/old-1");
  restart_process();
  install_copy();
}

TEST_F(VolumeFileSystemTest, ResumesAfterACrashWhileTheNewFilesAreMoved) {
  get_or_throw(file_system_->create_directory(data_ / "rebuild/log"));
  write_copy();
  get_or_throw(file_system_->rename_directory(data_ / "log", data_ / "replaced/log"));
  fs::rename(fs::canonical(data_ / "rebuild/log"), volume_ / "installing");
  fs::rename(volume_ / "installing/new-1", volume_ / "new-1");
  restart_process();
  install_copy();
}

TEST_F(VolumeFileSystemTest, InstallsACopyThatIsNotOnTheVolume) {
  fs::create_directories(data_ / "rebuild/log");
  write_copy();
  install_copy();
}

TEST_F(VolumeFileSystemTest, MovesReplacedFilesAsideOnTheirVolume) {
  get_or_throw(file_system_->rename_directory(data_ / "log", data_ / "replaced/log"));
  get_or_throw(file_system_->create_directory(data_ / "aside-1"));
  get_or_throw(file_system_->rename_directory(data_ / "replaced", data_ / "aside-1/replaced"));
  EXPECT_THAT(list_names(volume_ / "aside-1/replaced"), UnorderedElementsAre("old-1", "old-2"));
}

TEST_F(VolumeFileSystemTest, RemovesACopyWhoseLinkIsGone) {
  get_or_throw(file_system_->create_directory(data_ / "rebuild/log"));
  fs::remove_all(data_ / "rebuild");
  restart_process();
  EXPECT_THAT(list_names(volume_), UnorderedElementsAre("lost+found", "old-1", "old-2"));
}

}  // namespace
}  // namespace sitelog::node
