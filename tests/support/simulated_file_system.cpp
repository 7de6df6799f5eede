#include "support/simulated_file_system.h"

#include <algorithm>
#include <array>
#include <map>
#include <mutex>
#include <random>
#include <set>

#include "base/check.h"

namespace sitelog::test_support {
namespace {

using std::filesystem::path;

// A file's bytes. Those from data.size() to size are zeros that take no memory.
struct Content {
  std::string data;
  std::uint64_t size = 0;

  void write(std::uint64_t offset, std::string_view bytes) {
    if (data.size() < offset + bytes.size()) data.resize(offset + bytes.size());
    std::ranges::copy(bytes, data.data() + offset);
    size = std::max<std::uint64_t>(size, data.size());
  }
  void resize(std::uint64_t byte_count) {
    size = byte_count;
    if (data.size() > size) data.resize(size);
  }
};

struct Change {
  enum class Kind : std::uint8_t { kWrite, kAllocate, kTruncate } kind;
  std::uint64_t offset;  // For kAllocate and kTruncate, the size.
  std::string bytes;

  void apply_to(Content& content) const {
    if (kind == Kind::kWrite) {
      content.write(offset, bytes);
    } else {
      content.resize(kind == Kind::kAllocate ? std::max(content.size, offset) : offset);
    }
  }
};

// Decides which unsynced changes survive one fault. The rate differs between faults, so that "none", "all"
// and "nearly all" are each common.
class SurvivalOracle {
 public:
  explicit SurvivalOracle(std::mt19937_64& random) : random_(random) {
    constexpr std::array<unsigned, 5> kPercentages = {0, 10, 50, 90, 100};
    percentage_ = kPercentages.at(random_() % kPercentages.size());
  }
  bool draw_survival() { return random_() % 100 < percentage_; }

 private:
  std::mt19937_64& random_;
  unsigned percentage_;
};

struct Inode {
  Content visible;
  Content durable;
  std::vector<Change> unsynced_changes;
  std::set<std::uint64_t> unreadable_offsets;  // Of blocks.
  std::uint64_t misread_offset = 0;
  unsigned misread_count = 0;

  void add_change(Change change) {
    std::erase_if(unreadable_offsets, [&](std::uint64_t offset) {
      return change.offset <= offset && offset + env::kBlockBytes <= change.offset + change.bytes.size();
    });
    change.apply_to(visible);
    unsynced_changes.push_back(std::move(change));
  }

  void drop_random_changes(std::mt19937_64& random) {
    if (unsynced_changes.empty()) return;
    SurvivalOracle oracle(random);
    for (const Change& change : unsynced_changes) {
      if (change.kind != Change::Kind::kWrite && oracle.draw_survival()) change.apply_to(durable);
      for (std::size_t index = 0; index < change.bytes.size();) {
        const std::uint64_t offset = change.offset + index;
        const auto sector =
            std::string_view(change.bytes).substr(index, env::kSectorBytes - offset % env::kSectorBytes);
        if (oracle.draw_survival()) durable.write(offset, sector);
        index += sector.size();
      }
    }
    unsynced_changes.clear();
    visible = durable;
  }
};

using Namespace = std::map<std::string, std::shared_ptr<Inode>, std::less<>>;

// A creation has no old_path and a removal no new_path.
struct DirectoryChange {
  std::string directory;
  std::string old_path;
  std::string new_path;
  std::shared_ptr<Inode> inode;

  void apply_to(Namespace& names) const {
    if (const auto entry = names.find(old_path); entry != names.end() && entry->second == inode)
      names.erase(entry);
    if (!new_path.empty()) names[new_path] = inode;
  }
};

std::string normalize_directory(const path& directory) { return (directory / "").native(); }

std::string get_directory(const path& file_path) { return normalize_directory(file_path.parent_path()); }

tl::unexpected<Error> make_missing_error(const path& file_path) {
  return make_error(ErrorCode::kNotFound, "cannot access {}: No such file or directory", file_path.native());
}

tl::unexpected<Error> make_full_error() { return make_error(ErrorCode::kNoSpace, "No space left on device"); }

struct DiskState {
  std::mt19937_64 random;
  std::set<std::string> directories{""};
  Namespace visible_names;
  Namespace durable_names;
  std::vector<DirectoryChange> unsynced_changes;

