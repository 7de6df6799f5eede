#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "archive/store/object_store.h"

namespace sitelog::test_support {

// An ObjectStore in memory, with the faults of a real one. Thread-safe.
class FaultyObjectStore : public archive::ObjectStore {
 public:
  enum class Fault : std::uint8_t {
    kNone,
    kOutage,            // Every request fails without an effect.
    kLostReply,         // A write takes effect, and fails.
    kLostWrite,         // A write succeeds without an effect.
    kTruncatedWrite,    // A write succeeds, and stores only the first half.
    kIgnoredCondition,  // put_if_absent overwrites.
  };

  explicit FaultyObjectStore(std::string url = "memory://") : url_(std::move(url)) {}

  void set_fault(Fault fault) {
    const std::lock_guard lock(mutex_);
    fault_ = fault;
  }
  // Each request first calls `hook` with its name or prefix. It may block. Set it before any request.
  void set_request_hook(std::function<void(const std::string&)> hook) { request_hook_ = std::move(hook); }
  void remove_object(const std::string& name) {
    const std::lock_guard lock(mutex_);
    objects_.erase(name);
  }
  void flip_bit(const std::string& name, std::size_t offset) {
    const std::lock_guard lock(mutex_);
    objects_.at(name).at(offset) ^= 1;
  }
  std::map<std::string, std::string> copy_objects() {
    const std::lock_guard lock(mutex_);
    return objects_;
  }

  Result<bool> put_if_absent(const std::string& name, std::string_view bytes) override {
    const auto lock = start_request(name);
    SITELOG_RETURN_IF_ERROR(lock);
    if (objects_.contains(name) && fault_ != Fault::kIgnoredCondition) return false;
    return write_object(name, bytes).map([] { return true; });
  }
  Result<> replace(const std::string& name, std::string_view bytes) override {
    const auto lock = start_request(name);
    SITELOG_RETURN_IF_ERROR(lock);
    return write_object(name, bytes);
  }
  Result<SharedBytes> read_range(const std::string& name, std::uint64_t offset,
                                 std::uint64_t byte_count) override {
    const auto lock = start_request(name);
    SITELOG_RETURN_IF_ERROR(lock);
    const auto object = objects_.find(name);
    if (object == objects_.end()) return make_error(ErrorCode::kNotFound, "{}{} does not exist", url_, name);
    return SharedBytes(object->second.substr(std::min(offset, object->second.size()), byte_count));
  }
  Result<std::vector<std::string>> list_after(const std::string& prefix, const std::string& start_after,
                                              std::size_t max_count) override {
    const auto lock = start_request(prefix);
    SITELOG_RETURN_IF_ERROR(lock);
    std::vector<std::string> names;
    for (auto object = objects_.upper_bound(std::max(prefix, start_after));
         object != objects_.end() && object->first.starts_with(prefix) && names.size() < max_count; ++object)
      names.push_back(object->first);
    return names;
  }
  Result<std::vector<std::string>> list_directories(const std::string& prefix) override {
    return list_after(prefix, "", SIZE_MAX).map([&](const std::vector<std::string>& names) {
      std::vector<std::string> directories;
      for (const std::string& name : names) {
        const std::size_t end = name.find('/', prefix.size());
        if (end != std::string::npos) directories.push_back(name.substr(prefix.size(), end - prefix.size()));
      }
      directories.erase(std::unique(directories.begin(), directories.end()), directories.end());
      return directories;
    });
  }
  const std::string& get_url() const override { return url_; }

 private:
  Result<std::unique_lock<std::mutex>> start_request(const std::string& name) {
    if (request_hook_) request_hook_(name);
    std::unique_lock lock(mutex_);
    if (fault_ == Fault::kOutage) return make_error(ErrorCode::kIo, "{} is unreachable", url_);
    return lock;
  }
  Result<> write_object(const std::string& name, std::string_view bytes) {
    if (fault_ == Fault::kTruncatedWrite) bytes = bytes.substr(0, bytes.size() / 2);
    if (fault_ != Fault::kLostWrite) objects_[name] = bytes;
    if (fault_ == Fault::kLostReply) return make_error(ErrorCode::kIo, "{} did not reply", url_);
    return {};
  }

  const std::string url_;
  std::function<void(const std::string&)> request_hook_;
  std::mutex mutex_;  // Guards the members below.
  Fault fault_ = Fault::kNone;
  std::map<std::string, std::string> objects_;
};

}  // namespace sitelog::test_support
