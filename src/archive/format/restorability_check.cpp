#include "archive/format/restorability_check.h"

#include <algorithm>
#include <ranges>

#include "archive/format/archive_reader.h"
#include "archive/format/checkpoint_writer.h"
#include "archive/format/restorable_ranges.h"

namespace sitelog::archive {
namespace {

// Each site takes its own checkpoints, so the first ones after a gap start at slightly different times.
constexpr std::int64_t kMaxCheckpointDelayMs = 600'000;

class LocationCheck {
 public:
  LocationCheck(const std::shared_ptr<ObjectStore>& store, const VerificationOptions& options, Lsn due_lsn,
                const LocationDamage& damage)
      : store_(store),
        options_(options),
        due_lsn_(due_lsn),
        damage_(damage),
        scanner_({store}, options.branch, {.ignored_names = damage.object_names, .gaps = options.gaps}) {
    scan_location();
  }

  // Copies the oldest checkpoint of each contiguous part of the log, unless this location has its equivalent.
  void copy_checkpoints(const LocationCheck& source, VerificationReport& report) {
    if (!source.result_) return;
    Lsn covered_lsn;
    for (const RestorableRange& range : std::views::reverse(source.result_->ranges)) {
      if (!result_ || !result_->defect.empty()) return;
      if (!range.checkpoint || !range.missing_log.empty() || range.first_lsn > get_due_lsn() ||
          range.last_lsn <= std::exchange(covered_lsn, range.last_lsn) || has_equivalent_base(range))
        continue;
      ObjectProblem& problem = report.problems.emplace_back(ObjectProblem{
          store_->get_url(), format_manifest_name(*range.checkpoint),
          fmt::format("it is missing, and no other checkpoint restores LSN {}", range.first_lsn)});
      if (!options_.should_repair) continue;
      // The stores of a command wait between their own retries.
      const Result<> copied =
          copy_checkpoint({source.store_}, *range.checkpoint, *store_, {.first_retry_delay = Duration{}});
      problem.is_repaired = copied.has_value();
      if (!copied) problem.description += ", and its repair failed: " + copied.error().message;
      scan_location();
    }
  }

  void report_result(VerificationReport& report) const {
    const std::string& url = store_->get_url();
    if (!result_) {
      report.problems.push_back({.url = url,
                                 .subject = "the restorable ranges",
                                 .description = result_.error().message,
                                 .is_unreadable = true});
      return;
    }
    report.restorable_cuts[url] = result_->list_cuts();
    const RestorableRange* last_range = result_->find_range(get_due_lsn());
    const bool is_end_restorable = last_range != nullptr && last_range->missing_log.empty();
    const bool has_read_error = std::ranges::any_of(report.problems, &ObjectProblem::is_unreadable);
    for (const CheckpointName& name : damage_.checkpoints) {
      report.problems.push_back({url, format_manifest_name(name),
                                 is_end_restorable && !has_read_error
                                     ? "this checkpoint is damaged, and another base restores this "
                                       "location's end. Unless a copy of the "
                                       "archive has the damaged object, delete this manifest"
                                     : "this checkpoint is damaged, and no other one is known to replace it. "
                                       "Put the damaged object back "
                                       "from a copy of the archive, or move that object away, so that the "
                                       "nodes upload a new checkpoint"});
    }
    const bool has_problem = std::ranges::any_of(report.problems, [&](const ObjectProblem& problem) {
      return !problem.is_repaired && (problem.url.empty() || problem.url == url);
    });
    if (!has_problem && last_range != nullptr) check_last_epoch(report);
    if (has_problem || is_end_restorable || get_due_lsn() <= result_->start_lsn || find_awaited_checkpoint())
      return;
    report.problems.push_back(
        {url, fmt::format("the log up to LSN {}", get_due_lsn()),
         last_range == nullptr
             ? "no checkpoint of this location restores it"
             : "its checkpoints need log that no object has, so a restore can lose payloads"});
  }

 private:
  // A restore checks each frame against the newest record, and nothing else reveals that all locations lack
  // it.
  void check_last_epoch(VerificationReport& report) const {
    const Result<consensus::ClusterRecord> record = read_newest_record({store_}, options_.branch);
    const auto frames = record.and_then([&](const consensus::ClusterRecord&) {
      return ArchiveReader({store_}, options_.branch).read_frames(Lsn{get_due_lsn() - Lsn{1}}, 1);
    });
    if (frames && frames->front().get_epoch() <= Epoch{record->epoch()}) return;
    report.problems.push_back(
        {.url = store_->get_url(),
         .subject = format_record_prefix(options_.branch),
         .description = frames ? fmt::format("the record of epoch {} is missing", frames->front().get_epoch())
                               : frames.error().message,
         .is_unreadable = !frames});
  }

  void scan_location() { result_ = scanner_.find_restorable_ranges({.lists_all_ranges = true}); }
  // Uploads are concurrent, so objects beyond the due LSN can still be missing.
  Lsn get_due_lsn() const { return std::min(due_lsn_, result_->end_lsn); }

  // Returns a checkpoint that the log of a running archive is about to reach.
  std::optional<CheckpointName> find_awaited_checkpoint() const {
    if (!options_.is_archiving) return std::nullopt;
    if (!result_->ranges.empty() && result_->ranges.front().first_lsn > get_due_lsn())
      return result_->ranges.front().checkpoint;
    if (result_->pending_checkpoints.empty()) return std::nullopt;
    return result_->pending_checkpoints.back();
  }

  bool has_equivalent_base(const RestorableRange& other) const {
    const auto is_early_enough = [&](const std::optional<CheckpointName>& name) {
      return !name || name->unix_time_ms <= other.checkpoint.value().unix_time_ms + kMaxCheckpointDelayMs;
    };
    const std::optional<CheckpointName> awaited = find_awaited_checkpoint();
    if (awaited && other.last_lsn >= get_due_lsn() && is_early_enough(awaited)) return true;
    const Lsn cut_lsn = std::min(other.last_lsn, get_due_lsn());
    return std::ranges::any_of(result_->ranges, [&](const RestorableRange& range) {
      return range.first_lsn <= cut_lsn && cut_lsn <= range.last_lsn && range.missing_log.empty() &&
             (range.first_lsn <= other.first_lsn || is_early_enough(range.checkpoint));
    });
  }

  const std::shared_ptr<ObjectStore> store_;
  const VerificationOptions& options_;
  const Lsn due_lsn_;
  const LocationDamage& damage_;
  RestorabilityScanner scanner_;
  Result<Restorability> result_;
};

}  // namespace

void check_restorability(const Locations& locations, const VerificationOptions& options,
                         const std::vector<LocationDamage>& damage, VerificationReport& report) {
  std::vector<LocationCheck> checks;
  checks.reserve(locations.size());
  for (std::size_t index = 0; index < locations.size(); ++index)
    checks.emplace_back(locations[index], options, options.get_due_lsn(index), damage[index]);
  for (LocationCheck& check : checks) {
    for (const LocationCheck& source : checks) {
      if (&source != &check) check.copy_checkpoints(source, report);
    }
  }
  for (const LocationCheck& check : checks) check.report_result(report);
}

}  // namespace sitelog::archive
