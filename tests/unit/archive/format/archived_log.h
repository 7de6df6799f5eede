#pragma once

#include <random>

#include "archive/format/archive_reader.h"
#include "archive/format/checkpoint.h"
#include "archive/format/object_upload.h"
#include "base/encoding.h"
#include "copy/lsn_ranges.h"
#include "env/checksummed_file.h"
#include "support/faulty_object_store.h"

namespace sitelog::archive {

// A seeded log, and its objects in two locations. Log time is the frame's LSN.
struct ArchivedLog {
  ArchivedLog() { start_branch({.id = {7, Epoch{0}, 0}}); }

  void start_branch(const Branch& new_branch) {
    branch = new_branch;
    chain = branch.base_chain;
    bytes.resize(branch.base_lsn.get_offset());
    for (const auto& store : stores) get_or_throw(upload_branch(*store, branch));
  }

  std::vector<log::Frame> make_frames(const std::vector<std::size_t>& record_sizes, bool is_compressible) {
    std::vector<log::Frame> frames;
    for (const std::size_t size : record_sizes) {
      std::string record(size, 'x');
      if (!is_compressible) std::ranges::generate(record, std::ref(random));
      const Lsn lsn{bytes.size()};
      builder.start_frame(lsn, 0);
      builder.append_record(record);
      frames.push_back(builder.seal({Epoch{1}, lsn, static_cast<std::int64_t>(lsn.get_offset())}));
      bytes += frames.back().get_bytes().get_view();
    }
    return frames;
  }

  EncodedLogObject add_object(const std::vector<std::size_t>& record_sizes, bool is_compressible = false) {
    EncodedLogObject object(branch.id, make_frames(record_sizes, is_compressible));
    object.set_previous_chain(chain);
    chain = object.get_header().compute_chain();
    for (const auto& store : stores) get_or_throw(upload_log_object(*store, object));
    return object;
  }

  // Stores a cluster record by which epoch 1 wrote all log.
  void add_record() {
    consensus::ClusterRecord record;
    record.set_cluster_id(branch.id.cluster_id);
    record.set_epoch(1);
    record.add_history()->set_epoch(1);
    for (const auto& store : stores) get_or_throw(upload_record(*store, branch.id, record));
  }

  static std::string format_only_chunk_name(const CheckpointName& name) {
    return format_chunk_name(name, view_bytes(compute_sha256(format_manifest_name(name))));
  }

  // Stores a checkpoint with one chunk in one location.
  CheckpointName add_checkpoint(std::size_t store_index, Lsn lsn, const LsnRanges& required_log) {
    const CheckpointName name{lsn, 1, branch.id};
    CheckpointManifest manifest;
    manifest.set_name(format_manifest_name(name));
    manifest.set_epoch(1);
    manifest.set_lsn(lsn.get_offset());
    const LsnRanges earlier_log =
        branch.parent ? LsnRanges{} : subtract_ranges({{Lsn{}, branch.base_lsn}}, {});
    *manifest.mutable_unarchived_ranges() = replication::encode_ranges(unite_ranges(earlier_log, gaps));
    *manifest.mutable_required_log() = replication::encode_ranges(required_log);
    CheckpointFile& file = *manifest.add_files();
    file.set_path("store/CURRENT");
    file.add_chunk_hashes(std::string(view_bytes(compute_sha256(manifest.name()))));
    ObjectStore& store = *stores.at(store_index);
    get_or_throw(upload_object(store, format_only_chunk_name(name), manifest.name()));
    get_or_throw(
        upload_object(store, manifest.name(), env::encode_checksummed_file(1, manifest.SerializeAsString())));
    return name;
  }
  CheckpointName add_checkpoint(std::size_t store_index, Lsn lsn) {
    return add_checkpoint(store_index, lsn, {{Lsn{lsn - Lsn{1}}, lsn}});
  }

  Locations get_locations() const { return {stores.begin(), stores.end()}; }

  std::array<std::shared_ptr<test_support::FaultyObjectStore>, 2> stores{
      std::make_shared<test_support::FaultyObjectStore>("first://"),
      std::make_shared<test_support::FaultyObjectStore>("second://")};
  Branch branch;
  Sha256 chain{};
  LsnRanges gaps;  // For the next checkpoint.
  std::string bytes;
  log::FrameBuilder builder;
  std::mt19937 random{1};
};

}  // namespace sitelog::archive