  std::uint64_t operation_count = 0;
  std::uint64_t read_byte_count = 0;
  std::uint64_t written_byte_count = 0;
  std::optional<std::uint64_t> crash_operation_index;
  bool crash_loses_power = false;
  bool fails_next_sync = false;
  bool is_full = false;
  bool should_links_fail = false;
  std::function<void()> write_callback;

  void add_change(DirectoryChange change) {
    change.apply_to(visible_names);
    unsynced_changes.push_back(std::move(change));
  }

  void lose_power() {
    crash_operation_index.reset();
    SurvivalOracle oracle(random);
    for (const DirectoryChange& change : unsynced_changes) {
      if (oracle.draw_survival()) change.apply_to(durable_names);
    }
    unsynced_changes.clear();
    visible_names = durable_names;
    for (const auto& [name, inode] : visible_names) inode->drop_random_changes(random);
  }

  void begin_operation() {
    if (crash_operation_index != operation_count++) return;
    crash_operation_index.reset();
    if (!crash_loses_power) throw SimulatedCrash("simulated process crash");
    lose_power();
    throw SimulatedPowerLoss();
  }

  // An empty `new_prefix` removes the directory.
  void move_directory(const std::string& old_prefix, const std::string& new_prefix) {
    begin_operation();
    const auto move_name = [&](std::string& name) {  // Returns whether the name still exists.
      if (!name.starts_with(old_prefix)) return true;
      name.replace(0, old_prefix.size(), new_prefix);
      return !new_prefix.empty();
    };
    for (std::string name : std::exchange(directories, {})) {
      if (move_name(name)) directories.insert(name);
    }
    for (Namespace* names : {&visible_names, &durable_names}) {
      for (const auto& [old_name, inode] : std::exchange(*names, {})) {
        if (std::string name = old_name; move_name(name)) (*names)[name] = inode;
      }
    }
    for (DirectoryChange& change : std::exchange(unsynced_changes, {})) {
      if (move_name(change.directory) && move_name(change.old_path) && move_name(change.new_path))
        unsynced_changes.push_back(change);
    }
  }

  // Gives this copy of another state its own inodes.
  void clone_inodes() {
    std::map<std::shared_ptr<Inode>, std::shared_ptr<Inode>> clones;
    const auto replace_inode = [&](std::shared_ptr<Inode>& inode) {
      std::shared_ptr<Inode>& clone = clones[inode];
      if (!clone) clone = std::make_shared<Inode>(*inode);
      inode = clone;
    };
    for (auto& [name, inode] : visible_names) replace_inode(inode);
    for (auto& [name, inode] : durable_names) replace_inode(inode);
    for (DirectoryChange& change : unsynced_changes) replace_inode(change.inode);
  }
};

}  // namespace

struct SimulatedFileSystem::Disk : DiskState {
  std::mutex mutex;
};

class SimulatedFileSystem::SimulatedFile final : public env::File {
 public:
  SimulatedFile(std::shared_ptr<Disk> disk, std::shared_ptr<Inode> inode, env::OpenMode mode,
                env::Caching caching)
      : disk_(std::move(disk)), inode_(std::move(inode)), mode_(mode), caching_(caching) {}

  Result<SharedBytes> read(std::uint64_t offset, std::size_t byte_count) override {
    const std::lock_guard lock(disk_->mutex);
    for (const std::uint64_t block_offset : inode_->unreadable_offsets) {
      if (offset < block_offset + env::kBlockBytes && block_offset < offset + byte_count)
        return make_error(ErrorCode::kIo, "Input/output error");
    }
    const Content& content = inode_->visible;
    std::string bytes(std::min(byte_count, content.size - std::min(offset, content.size)), '\0');
    if (offset < content.data.size()) content.data.copy(bytes.data(), bytes.size(), offset);
    disk_->read_byte_count += bytes.size();
    if (inode_->misread_count > 0 && inode_->misread_offset - offset < bytes.size()) {
      --inode_->misread_count;
      bytes[inode_->misread_offset - offset] ^= 1;
    }
    return SharedBytes(std::move(bytes));
  }

