#include "archive/store/directory_store.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <set>

#include "base/encoding.h"
#include "base/system.h"
#include "env/file_system.h"

namespace sitelog::archive {
namespace {

using std::filesystem::path;

// Holds files while they are written. No object name has a dot.
constexpr const char* kIncompleteDirectory = ".incomplete";
constexpr auto kMaxIncompleteAge = std::chrono::hours(1);
constexpr std::size_t kMaxCachedDirectoryCount = 1024;
constexpr auto kCancellationTimeout = std::chrono::seconds(5);

// Otherwise: a repair that root runs leaves private objects and directories that no node can use.
Result<> inherit_owner(const path& created_path, const path& directory) {
  if (::geteuid() != 0) return {};
  struct stat parent {};
  struct stat created {};
  if (::stat(directory.c_str(), &parent) == 0 && ::lstat(created_path.c_str(), &created) == 0 &&
      (parent.st_uid == created.st_uid || ::lchown(created_path.c_str(), parent.st_uid, parent.st_gid) == 0))
    return {};
  return make_error(ErrorCode::kIo, "cannot give {} the owner of {}: {}", created_path.native(),
                    directory.native(), convert_errno().message);
}

// An aligned buffer bypasses the page cache, except for its last partial block.
Result<> write_file(const path& file_path, const path& target_directory, std::string_view bytes) {
  env::FileSystem& file_system = env::get_posix_file_system();
  const auto file = file_system.open_file(file_path, env::OpenMode::kCreate, env::Caching::kBuffered);
  SITELOG_RETURN_IF_ERROR(file);
  SITELOG_RETURN_IF_ERROR(inherit_owner(file_path, target_directory));
  const bool is_aligned = reinterpret_cast<std::uintptr_t>(bytes.data()) % env::kBlockBytes == 0;
  const std::size_t direct_bytes = is_aligned ? align_down(bytes.size(), env::kBlockBytes) : 0;
  if (direct_bytes != 0) {
    SITELOG_RETURN_IF_ERROR(
        file_system.open_file(file_path, env::OpenMode::kReadWrite, env::Caching::kDirect)
            .and_then([&](const auto& direct) { return direct->write(0, bytes.substr(0, direct_bytes)); }));
  }
  SITELOG_RETURN_IF_ERROR((*file)->write(direct_bytes, bytes.substr(direct_bytes)));
  return (*file)->try_sync();
}

class DirectoryStore final : public ObjectStore {
 public:
  DirectoryStore(std::string url, path root) : url_(std::move(url)), root_(std::move(root)) {}

  Result<bool> put_if_absent(const std::string& name, std::string_view bytes) override {
    return publish_object(name, bytes, ::link);
  }

  Result<> replace(const std::string& name, std::string_view bytes) override {
    return publish_object(name, bytes, ::rename).map([](bool) {});
  }

  Result<SharedBytes> read_range(const std::string& name, std::uint64_t offset,
                                 std::uint64_t byte_count) override {
    const auto request = start_request();
    SITELOG_RETURN_IF_ERROR(request);
    // The page cache would hide what the disk holds from the check after an upload.
    const auto file =
        env::get_posix_file_system().open_file(root_ / name, env::OpenMode::kRead, env::Caching::kDirect);
    if (!file)
      return check_root().and_then([&]() -> Result<SharedBytes> { return tl::unexpected(file.error()); });
    return (*file)->get_size().and_then([&](std::uint64_t size) {
      return (*file)->read(offset, std::min({byte_count, size - std::min(size, offset), kMaxObjectBytes}));
    });
  }

  Result<std::vector<std::string>> list_after(const std::string& prefix, const std::string& start_after,
                                              std::size_t max_count) override {
    const auto request = start_request();
    SITELOG_RETURN_IF_ERROR(request);
    std::vector<std::string> names;
    SITELOG_RETURN_IF_ERROR(append_names(prefix, start_after, max_count, names));
    return names;
  }

  Result<std::vector<std::string>> list_directories(const std::string& prefix) override {
    const auto request = start_request();
    SITELOG_RETURN_IF_ERROR(request);
    Result<std::vector<std::string>> entries = list_entries(prefix);
    SITELOG_RETURN_IF_ERROR(entries);
    std::vector<std::string> directories;
    for (const std::string& entry : *entries) {
      if (entry.ends_with('/')) directories.push_back(entry.substr(0, entry.size() - 1));
    }
    return directories;
  }

  bool cancel_requests() override {
    std::unique_lock lock(request_mutex_);
    is_cancelled_ = true;
    return request_ended_.wait_for(lock, kCancellationTimeout, [this] { return request_count_ == 0; });
  }

  const std::string& get_url() const override { return url_; }

 private:
  struct RequestEnder {
    void operator()(DirectoryStore* store) const {
      const std::lock_guard lock(store->request_mutex_);
      --store->request_count_;
      store->request_ended_.notify_all();
    }
  };
  using Request = std::unique_ptr<DirectoryStore, RequestEnder>;

  Result<Request> start_request() {
    const std::lock_guard lock(request_mutex_);
    if (is_cancelled_) return make_error(ErrorCode::kIo, "the request to {} was cancelled", url_);
    ++request_count_;
    return Request(this);
  }

