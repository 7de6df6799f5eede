#include "copy/copy_host.h"

#include "store/rocksdb/file_verification.h"
#include "store/rocksdb/store_inspection.h"

namespace sitelog::replication {

const CopyDisk& get_posix_copy_disk() {
  static const CopyDisk disk{
      env::get_posix_file_system(), store::inspect_store,
      [](const auto& path, const auto& extension) { return store::verify_store_file(path, extension); }};
  return disk;
}

}  // namespace sitelog::replication