  std::size_t get_address_alignment() const override {
    return caching_ == env::Caching::kDirect ? env::kBlockBytes : 1;
  }

  Result<> write_parts(std::uint64_t offset, std::span<const std::string_view> parts) override {
    std::string bytes;
    for (const std::string_view part : parts) {
      const std::uint64_t address = reinterpret_cast<std::uintptr_t>(part.data());
      SITELOG_CHECK((offset | part.size() | address) % get_address_alignment() == 0,
                    "unaligned direct write: offset={} size={}", offset, part.size());
      bytes += part;
    }
    if (disk_->write_callback) std::exchange(disk_->write_callback, nullptr)();
    const auto lock = begin_modification();
    const std::uint64_t size = inode_->visible.size;
    const bool is_cut = disk_->is_full && offset + bytes.size() > size;
    if (is_cut) bytes.resize(size > offset ? (size - offset) / env::kBlockBytes * env::kBlockBytes : 0);
    disk_->written_byte_count += bytes.size();
    if (!bytes.empty()) inode_->add_change({Change::Kind::kWrite, offset, std::move(bytes)});
    if (is_cut) return make_full_error();
    return {};
  }

  Result<> allocate(std::uint64_t byte_count) override {
    const auto lock = begin_modification();
    if (disk_->is_full && byte_count > inode_->visible.size) return make_full_error();
    inode_->add_change({Change::Kind::kAllocate, byte_count});
    return {};
  }

  Result<> truncate(std::uint64_t byte_count) override {
    const auto lock = begin_modification();
    inode_->add_change({Change::Kind::kTruncate, byte_count});
    return {};
  }

  Result<std::uint64_t> get_size() override {
    const std::lock_guard lock(disk_->mutex);
    return inode_->visible.size;
  }

  Result<std::uint64_t> get_written_size() override {
    const std::lock_guard lock(disk_->mutex);
    return inode_->visible.data.size();
  }

  void sync_or_abort() override {
    if (const Result<> result = try_sync(); !result) throw SimulatedCrash(result.error().message);
  }

  Result<> try_sync() override {
    const std::lock_guard lock(disk_->mutex);
    disk_->begin_operation();
    if (std::exchange(disk_->fails_next_sync, false)) {
      inode_->drop_random_changes(disk_->random);
      return make_error("simulated sync failure");
    }
    for (const Change& change : inode_->unsynced_changes) change.apply_to(inode_->durable);
    inode_->unsynced_changes.clear();
    return {};
  }

 private:
  std::unique_lock<std::mutex> begin_modification() {
    SITELOG_CHECK(mode_ != env::OpenMode::kRead, "the file is open for reading only");
    std::unique_lock lock(disk_->mutex);
    disk_->begin_operation();
    return lock;
  }

