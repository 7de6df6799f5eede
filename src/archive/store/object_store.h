// One location of the archive: a directory, or a prefix in an S3 bucket.
#pragma once

#include <cstdint>
#include <filesystem>
#include <limits>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/shared_bytes.h"
#include "base/types.h"

namespace sitelog::archive {

// No object is larger. It bounds the memory that a faulty location can make a reader allocate.
inline constexpr std::uint64_t kMaxObjectBytes = 128 * kMiB;

// Thread-safe. Every call blocks. A name is a relative path of letters, digits, '-', '_' and '/'.
//
// ErrorCode::kNotFound means that the location works and lacks the object. A missing directory or bucket is
// an outage, and has another code.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  // Atomically and durably creates an object. Returns false if `name` exists. After an error it may exist.
  virtual Result<bool> put_if_absent(const std::string& name, std::string_view bytes) = 0;
  // The same, but overwrites the object. Only a repair calls it.
  virtual Result<> replace(const std::string& name, std::string_view bytes) = 0;
  // Returns fewer than `byte_count` bytes only at the end of the object.
  virtual Result<SharedBytes> read_range(const std::string& name, std::uint64_t offset,
                                         std::uint64_t byte_count) = 0;
  // Returns the first `max_count` names under `prefix` that sort after `start_after`, in order. It returns
  // fewer only if there are no more. `prefix` is empty or ends with '/'.
  virtual Result<std::vector<std::string>> list_after(const std::string& prefix,
                                                      const std::string& start_after,
                                                      std::size_t max_count) = 0;
  // Returns the distinct components that follow `prefix` in a name and are followed by '/', in order.
  virtual Result<std::vector<std::string>> list_directories(const std::string& prefix) = 0;
  // For a shutdown: makes running and later requests fail within a second. A file system cannot interrupt
  // one, so a directory waits a few seconds for it, and returns false if it still runs.
  [[nodiscard]] virtual bool cancel_requests() { return true; }
  virtual const std::string& get_url() const = 0;

  Result<SharedBytes> read_object(const std::string& name) { return read_range(name, 0, kMaxObjectBytes); }
};

// The copies of one archive, in order of preference.
using Locations = std::vector<std::shared_ptr<ObjectStore>>;

struct LocationOptions {
  // file:///DIRECTORY, or s3://BUCKET[/PREFIX][?endpoint=https://HOST[:PORT]][&region=REGION]
  std::string url;
  // The rest is for S3. This file has the lines `aws_access_key_id = ...` and `aws_secret_access_key = ...`.
  std::filesystem::path credentials_file;
  std::filesystem::path ca_file;                // Empty: the system's certificate authorities.
  Duration timeout = std::chrono::seconds(10);  // For connecting, and for a request without progress.
};

// Checks the syntax of LocationOptions::url.
Result<> check_location_url(std::string_view url);

// Reads the credentials, but does not access the location.
Result<std::shared_ptr<ObjectStore>> open_location(const LocationOptions& options);

}  // namespace sitelog::archive
