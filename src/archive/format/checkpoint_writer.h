// Writes checkpoints to a location. The functions block.
//
// Invariants:
// - A failed request is repeated, and never makes an upload start again at its first chunk.
// - A manifest is written only after the location has listed each of its chunks.
#pragma once

#include <functional>
#include <stop_token>

#include "archive/format/checkpoint.h"

namespace sitelog::archive {

struct UploadControl {
  std::stop_token stop_token;
  std::function<void()> on_chunk_stored = [] {};
  // It doubles for each of a request's retries. Together they outlast an outage of 100 s.
  Duration first_retry_delay = std::chrono::milliseconds(100);
};

struct CheckpointUpload {
  BranchId branch;
  std::int64_t unix_time_ms = 0;
  LsnRanges unarchived_ranges;  // At frame boundaries.
  LsnRanges unrepairable_log;   // The checkpoint carries such frames unverified; any other damage fails it.
  // Checkpoints of this history in the location. They supply the segments that the node lacks or has damaged.
  std::vector<CheckpointName> earlier_checkpoints;
  bool may_omit_payloads = false;  // No member can supply the log that the node lacks.
};

// Takes a checkpoint of `origin`, verifies its files, and uploads them. It reads every chunk back, also one
// of an earlier checkpoint, and replaces it if it is damaged.
Result<CheckpointName> upload_checkpoint(ObjectStore& store, const replication::CopyDisk& disk,
                                         const replication::CopyOrigin& origin,
                                         const CheckpointUpload& upload, const UploadControl& control = {});

// Copies the checkpoint `name` from `sources` to `store`.
Result<> copy_checkpoint(const Locations& sources, const CheckpointName& name, ObjectStore& store,
                         const UploadControl& control = {});

// Returns the log that a checkpoint of `state` should carry: that of its payloads which no object holds. That
// includes the log of lost objects, of which a node can still have a part.
LsnRanges list_unarchived_payloads(const store::StorageState& state, const LsnRanges& unarchived_ranges);

// Returns whether `log` has an intact frame that `manifest` should carry, but lacks or has damaged.
// `payload_ranges` are those of list_unarchived_payloads, also for the next function.
bool can_improve_checkpoint(const CheckpointManifest& manifest, const log::Log& log,
                            const LsnRanges& payload_ranges);

// Returns whether `earlier_manifest` carries some of `payload_ranges` that `manifest` lacks.
bool has_omitted_payloads(const CheckpointManifest& manifest, const CheckpointManifest& earlier_manifest,
                          const LsnRanges& payload_ranges);

}  // namespace sitelog::archive
