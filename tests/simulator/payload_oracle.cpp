#include "simulator/payload_oracle.h"

#include <algorithm>

#include "log/segment_file.h"
#include "simulator/violation.h"

namespace sitelog::simulator {
namespace {

// Reads a copy of the file system, so that it consumes no scheduled fault. It uses no code of the product's
// log.
class PayloadFinder {
 public:
  explicit PayloadFinder(const SimulatedDisk& disk) : disk_(disk), file_system_(disk.file_system) {
    file_system_.cancel_scheduled_faults();
    file_system_.end_read_errors();
    const auto names = file_system_.list_directory("/data/log");
    if (!names) return;
    for (const std::string& name : *names) {
      const auto segment_name = log::parse_segment_name(name.substr(0, name.find(".log") + 4));
      if (!segment_name || name.ends_with(".partial")) continue;
      files_.emplace_back(
          segment_name->start_lsn,
          get_or_throw(env::read_whole_file(file_system_, "/data/log/" + name, env::Caching::kBuffered)));
    }
  }

  bool is_in_log(const store::PayloadReference& payload) const {
    return std::ranges::any_of(files_, [&](const auto& file) {
      const auto& [start_lsn, bytes] = file;
      return start_lsn <= payload.address && payload.address - start_lsn < bytes.size() &&
             payload.matches(
                 store::make_payload(bytes.get_view().substr(payload.address - start_lsn, payload.size)));
    });
  }

  bool is_in_store(const store::PayloadReference& payload) const {
    if (disk_.store_damage == StoreDamage::kPreventsOpen) return false;
    const std::optional<std::string> bytes = get_or_throw(disk_.store.read_payload(payload.address));
    return bytes && payload.matches(store::make_payload(*bytes));
  }

 private:
  const SimulatedDisk& disk_;
  test_support::SimulatedFileSystem file_system_;
  std::vector<std::pair<Lsn, SharedBytes>> files_;
};

}  // namespace

std::vector<store::PayloadReference> list_intact_payloads(const SimulatedDisk& disk,
                                                          const store::Storage& new_store) {
  const PayloadFinder finder(disk);
  const store::StorageState state = new_store.get_applied_state();
  std::vector<store::PayloadReference> payloads;
  for (const store::KeySpace space : {store::KeySpace::kTransfer, store::KeySpace::kReservationEnd}) {
    get_or_throw(new_store.create_snapshot()->scan({space, ""}, [&](const store::Row& row) {
      const store::PayloadReference& payload = row.version.payload;
      if (payload.size == 0 || payload.address < state.payload_expiry_lsn) return true;
      const bool is_archived = overlaps_range(state.archive.ranges, {payload.address, payload.address + 1});
      if (finder.is_in_log(payload) || (!is_archived && finder.is_in_store(payload)))
        payloads.push_back(payload);
      return true;
    }));
  }
  return payloads;
}

void check_payloads_are_kept(const SimulatedDisk& disk,
                             const std::vector<store::PayloadReference>& payloads) {
  const PayloadFinder finder(disk);
  for (const store::PayloadReference& payload : payloads) {
    CHECK_INVARIANT(finder.is_in_log(payload) || finder.is_in_store(payload),
                    "the installation of a copy has deleted the intact payload at lsn={}", payload.address);
  }
}

}  // namespace sitelog::simulator
