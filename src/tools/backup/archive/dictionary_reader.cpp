#include "tools/backup/archive/dictionary_reader.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "archive/format/checkpoint.h"
#include "archive/format/object_download.h"
#include "base/system.h"
#include "store/record.h"
#include "store/rocksdb/meta_row_reader.h"

namespace sitelog::admin {
namespace {

Result<std::string> read_logged_dictionary(archive::ArchiveReader& reader,
                                           const ledger::DictionaryReference& reference) {
  const auto frames = reader.read_frames(Lsn{reference.lsn.get_offset() - 1}, 1);
  SITELOG_RETURN_IF_ERROR(frames);
  std::vector<store::Change> changes;
  for (const log::Record record : frames->front()) {
    if (record.end_lsn == reference.lsn) SITELOG_RETURN_IF_ERROR(store::decode_record(record.bytes, changes));
  }
  const auto change =
      std::ranges::find(changes, store::Key{store::KeySpace::kMeta, reference.name}, &store::Change::key);
  if (change == changes.end())
    return make_error("no record with {} ends at LSN {}", reference.name, reference.lsn);
  return std::string(change->value.value_or(""));
}

Result<std::string> read_stored_dictionary(const archive::Locations& locations,
                                           const archive::CheckpointName& name,
                                           const ledger::DictionaryReference& reference) {
  const replication::CopyDisk& disk = replication::get_posix_copy_disk();
  Result<archive::CheckpointManifest> manifest = archive::read_manifest(locations, name);
  SITELOG_RETURN_IF_ERROR(manifest);
  auto& files = *manifest->mutable_files();
  files.erase(
      std::remove_if(files.begin(), files.end(),
                     [](const archive::CheckpointFile& file) { return file.path().starts_with("log/"); }),
      files.end());
  const std::filesystem::path directory =
      std::filesystem::temp_directory_path() / fmt::format("sitelog-checkpoint-{:016x}", make_random_id());
  const absl::Cleanup remove_directory = [&] { std::ignore = disk.file_system.remove_directory(directory); };
  spdlog::warn(
      "the archive lacks the record of a dictionary, so the checkpoint at LSN {} is downloaded to {}",
      name.lsn, directory.native());
  SITELOG_RETURN_IF_ERROR(disk.file_system.create_directory(directory));
  SITELOG_RETURN_IF_ERROR(disk.file_system.create_directory(directory / "store"));
  SITELOG_RETURN_IF_ERROR(archive::download_checkpoint(locations, name, *manifest, disk, directory));
  const auto row = store::read_meta_row(directory / "store", reference.name);
  SITELOG_RETURN_IF_ERROR(row);
  if (*row) return **row;
  return make_error(ErrorCode::kNotFound, "the checkpoint at LSN {} has no row {}", name.lsn, reference.name);
}

// A store keeps every dictionary, and the oldest checkpoint that has it is the smallest.
Result<std::string> read_dictionary(ArchivedHistory& history, const ledger::DictionaryReference& reference) {
  Result<std::string> bytes = read_logged_dictionary(history.get_reader(), reference);
  if (bytes || !archive::is_missing_or_damaged(bytes.error())) return bytes;
  const archive::Locations& locations = history.get_reader().get_locations();
  for (const archive::Branch& branch : std::views::reverse(history.get_lineage())) {
    const auto names = archive::list_checkpoints(locations, branch.id);
    SITELOG_RETURN_IF_ERROR(names);
    for (const archive::CheckpointName& name : *names) {
      if (name.lsn < reference.lsn) continue;
      bytes = read_stored_dictionary(locations, name, reference);
      if (bytes || !archive::is_missing_or_damaged(bytes.error())) return bytes;
    }
  }
  return bytes;
}

}  // namespace

ledger::DictionaryFinder make_dictionary_finder(ArchivedHistory& history) {
  return
      [&history, dictionaries = std::map<Lsn, ledger::PayloadDictionary>()](
          const ledger::DictionaryReference& reference) mutable -> Result<const ledger::PayloadDictionary*> {
        if (const auto entry = dictionaries.find(reference.lsn); entry != dictionaries.end())
          return &entry->second;
        Result<ledger::PayloadDictionary> dictionary =
            read_dictionary(history, reference).and_then([&](const std::string& bytes) {
              return ledger::PayloadDictionary::create(bytes, reference.lsn);
            });
        if (!dictionary)
          return wrap_error(dictionary.error(), "cannot read the payloads' dictionary at LSN {}",
                            reference.lsn);
        return &dictionaries.emplace(reference.lsn, std::move(*dictionary)).first->second;
      };
}

}  // namespace sitelog::admin
