#include "consensus/record/epoch_list.h"

#include <algorithm>
#include <map>
#include <span>
#include <string>
#include <utility>

namespace sitelog::consensus {
namespace {

constexpr std::int64_t kMillisecondsPerSecond = 1000;
constexpr std::string_view kArchivedCause = "no longer recorded";

EpochEntry make_shared_fields(const EpochView& view) {
  EpochEntry entry;
  entry.set_primary(std::string(view.primary));
  entry.set_is_forced(view.is_forced);
  entry.set_cause(std::string(view.is_forced ? view.cause : kArchivedCause));
  if (view.configuration != nullptr) *entry.mutable_configuration() = *view.configuration;
  return entry;
}

// Appends `epochs`, which follow `previous`, the archive's last epoch.
void extend_archive(EpochArchive& archive, EpochView previous, std::span<const EpochView> epochs) {
  std::map<std::string, std::size_t> indexes;
  for (const EpochEntry& entry : archive.shared_fields())
    indexes.emplace(entry.SerializeAsString(), indexes.size());
  for (const EpochView& view : epochs) {
    EpochEntry entry = make_shared_fields(view);
    const auto [index, is_new] = indexes.emplace(entry.SerializeAsString(), indexes.size());
    if (is_new) *archive.add_shared_fields() = std::move(entry);
    archive.add_shared_field_indexes(static_cast<std::uint32_t>(index->second));
    archive.add_epoch_deltas(get_number(view.epoch) - get_number(previous.epoch));
    archive.add_start_lsn_deltas(
        static_cast<std::int64_t>(view.start_lsn.get_offset() - previous.start_lsn.get_offset()));
    archive.add_unix_time_deltas_s(view.unix_time_ms / kMillisecondsPerSecond -
                                   previous.unix_time_ms / kMillisecondsPerSecond);
    previous = view;
  }
}

}  // namespace

Result<> check_epoch_archive(const EpochArchive& archive) {
  const int epoch_count = archive.epoch_deltas_size();
  const auto is_valid_index = [&](std::uint32_t index) {
    return std::cmp_less(index, archive.shared_fields_size());
  };
  if (archive.shared_field_indexes_size() == epoch_count && archive.start_lsn_deltas_size() == epoch_count &&
      archive.unix_time_deltas_s_size() == epoch_count &&
      std::ranges::all_of(archive.shared_field_indexes(), is_valid_index)) {
    return {};
  }
  return make_error(ErrorCode::kCorruption, "the cluster record's {} archived epochs are malformed",
                    epoch_count);
}

std::vector<EpochView> list_epochs(const ClusterRecord& record) {
  const EpochArchive& archive = record.archive();
  std::vector<EpochView> epochs;
  epochs.reserve(static_cast<std::size_t>(archive.epoch_deltas_size()) + record.history().size());
  EpochView view;
  const auto add_epoch = [&](const EpochEntry& entry) {
    view.primary = entry.primary();
    view.is_forced = entry.is_forced();
    view.cause = entry.cause();
    if (entry.has_configuration()) view.configuration = &entry.configuration();
    epochs.push_back(view);
  };
  for (int index = 0; index < archive.epoch_deltas_size(); ++index) {
    view.epoch = Epoch{get_number(view.epoch) + archive.epoch_deltas(index)};
    view.start_lsn = view.start_lsn + static_cast<std::uint64_t>(archive.start_lsn_deltas().at(index));
    // Unsigned, because no decision reads the time, and so any value is valid.
    const auto time_delta_s = static_cast<std::uint64_t>(archive.unix_time_deltas_s().at(index));
    view.unix_time_ms = static_cast<std::int64_t>(view.unix_time_ms + time_delta_s * kMillisecondsPerSecond);
    add_epoch(archive.shared_fields().at(static_cast<int>(archive.shared_field_indexes().at(index))));
  }
  for (const EpochEntry& entry : record.history()) {
    view.epoch = Epoch{entry.epoch()};
    view.start_lsn = Lsn{entry.start_lsn()};
    view.unix_time_ms = entry.unix_time_ms();
    view.claim_id = entry.claim_id();
    add_epoch(entry);
  }
  return epochs;
}

void archive_epochs(ClusterRecord& record, std::size_t max_recent_bytes) {
  int old_count = record.history_size();
  for (std::size_t byte_count = 0; old_count > 0; --old_count) {
    byte_count += record.history(old_count - 1).ByteSizeLong();
    if (byte_count > max_recent_bytes && old_count < record.history_size()) break;
  }
  if (old_count == 0) return;

  const std::vector<EpochView> epochs = list_epochs(record);
  const std::size_t archived_count = record.archive().epoch_deltas().size();
  extend_archive(*record.mutable_archive(), archived_count == 0 ? EpochView{} : epochs[archived_count - 1],
                 std::span(epochs).subspan(archived_count, static_cast<std::size_t>(old_count)));
  record.mutable_history()->DeleteSubrange(0, old_count);
}

void copy_epochs(const ClusterRecord& source, Epoch last_epoch, ClusterRecord& target) {
  std::vector<EpochView> archived_epochs = list_epochs(source);
  std::erase_if(archived_epochs,
                [&](const EpochView& view) { return view.claim_id || view.epoch > last_epoch; });
  if (!archived_epochs.empty()) extend_archive(*target.mutable_archive(), {}, archived_epochs);
  for (const EpochEntry& entry : source.history()) {
    if (Epoch{entry.epoch()} <= last_epoch) *target.add_history() = entry;
  }
  for (const RecordRebuild& rebuild : source.rebuilds()) {
    if (Epoch{rebuild.fence_epoch()} < last_epoch) *target.add_rebuilds() = rebuild;
  }
}

}  // namespace sitelog::consensus
