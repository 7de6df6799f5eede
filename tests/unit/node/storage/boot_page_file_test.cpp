#include "node/storage/boot_page_file.h"

#include <gmock/gmock.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "config/runtime_directory.h"

namespace sitelog::node {
namespace {

using consensus::BootPageContent;

BootPageContent make_content(std::uint64_t number) {
  return {number,     number + 1,      number + 2,     {Epoch{number + 3}, Lsn{number + 4}},
          number + 5, number % 2 == 0, number % 3 == 0};
}

class BootPageFileTest : public testing::Test {
 protected:
  ~BootPageFileTest() override { std::filesystem::remove_all(directory_); }

  const std::filesystem::path directory_ = fmt::format("/dev/shm/sitelog-unit-test-{}", getpid());
};

TEST_F(BootPageFileTest, KeepsTheLastPageUntilTheFileIsRemoved) {
  EXPECT_EQ(open_boot_page(directory_)->read_page(), std::nullopt);
  for (const std::uint64_t number : {10, 21, 30}) {
    open_boot_page(directory_)->write_page(make_content(number));
    EXPECT_EQ(open_boot_page(directory_)->read_page(), make_content(number));
  }
  remove(directory_ / config::kBootPageFileName);
  EXPECT_EQ(open_boot_page(directory_)->read_page(), std::nullopt);
}

TEST_F(BootPageFileTest, ExcludesASecondUser) {
  const auto page = open_boot_page(directory_);
  EXPECT_THAT([&] { open_boot_page(directory_); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("another process is using")));
}

TEST_F(BootPageFileTest, DamagedPageCountsAsAbsentAndNotAsTheOlderOne) {
  open_boot_page(directory_)->write_page(make_content(10));
  open_boot_page(directory_)->write_page(make_content(20));
  std::fstream(directory_ / config::kBootPageFileName, std::ios::in | std::ios::out) << 'x';
  EXPECT_EQ(open_boot_page(directory_)->read_page(), std::nullopt);
}

TEST_F(BootPageFileTest, DirectoryThatOthersCanWriteKeepsNoPage) {
  create_directory(directory_);
  permissions(directory_, std::filesystem::perms::all);
  open_boot_page(directory_)->write_page(make_content(10));
  EXPECT_EQ(open_boot_page(directory_)->read_page(), std::nullopt);
}

TEST_F(BootPageFileTest, KillDuringUpdatesLeavesAWholePage) {
  open_boot_page(directory_)->write_page(make_content(0));
  for (int attempt = 0; attempt < 50; ++attempt) {
    const auto page = open_boot_page(directory_);
    const BootPageContent old_content = page->read_page().value();
    const pid_t pid = fork();
    ASSERT_GE(pid, 0);
    if (pid == 0) {
      for (std::uint64_t number = old_content.token + 1;; ++number) page->write_page(make_content(number));
    }
    while (page->read_page() == old_content) std::this_thread::yield();
    kill(pid, SIGKILL);
    waitpid(pid, nullptr, 0);
    const std::optional<BootPageContent> content = page->read_page();
    ASSERT_TRUE(content);
    EXPECT_EQ(content, make_content(content->token));
  }
}

TEST(RuntimeDirectoryTest, DefaultDependsOnTheNameAndTheDataDirectoryButNotOnItsSpelling) {
  const auto get_directory = [](const std::string& name, const std::filesystem::path& data_directory) {
    return config::get_runtime_directory({{.name = name}, data_directory});
  };
  EXPECT_EQ(get_directory("main1", "/srv/data"), get_directory("main1", "/srv/./other/../data/"));
  EXPECT_NE(get_directory("main1", "/srv/data"), get_directory("main2", "/srv/data"));
  EXPECT_NE(get_directory("main1", "/srv/data"), get_directory("main1", "/srv/other/data"));
}

}  // namespace
}  // namespace sitelog::node