  Result<> check_root() const {
    if (::access((root_ / "").c_str(), F_OK) == 0) return {};
    return make_error(ErrorCode::kIo, "cannot access {}: {}", root_.native(), convert_errno().message);
  }

  // Returns the names in one directory, in order. Those of directories end with '/'.
  Result<std::vector<std::string>> list_entries(const std::string& prefix) const {
    std::vector<std::string> entries;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(root_ / prefix, error), end; !error && entry != end;
         entry.increment(error)) {
      const std::string name = entry->path().filename();
      if (name.starts_with('.') || name == "lost+found") continue;
      std::error_code type_error;
      entries.push_back(entry->is_directory(type_error) ? name + '/' : name);
      // Otherwise: a directory counts as a file, and the listing omits its objects.
      if (type_error)
        return make_error(ErrorCode::kIo, "cannot examine {}: {}", entry->path().native(),
                          type_error.message());
    }
    if (error) {
      SITELOG_RETURN_IF_ERROR(check_root());
      if (error != std::errc::no_such_file_or_directory)
        return wrap_error(convert_system_error(error), "cannot list {}", (root_ / prefix).native());
    }
    std::ranges::sort(entries);
    return entries;
  }

  Result<> append_names(const std::string& prefix, const std::string& start_after, std::size_t max_count,
                        std::vector<std::string>& names) const {
    const Result<std::vector<std::string>> entries = list_entries(prefix);
    SITELOG_RETURN_IF_ERROR(entries);
    for (const std::string& entry : *entries) {
      if (names.size() >= max_count) break;
      std::string name = prefix + entry;
      if (!entry.ends_with('/')) {
        if (name > start_after) names.push_back(std::move(name));
      } else if (name > start_after || start_after.starts_with(name)) {
        SITELOG_RETURN_IF_ERROR(append_names(name, start_after, max_count, names));
      }
    }
    return {};
  }

  // Another process may have created a directory and ended before it synced the parent.
  Result<> create_directories(const path& relative_path) {
    path directory = root_;
    for (const path& component : relative_path) {
      const path parent = std::exchange(directory, directory / component);
      const bool is_new = ::mkdir(directory.c_str(), S_IRWXU) == 0;
      if (!is_new && errno != EEXIST) {
        return make_error(errno == ENOENT ? ErrorCode::kIo : convert_errno().code,
                          "cannot create the directory {}: {}", directory.native(), convert_errno().message);
      }
      if (is_new) SITELOG_RETURN_IF_ERROR(inherit_owner(directory, parent));
      std::unique_lock lock(mutex_);
      if (is_new) durable_directories_.erase(directory);
      if (durable_directories_.contains(directory)) continue;
      lock.unlock();
      SITELOG_RETURN_IF_ERROR(env::get_posix_file_system().sync_directory(parent));
      if (component == kIncompleteDirectory) remove_abandoned_files();
      lock.lock();
      if (durable_directories_.size() >= kMaxCachedDirectoryCount) durable_directories_.clear();
      durable_directories_.insert(directory);
    }
    return {};
  }

  void remove_abandoned_files() const {
    std::error_code error;
    for (std::filesystem::directory_iterator entry(root_ / kIncompleteDirectory, error), end;
         !error && entry != end; entry.increment(error)) {
      std::error_code ignored;
      const auto write_time = entry->last_write_time(ignored);
      if (!ignored && write_time < std::chrono::file_clock::now() - kMaxIncompleteAge)
        std::filesystem::remove(entry->path(), ignored);
    }
  }

  // `publish` is link or rename. Returns false if it found the name taken.
  Result<bool> publish_object(const path& name, std::string_view bytes,
                              int (*publish)(const char*, const char*)) {
    const auto request = start_request();
    SITELOG_RETURN_IF_ERROR(request);
    SITELOG_RETURN_IF_ERROR(create_directories(kIncompleteDirectory));
    SITELOG_RETURN_IF_ERROR(create_directories(name.parent_path()));
    const path incomplete_path = root_ / kIncompleteDirectory / fmt::format("{:016x}", make_random_id());
    const path object_path = root_ / name;
    Result<bool> result =
        write_file(incomplete_path, object_path.parent_path(), bytes).and_then([&]() -> Result<bool> {
          const bool is_created = publish(incomplete_path.c_str(), object_path.c_str()) == 0;
          if (!is_created && errno != EEXIST)
            return wrap_error(convert_errno(), "cannot create {}", object_path.native());
          // Also if it exists: its writer may have ended before this sync.
          return env::get_posix_file_system().sync_directory(object_path.parent_path()).map([&] {
            return is_created;
          });
        });
    ::unlink(incomplete_path.c_str());
    if (!result && result.error().code == ErrorCode::kNotFound) result.error().code = ErrorCode::kIo;
    return result;
  }

  const std::string url_;
  const path root_;
  std::mutex mutex_;
  std::set<path> durable_directories_;
  std::mutex request_mutex_;  // Guards the members below.
  std::condition_variable request_ended_;
  std::size_t request_count_ = 0;
  bool is_cancelled_ = false;
};

}  // namespace

std::shared_ptr<ObjectStore> make_directory_store(std::string url, path root) {
  return std::make_shared<DirectoryStore>(std::move(url), std::move(root));
}

}  // namespace sitelog::archive
