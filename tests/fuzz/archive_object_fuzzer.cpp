// An archive object, with its own or with repaired checksums, is refused or consistent with its header.
#include "archive/format/branch.h"
#include "archive/format/checkpoint.h"
#include "archive/format/log_object.h"
#include "base/encoding.h"
#include "base/vector_xxhash.h"
#include "env/checksummed_file.h"
#include "fuzz_target.h"

namespace sitelog::fuzz {
namespace {

constexpr archive::BranchId kBranch{7, Epoch{3}, 9};
constexpr archive::CheckpointName kCheckpoint{Lsn{100}, 1'800'000'000'000, kBranch};
// The layout of a log object with one block.
constexpr std::size_t kChecksumOffset = 8;
constexpr std::size_t kBlockChecksumOffset = 144;
constexpr std::size_t kBlockOffset = 152;

void repair_checksums(std::string& bytes) {
  if (bytes.size() < kBlockOffset) return;
  bytes.replace(kBlockChecksumOffset, 8,
                view_bytes(compute_xxh3(std::string_view(bytes).substr(kBlockOffset))));
  bytes.replace(kChecksumOffset, 8,
                view_bytes(compute_checksum(bytes.substr(16, kBlockOffset - 16), /*seed=*/1)));
}

bool check_log_object(std::string_view bytes) {
  const Result<archive::LogObject> object = archive::decode_log_object(bytes);
  if (!object) return false;
  archive::EncodedLogObject encoded(object->header.branch, object->frames);
  encoded.set_previous_chain(object->header.previous_chain);
  SITELOG_CHECK(encoded.get_header() == object->header, "the header does not follow from the frames");
  return true;
}

void check_checksummed_objects(std::string_view content) {
  const google::protobuf::LogSilencer silencer;
  const SharedBytes bytes(env::encode_checksummed_file(1, content));
  if (const auto branch = archive::parse_branch_object(kBranch, bytes))
    SITELOG_CHECK(branch->id == kBranch && branch->parent != kBranch,
                  "the branch is another one, or its own parent");
  std::ignore = archive::parse_record_object(
      kBranch, archive::format_record_prefix(kBranch) + "00000000000000000000-0000000000000000", bytes);
  const Result<archive::CheckpointManifest> manifest = archive::parse_manifest(kCheckpoint, bytes);
  if (!manifest) return;
  for (const archive::CheckpointFile& file : manifest->files()) {
    const std::filesystem::path directory =
        std::filesystem::path(file.path()).lexically_normal().parent_path();
    SITELOG_CHECK(directory == "log" || directory == "store", "path={:?} leaves the data directory",
                  file.path());
  }
}

std::string make_log_object(const std::string& record) {
  log::FrameBuilder builder;
  builder.start_frame(Lsn{5}, 0);
  builder.append_record(record);
  const std::array frames{builder.seal({.epoch = Epoch{3}, .lsn = Lsn{5}})};
  std::string bytes(archive::EncodedLogObject(kBranch, frames).get_bytes());
  repair_checksums(bytes);
  SITELOG_CHECK(check_log_object(bytes), "repair_checksums does not match the format");
  return bytes;
}

}  // namespace

void run_input(std::string_view input) {
  std::string bytes(input);
  check_log_object(bytes);
  repair_checksums(bytes);
  check_log_object(bytes);
  check_checksummed_objects(input);
  if (const auto end_lsn = archive::parse_log_object_name(kBranch, input))
    SITELOG_CHECK(archive::format_log_object_name(kBranch, *end_lsn) == input, "end_lsn={}", *end_lsn);
  std::ignore = archive::parse_branch_id(input);
}

std::vector<std::string> make_seed_inputs() {
  archive::CheckpointManifest manifest;
  manifest.set_name(archive::format_manifest_name(kCheckpoint));
  manifest.set_lsn(kCheckpoint.lsn.get_offset());
  manifest.add_files()->set_path("store/CURRENT");
  consensus::ClusterRecord record;
  record.set_cluster_id(kBranch.cluster_id);
  record.set_format_version(1);
  record.mutable_configuration()->add_members()->set_name("main1");
  return {make_log_object(std::string(1000, 'x')),
          make_log_object("a short record"),
          manifest.SerializeAsString(),
          record.SerializeAsString(),
          std::string(view_bytes(kBranch)) + std::string(72, '\1'),
          archive::format_log_object_name(kBranch, Lsn{123'456'789'012}),
          archive::format_branch_id(kBranch)};
}

}  // namespace sitelog::fuzz
