#include "tools/backup/mirror_history.h"

#include "consensus/record/record.h"
#include "copy/copy_directory.h"

namespace sitelog::admin {
namespace {

constexpr std::uint32_t kRecordFormatVersion = 1;

bool has_diverged(const std::filesystem::path& mirror_path, const Backup* previous,
                  const consensus::ClusterRecord& record) {
  const auto content =
      env::read_checksummed_file(env::get_posix_file_system(), mirror_path / "record", kRecordFormatVersion);
  const bool is_previous_discarded = previous != nullptr && !is_on_history(*previous, record);
  consensus::ClusterRecord mirror_record;
  if (!content || !*content || !mirror_record.ParseFromString(**content)) return is_previous_discarded;
  // An interrupted backup has already replaced the log of a `previous` that `mirror_record` discards.
  return !consensus::has_last_epoch_of(record, mirror_record) ||
         (is_previous_discarded && is_on_history(*previous, mirror_record));
}

}  // namespace

void save_mirror_record(const std::filesystem::path& mirror_path, const consensus::ClusterRecord& record) {
  get_or_throw(env::write_checksummed_file(env::get_posix_file_system(), mirror_path / "record",
                                           kRecordFormatVersion, record.SerializeAsString()));
}

// The copier empties a mirror whose progress file has another history id.
void discard_diverged_mirror(const std::filesystem::path& mirror_path, const Backup* previous,
                             const consensus::ClusterRecord& record) {
  if (has_diverged(mirror_path, previous, record))
    get_or_throw(replication::write_progress(env::get_posix_file_system(), mirror_path, {}));
  save_mirror_record(mirror_path, record);
}

}  // namespace sitelog::admin
