#include "store/rocksdb_environment.h"

#include <rocksdb/file_system.h>

#include "base/check.h"

namespace sitelog::store {
namespace {

class CheckedFile final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  using FSWritableFileOwnerWrapper::FSWritableFileOwnerWrapper;

  rocksdb::IOStatus Sync(const rocksdb::IOOptions& options, rocksdb::IODebugContext* context) override {
    rocksdb::IOStatus status = FSWritableFileOwnerWrapper::Sync(options, context);
    SITELOG_CHECK(status.ok(), "cannot sync a file of the store: {}", status.ToString());
    return status;
  }
};

class CheckedFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  CheckedFileSystem() : FileSystemWrapper(Default()) {}

  const char* Name() const override { return "CheckedFileSystem"; }

  rocksdb::IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                                    std::unique_ptr<rocksdb::FSWritableFile>* file,
                                    rocksdb::IODebugContext* context) override {
    rocksdb::IOStatus status = FileSystemWrapper::NewWritableFile(path, options, file, context);
    if (status.ok()) *file = std::make_unique<CheckedFile>(std::move(*file));
    return status;
  }
};

}  // namespace

rocksdb::Env* get_rocksdb_environment() {
  static const std::unique_ptr<rocksdb::Env> environment =
      rocksdb::NewCompositeEnv(std::make_shared<CheckedFileSystem>());
  return environment.get();
}

}  // namespace sitelog::store
