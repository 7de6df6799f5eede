// The cluster record, and the small files of a node, a backup and an archive.
#include <google/protobuf/text_format.h>

#include <fstream>

#include "archive/format/branch.h"
#include "archive/format/checkpoint.h"
#include "archive/store/directory_store.h"
#include "base/encoding.h"
#include "consensus/record/record.h"
#include "consensus/record/record_update.h"
#include "copy/copy_directory.h"
#include "env/checksummed_file.h"
#include "monitor/etcd_client.h"
#include "node/repair/scrub_progress.h"
#include "node/storage/backup_time.h"
#include "node/storage/boot_page_file.h"
#include "node/storage/payload_clock.h"
#include "node/storage/state_file.h"
#include "support/temporary_directory.h"
#include "tools/backup/backup_set.h"
#include "unit/golden/samples.h"

namespace sitelog::golden {
namespace {

using namespace std::chrono_literals;
using consensus::ClusterRecord;
using std::filesystem::path;

constexpr std::int64_t kTimeMs = 1'800'000'000'000;
constexpr archive::BranchId kBranch{0xc1, Epoch{3}, 0xc1a1};
constexpr std::string_view kRecordText = R"(
    format_version: 2 cluster_id: 0xc1 version: 9 fence_epoch: 3 claim_id: 0xc1a1 epoch: 3 primary: "main1"
    configuration {
      members { name: "main1" site: "main" ack_level: "flushed" peer_address: "a:1" client_address: "a:2" }
      members { name: "dr1" site: "dr" ack_level: "replayed" peer_address: "b:1" client_address: "b:2" }
      rule: "ANY 1 OF standbys" feature_level: 1
    }
    history { epoch: 3 start_lsn: 100 claim_id: 0xc1a1 primary: "main1" }
    view {
      epoch: 3 sequence: 1 primary: "main1"
      nodes { name: "main1" identity { token: 4 directory_id: 5 } is_eligible: true }
      nodes { name: "dr1" identity { token: 6 directory_id: 7 } is_voter: true is_eligible: true }
    })";

env::FileSystem& get_disk() { return env::get_posix_file_system(); }

// `{record}` in `text` stands for kRecordText. message_samples.cpp covers each field of each message.
template <class Message>
Message parse_text(std::string_view text) {
  Message message;
  SITELOG_CHECK(google::protobuf::TextFormat::ParseFromString(
                    fmt::format(fmt::runtime(text), fmt::arg("record", kRecordText)), &message),
                "text={}", text);
  return message;
}

void add_record_samples(Samples& samples) {
  const auto record = parse_text<ClusterRecord>("{record}");
  samples.add_constant("etcd/record_key", monitor::get_record_key({.key_prefix = "/prefix"}));
  samples.add_value(
      "etcd/record", record, [](const ClusterRecord& value) { return value.SerializeAsString(); },
      [](const std::string& bytes) {
        ClusterRecord value;
        SITELOG_CHECK(value.ParseFromString(bytes), "the bytes are no ClusterRecord");
        get_or_throw(
            consensus::upgrade_record(value).and_then([&] { return consensus::check_record(value); }));
        return value;
      });
  samples.add_value(
      "peer/record_update", record,
      [](const ClusterRecord& value) {
        return consensus::RecordSender().make_update("dr1", Epoch{3}, value).SerializeAsString();
      },
      [=](const std::string& bytes) {
        consensus::PeerMessage message;
        SITELOG_CHECK(message.ParseFromString(bytes), "the bytes are no PeerMessage");
        return consensus::RecordReceiver(1).complete_update(message.record_update(), record).value();
      });
  const config::Config config{.rule = "ANY 1 OF standbys",
                              .nodes = {{{"main1", "main", "a:1", "a:2"}}, {{"dr1", "dr", "b:1", "b:2"}}}};
  const ClusterRecord initial_record = get_or_throw(consensus::make_initial_record(config, /*cluster_id=*/1));
  for (const consensus::Setting& setting : initial_record.configuration().settings())
    samples.add_constant("etcd/setting/" + setting.key(), "");
}

// A page's checksum depends on the boot id. This replaces that of its second slot with its difference from
// the expected checksum, which is 0, and the reverse.
std::string toggle_page_checksum(std::string page) {
  constexpr std::size_t kFieldBytes = 64;
  constexpr std::size_t kSlotOffset = kFieldBytes + 8;
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  const std::uint64_t difference =
      load_value<std::uint64_t>(&page.at(kSlotOffset + kFieldBytes)) ^
      compute_checksum(page.substr(kSlotOffset, kFieldBytes), compute_checksum(boot_id, /*seed=*/2));
  return page.replace(kSlotOffset + kFieldBytes, sizeof difference, view_bytes(difference));
}

void add_boot_page_sample(Samples& samples) {
  samples.add_value(
      "node/boot_page", consensus::BootPageContent{1, 2, 3, {Epoch{4}, Lsn{5}}, 6, /*is_token_listed=*/true},
      [](const consensus::BootPageContent& content) {
        const test_support::TemporaryDirectory directory("/dev/shm");
        node::open_boot_page(directory.get_path())->write_page(content);
        return toggle_page_checksum(read_file(directory.get_path() / "boot-page"));
      },
      [](const std::string& bytes) {
        const test_support::TemporaryDirectory directory("/dev/shm");
        write_file(directory.get_path() / "boot-page", toggle_page_checksum(bytes));
        return node::open_boot_page(directory.get_path())->read_page().value();
      });
}

void add_node_samples(Samples& samples) {
  samples.add_files(
      "node/state", parse_text<consensus::DurableState>("record {{ {record} }} directory_id: 5 token: 4"),
      [](const path& directory, const auto& state) {
        get_or_throw(node::write_state_file(get_disk(), directory, state));
      },
      [](const path& directory) {
        return get_or_throw(node::read_state_file(get_disk(), directory)).value();
      });
  samples.add_files(
      "node/owner", parse_text<consensus::DataOwner>("cluster_id: 0xc1 node_name: 'main1'"),
      [](const path& directory, const auto& owner) {
        for (const char* name : {"log", "store"}) std::filesystem::create_directory(directory / name);
        get_or_throw(node::write_owner_files(get_disk(), directory, owner));
      },
      [](const path& directory) {
        return get_or_throw(node::check_data_owner(get_disk(), directory, "main1"));
      });
  samples.add_files(
      "node/backup_time", kTimeMs,
      [](const path& directory, std::int64_t time_ms) {
        get_or_throw(node::BackupTime(directory).save_time(time_ms));
      },
      [](const path& directory) { return node::BackupTime(directory).get_unix_time_ms(); });
  samples.add_files(
      "node/payload_clock", Lsn{300},
      [](const path& directory, Lsn lsn) {
        node::PayloadClock clock(get_disk(), directory / "file", TimePoint{}, Lsn::max());
        clock.advance_time(TimePoint{}, lsn);
        clock.advance_time(TimePoint{5s}, lsn);
      },
      [](const path& directory) {
        return node::PayloadClock(get_disk(), directory / "file", TimePoint{}, Lsn::max())
            .find_expiry_lsn(Duration{});
      });
  samples.add_files(
      "node/scrub_progress", std::pair<std::uint64_t, std::uint64_t>{20, 300},
      [](const path& directory, const auto& positions) {
        node::ScrubProgress progress(get_disk(), directory / "file", 1s);
        progress.continue_pass(kTimeMs, positions.second);
        progress.advance_pass(kTimeMs, positions.first);
      },
      [](const path& directory) {
        const node::ScrubProgress progress(get_disk(), directory / "file", 1s);
        return std::pair(progress.get_next_position(), progress.get_end_position());
      });
  samples.add_files(
      "node/copy_progress", parse_text<replication::CopyProgress>("manifest {{ checkpoint_id: 7 }}"),
      [](const path& directory, const auto& progress) {
        get_or_throw(replication::write_progress(get_disk(), directory, progress));
      },
      [](const path& directory) { return get_or_throw(replication::read_progress(get_disk(), directory)); });
}

void add_archive_samples(Samples& samples) {
  const auto open_store = [](const path& directory) { return archive::make_directory_store("", directory); };
  samples.add_constant("archive/location_id_name", archive::kLocationIdName);
  samples.add_files(
      "archive/branch", archive::Branch{kBranch, {{0xc0, Epoch{2}, 0xc1a0}}, Lsn{200}, Lsn{100}, {1, 2, 3}},
      [=](const path& directory, const archive::Branch& branch) {
        get_or_throw(archive::upload_branch(*open_store(directory), branch));
      },
      [=](const path& directory) {
        return get_or_throw(archive::read_branch({open_store(directory)}, kBranch));
      });
  samples.add_files(
      "archive/record", parse_text<ClusterRecord>("{record}"),
      [=](const path& directory, const ClusterRecord& record) {
        get_or_throw(archive::upload_record(*open_store(directory), kBranch, record));
      },
      [=](const path& directory) {
        return get_or_throw(archive::read_newest_record({open_store(directory)}, kBranch));
      });

  // The product writes a manifest only for a store's checkpoint, whose files differ each time. So the encoder
  // is the test's, and the product's reader pins the version that both use.
  const archive::CheckpointName name{Lsn{300}, kTimeMs, kBranch};
  auto manifest = parse_text<archive::CheckpointManifest>(
      "epoch: 3 lsn: 300 claim_id: 0xc1a1 files {{ path: 'store/CURRENT' chunk_hashes: 'hash' }}");
  manifest.set_name(archive::format_manifest_name(name));
  samples.add_files(
      "archive/checkpoint_manifest", manifest,
      [](const path& directory, const archive::CheckpointManifest& value) {
        write_file(directory / value.name(), env::encode_checksummed_file(1, value.SerializeAsString()));
      },
      [=](const path& directory) {
        const archive::Locations locations{open_store(directory)};
        return get_or_throw(archive::read_manifest(
            locations, get_or_throw(archive::list_checkpoints(locations, kBranch)).at(0)));
      });
  samples.add_constant("archive/chunk_name",
                       archive::format_chunk_name(name, view_bytes(archive::compute_sha256("chunk"))));
}

}  // namespace

void add_file_samples(Samples& samples) {
  add_record_samples(samples);
  add_boot_page_sample(samples);
  add_node_samples(samples);
  add_archive_samples(samples);
  samples.add_files(
      "backup/manifest",
      parse_text<admin::BackupManifest>(
          "unix_time_ms: 1800000000000 epoch: 3 lsn: 300 record {{ {record} }}"),
      [](const path& directory, const admin::BackupManifest& manifest) {
        for (const char* name : admin::kBackupSubdirectories)
          std::filesystem::create_directories(directory / admin::kStagingName / name);
        admin::publish_backup(directory / admin::kStagingName, manifest);
      },
      [](const path& directory) { return admin::load_backups(directory).backups.at(0).manifest; });
}

}  // namespace sitelog::golden
