#include "node/storage/boot_page_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <fstream>
#include <system_error>

#include "base/encoding.h"
#include "base/mapped_memory.h"
#include "config/runtime_directory.h"
#include "env/file_system.h"
#include "node/storage/directory_lock.h"

namespace sitelog::node {
namespace {

using consensus::BootPageContent;

constexpr std::uint64_t kFormatVersion = 2;

struct SlotFields {
  std::uint64_t token;
  std::uint64_t directory_id;
  std::uint64_t promised_epoch;
  std::uint64_t epoch;
  std::uint64_t lsn;
  std::uint64_t view_sequence;
  std::uint64_t is_token_listed;
  std::uint64_t is_position_inherited;
};

struct Slot {
  SlotFields fields;
  std::uint64_t checksum;  // Seeded with the boot id and kFormatVersion.
};

// An update fills the inactive slot and then switches `active_index`, so a kill leaves the old or the new
// page.
struct PageLayout {
  std::array<Slot, 2> slots;
  std::uint64_t active_index;
};

auto make_system_error(std::string_view call, const std::filesystem::path& path) {
  return make_error("{} of {} failed: {}", call, path.string(), std::generic_category().message(errno));
}

// A page on a disk would be rolled back with that disk, and one that others can write proves nothing.
Result<> prepare_directory(const std::filesystem::path& directory) {
  SITELOG_RETURN_IF_ERROR(env::get_posix_file_system().create_directory(directory));
  struct statfs file_system {};
  struct stat attributes {};
  if (statfs(directory.c_str(), &file_system) != 0) return make_system_error("statfs", directory);
  if (stat(directory.c_str(), &attributes) != 0) return make_system_error("stat", directory);
  if (file_system.f_type != TMPFS_MAGIC && file_system.f_type != RAMFS_MAGIC)
    return make_error("{} is not in tmpfs", directory.string());
  if (attributes.st_uid != geteuid() || (attributes.st_mode & (S_IWGRP | S_IWOTH)) != 0)
    return make_error("{} must belong to uid={}, and be writable by no other user", directory.string(),
                      geteuid());
  if (access(directory.c_str(), W_OK) != 0) return make_system_error("access", directory);
  return {};
}

Result<std::uint64_t> compute_checksum_seed() {
  constexpr const char* kBootIdPath = "/proc/sys/kernel/random/boot_id";
  std::string boot_id;
  if (!(std::ifstream(kBootIdPath) >> boot_id)) return make_error("cannot read {}", kBootIdPath);
  return compute_checksum(boot_id, kFormatVersion);
}

// The allocation keeps a full tmpfs from raising SIGBUS at the first update.
Result<MappedMemory> map_page_file(const std::filesystem::path& path) {
  const int descriptor = open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600);
  if (descriptor < 0) return make_system_error("open", path);
  errno = posix_fallocate(descriptor, 0, sizeof(PageLayout));
  void* const address =
      errno == 0 ? mmap(nullptr, sizeof(PageLayout), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0)
                 : MAP_FAILED;
  Result<MappedMemory> memory = make_system_error("mapping", path);
  if (address != MAP_FAILED) memory = MappedMemory(static_cast<char*>(address), {sizeof(PageLayout)});
  close(descriptor);
  return memory;
}

class BootPageFile final : public consensus::BootPageStorage {
 public:
  BootPageFile(std::unique_ptr<DirectoryLock> lock, MappedMemory memory, std::uint64_t checksum_seed)
      : lock_(std::move(lock)), memory_(std::move(memory)), checksum_seed_(checksum_seed) {}

  std::optional<BootPageContent> read_page() const override {
    const auto& [fields, checksum] = get_layout().slots[get_layout().active_index % 2];
    if (checksum != compute_checksum(view_bytes(fields), checksum_seed_)) return std::nullopt;
    return BootPageContent{.token = fields.token,
                           .directory_id = fields.directory_id,
                           .promised_epoch = fields.promised_epoch,
                           .position = {Epoch{fields.epoch}, Lsn{fields.lsn}},
                           .view_sequence = fields.view_sequence,
                           .is_token_listed = fields.is_token_listed != 0,
                           .is_position_inherited = fields.is_position_inherited != 0};
  }

  void write_page(const BootPageContent& content) override {
    const SlotFields fields{content.token,
                            content.directory_id,
                            content.promised_epoch,
                            get_number(content.position.epoch),
                            content.position.lsn.get_offset(),
                            content.view_sequence,
                            content.is_token_listed ? 1U : 0U,
                            content.is_position_inherited ? 1U : 0U};
    PageLayout& layout = get_layout();
    const std::uint64_t index = (layout.active_index + 1) % 2;
    layout.slots[index] = {fields, compute_checksum(view_bytes(fields), checksum_seed_)};
    std::atomic_ref(layout.active_index).store(index, std::memory_order_release);
  }

 private:
  PageLayout& get_layout() const { return *reinterpret_cast<PageLayout*>(memory_.get()); }

  std::unique_ptr<DirectoryLock> lock_;
  MappedMemory memory_;
  std::uint64_t checksum_seed_;
};

Result<std::unique_ptr<consensus::BootPageStorage>> open_page_file(const std::filesystem::path& directory) {
  SITELOG_RETURN_IF_ERROR(prepare_directory(directory));
  auto lock = std::make_unique<DirectoryLock>(directory);
  const Result<std::uint64_t> checksum_seed = compute_checksum_seed();
  SITELOG_RETURN_IF_ERROR(checksum_seed);
  Result<MappedMemory> memory = map_page_file(directory / config::kBootPageFileName);
  SITELOG_RETURN_IF_ERROR(memory);
  return std::make_unique<BootPageFile>(std::move(lock), std::move(*memory), *checksum_seed);
}

}  // namespace

std::unique_ptr<consensus::BootPageStorage> open_boot_page(const std::filesystem::path& runtime_directory) {
  auto page = open_page_file(runtime_directory);
  if (page) return std::move(*page);
  spdlog::warn(
      "runtime_directory is unusable, so every restart of this node counts as a reboot of its host: {}",
      page.error().message);
  return std::make_unique<consensus::MemoryBootPageStorage>();
}

}  // namespace sitelog::node
