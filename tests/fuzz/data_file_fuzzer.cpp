// The small files of a node and of a backup, each with the input as its content and with a valid checksum,
// are refused or read without a crash. The first byte selects the file.
#include <fstream>

#include "base/encoding.h"
#include "copy/missing_log.h"
#include "env/checksummed_file.h"
#include "fuzz_target.h"
#include "log/segments/log_directory.h"
#include "node/storage/boot_page_file.h"
#include "node/storage/state_file.h"
#include "store/id_filter/filter_files.h"
#include "support/temporary_directory.h"
#include "tools/backup/backup_set.h"

namespace sitelog::fuzz {
namespace {

using std::filesystem::path;

constexpr std::uint64_t kFilterSeed = 7;
constexpr store::FilterPosition kStorePosition{1, Lsn{9}};
constexpr std::size_t kFileHeaderBytes = 16;

env::FileSystem& get_disk() { return env::get_posix_file_system(); }

void read_state(const path& directory) { std::ignore = node::read_state_file(get_disk(), directory); }

void read_missing_log(const path& directory) {
  Lsn end_lsn;
  for (const LsnRange range : replication::load_missing_log(get_disk(), directory).value_or(LsnRanges{})) {
    SITELOG_CHECK(end_lsn <= range.begin && range.begin < range.end, "begin={} end={}", range.begin,
                  range.end);
    end_lsn = range.end;
  }
}

void read_filter(const path& directory) {
  store::FilterFiles files(get_disk(), directory, kFilterSeed);
  const Result<std::uint64_t> byte_count = files.read_filter_byte_count();
  if (!byte_count || *byte_count > kMiB) return;
  store::KeyFilter filter(*byte_count);
  if (files.read_parts(filter, {})) std::ignore = files.replay_journal(filter, kStorePosition);
}

// Gives the file a valid checksum, in case it is one batch.
void read_journal(const path& directory) {
  const store::FilterJournal journal(get_disk(), directory, kFilterSeed);
  const path file_path = get_or_throw(journal.list_files()).begin()->second;
  std::string bytes(
      get_or_throw(env::read_whole_file(get_disk(), file_path, env::Caching::kBuffered)).get_view());
  if (bytes.size() >= 8) bytes.replace(0, 8, view_bytes(compute_checksum(bytes.substr(8), kFilterSeed)));
  std::ofstream(file_path, std::ios::binary) << bytes;
  std::ignore = journal.read_hashes(std::array{store::FilterPosition{}, kStorePosition}, [&](auto hashes) {
    SITELOG_CHECK(hashes.size_bytes() < bytes.size(), "hash_count={}", hashes.size());
  });
}

void read_backup(const path& directory) {
  const Result<admin::Backup> backup = admin::load_backup(directory);
  if (!backup) return;
  const std::vector<admin::Backup> backups{*backup, *backup};
  std::ignore = admin::check_single_history(backups);
  std::ignore = admin::find_newest_backup(backups);
  std::ignore = admin::list_restorable_ranges(backups);
  std::ignore = admin::select_history(backups, backup->get_position()).map([&](const auto& selected) {
    std::ignore = admin::plan_restore(selected, backup->get_position());
  });
}

struct DataFile {
  const char* name;
  std::uint32_t format_version;  // 0 if it is no checksummed file.
  void (*read)(const path& directory);
};

constexpr auto kDataFiles = std::to_array<DataFile>({
    {"state", 2, read_state},
    {"state", 1, read_state},
    {"missing-payloads", 1, read_missing_log},
    {"max-end-lsn", 1,
     [](const path& directory) { std::ignore = log::LogDirectory(get_disk(), directory).load_bound(); }},
    {"filter-000000.part", 1, read_filter},
    {"filter-00000000000000000000.journal", 0, read_journal},
    {"boot-page", 0, [](const path& directory) { node::open_boot_page(directory)->read_page(); }},
    {"manifest", 2, read_backup},
});

void write_seed_files(const path& directory) {
  consensus::DurableState state;
  consensus::ClusterRecord& record = *state.mutable_record();
  record.set_format_version(2);
  record.set_version(1);
  record.set_epoch(2);
  record.mutable_configuration()->add_members()->set_name("main1");
  record.add_history()->set_epoch(2);
  record.mutable_archive()->add_shared_fields();
  get_or_throw(node::write_state_file(get_disk(), directory, state));
  admin::BackupManifest manifest;
  manifest.set_epoch(2);
  manifest.set_lsn(100);
  manifest.add_files()->set_path("store/CURRENT");
  *manifest.mutable_record() = record;
  admin::write_manifest(directory, manifest);
  get_or_throw(replication::save_missing_log(get_disk(), directory, {{Lsn{1}, Lsn{2}}, {Lsn{4}, Lsn{9}}}));
  get_or_throw(log::LogDirectory(get_disk(), directory).save_bound({Lsn{9}}));
  store::FilterFiles files(get_disk(), directory, kFilterSeed);
  const store::KeyFilter filter(store::KeyFilter::kBlockBytes);
  files.reset_parts(filter);
  get_or_throw(files.append_batch({}, kStorePosition, std::array<std::uint64_t, 2>{1, 2}));
  get_or_throw(files.save_part(filter, kStorePosition));
  node::open_boot_page(directory)->write_page({.token = 1});
}

}  // namespace

void run_input(std::string_view input) {
  const google::protobuf::LogSilencer silencer;
  ByteReader reader(input);
  const DataFile& file = kDataFiles[reader.read_byte() % kDataFiles.size()];
  const test_support::TemporaryDirectory directory("/dev/shm");  // A boot page needs tmpfs.
  std::ofstream(directory.get_path() / file.name, std::ios::binary)
      << (file.format_version == 0
              ? std::string(reader.get_remainder())
              : env::encode_checksummed_file(file.format_version, reader.get_remainder()));
  file.read(directory.get_path());
}

std::vector<std::string> make_seed_inputs() {
  const test_support::TemporaryDirectory directory("/dev/shm");
  write_seed_files(directory.get_path());
  std::vector<std::string> seeds;
  for (const DataFile& file : kDataFiles) {
    const SharedBytes bytes = get_or_throw(
        env::read_whole_file(get_disk(), directory.get_path() / file.name, env::Caching::kBuffered));
    seeds.push_back(static_cast<char>(seeds.size()) +
                    std::string(bytes.get_view().substr(file.format_version == 0 ? 0 : kFileHeaderBytes)));
  }
  return seeds;
}

}  // namespace sitelog::fuzz