  const std::shared_ptr<Disk> disk_;
  const std::shared_ptr<Inode> inode_;
  const env::OpenMode mode_;
  const env::Caching caching_;
};

SimulatedFileSystem::SimulatedFileSystem(std::uint64_t seed) : disk_(std::make_shared<Disk>()) {
  disk_->random.seed(seed);
}

SimulatedFileSystem::SimulatedFileSystem(const SimulatedFileSystem& other) { *this = other; }

SimulatedFileSystem& SimulatedFileSystem::operator=(const SimulatedFileSystem& other) {
  if (this == &other) return *this;
  disk_ = std::make_shared<Disk>();
  const std::lock_guard lock(other.disk_->mutex);
  static_cast<DiskState&>(*disk_) = static_cast<const DiskState&>(*other.disk_);
  disk_->clone_inodes();
  return *this;
}

SimulatedFileSystem::~SimulatedFileSystem() = default;

void SimulatedFileSystem::lose_power() {
  const std::lock_guard lock(disk_->mutex);
  disk_->lose_power();
}

void SimulatedFileSystem::schedule_power_loss(std::uint64_t operation_count) {
  const std::lock_guard lock(disk_->mutex);
  disk_->crash_operation_index = disk_->operation_count + operation_count;
  disk_->crash_loses_power = true;
}

void SimulatedFileSystem::schedule_process_crash(std::uint64_t operation_count) {
  const std::lock_guard lock(disk_->mutex);
  disk_->crash_operation_index = disk_->operation_count + operation_count;
  disk_->crash_loses_power = false;
}

void SimulatedFileSystem::fail_next_sync() {
  const std::lock_guard lock(disk_->mutex);
  disk_->fails_next_sync = true;
}

void SimulatedFileSystem::cancel_scheduled_faults() {
  const std::lock_guard lock(disk_->mutex);
  disk_->crash_operation_index.reset();
  disk_->fails_next_sync = false;
}

void SimulatedFileSystem::intercept_next_write(std::function<void()> callback) {
  disk_->write_callback = std::move(callback);
}

void SimulatedFileSystem::set_link_failure(bool should_fail) {
  const std::lock_guard lock(disk_->mutex);
  disk_->should_links_fail = should_fail;
}

void SimulatedFileSystem::set_disk_full(bool is_full) {
  const std::lock_guard lock(disk_->mutex);
  disk_->is_full = is_full;
}

void SimulatedFileSystem::make_block_unreadable(const path& file_path, std::uint64_t offset) {
  const std::lock_guard lock(disk_->mutex);
  disk_->visible_names.at(file_path.native())
      ->unreadable_offsets.insert(offset / env::kBlockBytes * env::kBlockBytes);
}

void SimulatedFileSystem::end_read_errors() {
  const std::lock_guard lock(disk_->mutex);
  for (const auto& [name, inode] : disk_->visible_names) {
    inode->unreadable_offsets.clear();
    inode->misread_count = 0;
  }
}

void SimulatedFileSystem::schedule_misreads(const path& file_path, std::uint64_t offset,
                                            unsigned read_count) {
  const std::lock_guard lock(disk_->mutex);
  Inode& inode = *disk_->visible_names.at(file_path.native());
  inode.misread_offset = offset;
  inode.misread_count = read_count;
}

void SimulatedFileSystem::flip_bit(const path& file_path, std::uint64_t offset, unsigned bit_index) {
  const std::lock_guard lock(disk_->mutex);
  Inode& inode = *disk_->visible_names.at(file_path.native());
  SITELOG_CHECK(offset < inode.visible.size, "offset={} size={}", offset, inode.visible.size);
  for (Content* content : {&inode.visible, &inode.durable}) {
    if (offset >= content->size) continue;
    if (offset >= content->data.size()) content->data.resize(offset + 1);
    content->data[offset] = static_cast<char>(content->data[offset] ^ (1U << bit_index));
  }
}

std::uint64_t SimulatedFileSystem::get_operation_count() const {
  const std::lock_guard lock(disk_->mutex);
  return disk_->operation_count;
}

std::uint64_t SimulatedFileSystem::get_read_byte_count() const {
  const std::lock_guard lock(disk_->mutex);
  return disk_->read_byte_count;
}

std::uint64_t SimulatedFileSystem::get_written_byte_count() const {
  const std::lock_guard lock(disk_->mutex);
  return disk_->written_byte_count;
}

// Each open file holds one reference to the disk.
std::size_t SimulatedFileSystem::get_open_file_count() const {
  return static_cast<std::size_t>(disk_.use_count()) - 1;
}

Result<std::shared_ptr<env::File>> SimulatedFileSystem::open_file(const path& file_path, env::OpenMode mode,
                                                                  env::Caching caching) {
  const std::lock_guard lock(disk_->mutex);
  const auto entry = disk_->visible_names.find(file_path.native());
  std::shared_ptr<Inode> inode = entry == disk_->visible_names.end() ? nullptr : entry->second;
  if (mode == env::OpenMode::kCreate && disk_->directories.contains(get_directory(file_path))) {
    disk_->begin_operation();
    if (inode) {
      inode->add_change({Change::Kind::kTruncate, 0});
    } else {
      if (disk_->is_full) return make_full_error();
      inode = std::make_shared<Inode>();
      disk_->add_change({get_directory(file_path), "", file_path.native(), inode});
    }
  }
  if (!inode) return make_missing_error(file_path);
  return std::make_shared<SimulatedFile>(disk_, inode, mode, caching);
}

Result<bool> SimulatedFileSystem::has_file(const path& file_path) {
  const std::lock_guard lock(disk_->mutex);
  return disk_->visible_names.contains(file_path.native()) ||
         disk_->directories.contains(normalize_directory(file_path));
}

Result<> SimulatedFileSystem::rename_file(const path& old_path, const path& new_path) {
  const std::lock_guard lock(disk_->mutex);
  disk_->begin_operation();
  const auto entry = disk_->visible_names.find(old_path.native());
  if (entry == disk_->visible_names.end()) return make_missing_error(old_path);
  disk_->add_change({get_directory(old_path), old_path.native(), new_path.native(), entry->second});
  return {};
}

Result<> SimulatedFileSystem::remove_file(const path& file_path) { return rename_file(file_path, {}); }

Result<> SimulatedFileSystem::link_file(const path& old_path, const path& new_path) {
  const std::lock_guard lock(disk_->mutex);
  disk_->begin_operation();
  const auto entry = disk_->visible_names.find(old_path.native());
  if (entry == disk_->visible_names.end()) return make_missing_error(old_path);
  if (disk_->should_links_fail) return make_error("cannot link {}: no free inode", new_path.native());
  disk_->add_change({get_directory(new_path), "", new_path.native(), entry->second});
  return {};
}

Result<env::FileStatus> SimulatedFileSystem::get_file_status(const path& file_path) {
  const std::lock_guard lock(disk_->mutex);
  const auto entry = disk_->visible_names.find(file_path.native());
  if (entry == disk_->visible_names.end()) return make_missing_error(file_path);
  const auto link_count =
      std::ranges::count(disk_->visible_names, entry->second, &Namespace::value_type::second);
  return env::FileStatus{entry->second->visible.size, static_cast<std::uint64_t>(link_count)};
}

Result<> SimulatedFileSystem::rename_directory(const path& old_path, const path& new_path) {
  const std::lock_guard lock(disk_->mutex);
  if (!disk_->directories.contains(normalize_directory(old_path))) return make_missing_error(old_path);
  if (disk_->directories.contains(normalize_directory(new_path)))
    return make_error("{} exists", new_path.native());
  disk_->move_directory(normalize_directory(old_path), normalize_directory(new_path));
  return {};
}

Result<> SimulatedFileSystem::remove_directory(const path& directory) {
  const std::lock_guard lock(disk_->mutex);
  if (disk_->directories.contains(normalize_directory(directory)))
    disk_->move_directory(normalize_directory(directory), "");
  return {};
}

Result<> SimulatedFileSystem::create_directory(const path& directory) {
  const std::lock_guard lock(disk_->mutex);
  path prefix;
  for (const path& component : directory) disk_->directories.insert(normalize_directory(prefix /= component));
  return {};
}

Result<std::vector<std::string>> SimulatedFileSystem::list_directory(const path& directory) {
  const std::lock_guard lock(disk_->mutex);
  const std::string prefix = normalize_directory(directory);
  if (!disk_->directories.contains(prefix)) return make_missing_error(directory);
  std::vector<std::string> names;
  for (const auto& [name, inode] : disk_->visible_names) {
    if (name.starts_with(prefix) && name.find('/', prefix.size()) == std::string::npos) {
      names.push_back(name.substr(prefix.size()));
    }
  }
  for (const std::string& name : disk_->directories) {
    if (name.starts_with(prefix) && name.find('/', prefix.size()) + 1 == name.size() && name != prefix)
      names.push_back(name.substr(prefix.size(), name.size() - prefix.size() - 1));
  }
  return names;
}

Result<> SimulatedFileSystem::sync_directory(const path& directory) {
  const std::lock_guard lock(disk_->mutex);
  disk_->begin_operation();
  const std::string prefix = normalize_directory(directory);
  if (!disk_->directories.contains(prefix)) return make_missing_error(directory);
  const auto is_in_directory = [&](const DirectoryChange& change) { return change.directory == prefix; };
  for (const DirectoryChange& change : disk_->unsynced_changes) {
    if (is_in_directory(change)) change.apply_to(disk_->durable_names);
  }
  std::erase_if(disk_->unsynced_changes, is_in_directory);
  return {};
}

}  // namespace sitelog::test_support
