#include "archive/format/restorable_ranges.h"

#include <algorithm>
#include <ranges>

#include "archive/format/object_download.h"
#include "consensus/record/epoch_range.h"
#include "copy/lsn_ranges.h"

namespace sitelog::archive {
namespace {

// One evaluation. It visits the bases from the newest to the oldest, and scans the log only as far back as
// they need.
class RangeSearch {
 public:
  RangeSearch(const Locations& locations, const std::set<std::string>& ignored_names, StoredLogScanner& log,
              std::vector<Branch> lineage, const consensus::ClusterRecord& record)
      : locations_(locations),
        ignored_names_(ignored_names),
        log_(log),
        lineage_(std::move(lineage)),
        history_(record) {}

  Result<Restorability> find_ranges(const RestorabilityQuery& query) {
    // Listed first, so that the log of a checkpoint that arrives meanwhile does not seem to be missing.
    const Result<std::vector<CheckpointName>> names = list_candidates(query.cut_lsn.value_or(Lsn::max()));
    SITELOG_RETURN_IF_ERROR(names);
    stored_log_ = merge_ranges(query.verified_log.value_or(LsnRanges{}));
    const Result<Lsn> end_lsn = !query.verified_log   ? find_log_end(locations_, lineage_)
                                : stored_log_.empty() ? lineage_.back().base_lsn
                                                      : stored_log_.back().end;
    SITELOG_RETURN_IF_ERROR(end_lsn);
    result_ = {.start_lsn = lineage_.back().base_lsn, .end_lsn = *end_lsn};
    const Lsn cut_lsn = query.cut_lsn.value_or(*end_lsn);
    scanned_lsn_ = query.verified_log ? Lsn{} : std::min(cut_lsn, *end_lsn);
    const auto is_finished = [&] {
      const RestorableRange* range = result_.find_range(cut_lsn);
      return !query.lists_all_ranges &&
             ((range != nullptr && range->missing_log.empty()) ||
              (replay_lsn_ < cut_lsn && !contains_range(stored_log_, {replay_lsn_, cut_lsn})));
    };
    for (const CheckpointName& name : *names) {
      if (!is_finished()) SITELOG_RETURN_IF_ERROR(examine_checkpoint(name));
    }
    if (!is_finished() && result_.start_lsn == Lsn{}) {
      SITELOG_RETURN_IF_ERROR(extend_scan(Lsn{}));
      if (contains_range(stored_log_, {Lsn{}, Lsn{1}}))
        result_.ranges.push_back({std::nullopt, Lsn{1}, stored_log_.front().end});
    }
    log_.evict_headers_below(scanned_lsn_);
    if (read_error_ && result_.find_range(cut_lsn) == nullptr) return tl::unexpected(*read_error_);
    return result_;
  }

 private:
  Result<std::vector<CheckpointName>> list_candidates(Lsn max_lsn) const {
    std::vector<CheckpointName> names;
    for (const Branch& branch : lineage_) {
      const Result<std::vector<CheckpointName>> listed = list_checkpoints(locations_, branch.id);
      SITELOG_RETURN_IF_ERROR(listed);
      std::ranges::copy_if(*listed, std::back_inserter(names), [&](const CheckpointName& name) {
        return name.lsn != Lsn{} && name.lsn <= max_lsn;
      });
      // A later checkpoint of the parent is of the discarded history.
      max_lsn = std::min(max_lsn, branch.fork_lsn);
    }
    std::ranges::sort(names, std::greater());
    return names;
  }

  Result<> extend_scan(Lsn lsn) {
    if (lsn >= scanned_lsn_) return {};
    return log_.list_stored_log(lineage_, {lsn, scanned_lsn_}).map([&](const LsnRanges& ranges) {
      stored_log_ = unite_ranges(stored_log_, ranges);
      scanned_lsn_ = lsn;
    });
  }

  // Returns the name of a chunk of `manifest` that no location lists, or an empty string.
  Result<std::string> find_missing_chunk(const CheckpointName& name, const CheckpointManifest& manifest) {
    const auto [chunks, is_new] = chunk_names_.try_emplace(format_chunk_name(name, ""));
    if (is_new) {
      Result<std::vector<std::string>> listed = list_objects(locations_, chunks->first);
      SITELOG_RETURN_IF_ERROR(listed);
      chunks->second = std::move(*listed);
    }
    for (const CheckpointFile& file : manifest.files()) {
      for (const std::string& hash : file.chunk_hashes()) {
        std::string chunk_name = format_chunk_name(name, hash);
        if (!std::ranges::binary_search(chunks->second, chunk_name) || ignored_names_.contains(chunk_name))
          return chunk_name;
      }
    }
    return std::string();
  }

  // A manifest of a release before 0.5.0 can need any earlier log that it does not carry.
  static LsnRanges list_required_log(const CheckpointName& name, const CheckpointManifest& manifest) {
    // parse_manifest has validated both lists.
    const auto parse = [](const auto& list) { return replication::parse_ranges(list).value(); };
    const LsnRanges stated = parse(manifest.required_log());
    return unite_ranges(
        stated.empty() ? subtract_ranges({{Lsn{}, name.lsn}}, parse(manifest.unarchived_ranges())) : stated,
        {{Lsn{name.lsn - Lsn{1}}, name.lsn}});
  }

  Result<> examine_checkpoint(const CheckpointName& name) {
    const auto reject = [&](std::string reason) -> Result<> {
      result_.rejected_checkpoints.push_back({name, std::move(reason)});
      return {};
    };
    if (ignored_names_.contains(format_manifest_name(name))) return reject("it has failed to load");
    const Result<CheckpointManifest> manifest = read_manifest(locations_, name);
    if (!manifest) {
      if (!is_missing_or_damaged(manifest.error())) read_error_ = manifest.error();
      return reject(manifest.error().message);
    }
    const Lsn last_byte_lsn{name.lsn - Lsn{1}};
    // The record of an epoch arrives before its log, but can arrive after a checkpoint.
    const bool is_epoch_pending =
        name.branch == lineage_.front().id && Epoch{manifest->epoch()} > history_.get_last_epoch();
    const bool is_pending = is_epoch_pending || name.lsn > result_.end_lsn;
    if (!is_epoch_pending &&
        !consensus::check_epoch_range(
            {Epoch{manifest->epoch()}, last_byte_lsn, name.lsn, manifest->claim_id()}, history_))
      return {};
    const Result<std::string> missing_chunk = find_missing_chunk(name, *manifest);
    SITELOG_RETURN_IF_ERROR(missing_chunk);
    if (!missing_chunk->empty()) return reject(fmt::format("{} is missing or damaged", *missing_chunk));

    const LsnRanges required_log = list_required_log(name, *manifest);
    SITELOG_RETURN_IF_ERROR(extend_scan(required_log.front().begin));
    replay_lsn_ = is_pending ? Lsn::max() : name.lsn;
    const LsnRanges missing_log =
        subtract_ranges(required_log, unite_ranges(stored_log_, {{result_.end_lsn, Lsn::max()}}));
    if (!missing_log.empty() && (is_pending || missing_log.back().end == name.lsn)) {
      return reject(fmt::format("no object has its log from LSN {} to LSN {}", missing_log.back().begin,
                                missing_log.back().end));
    }
    if (is_pending) {
      result_.pending_checkpoints.push_back(name);
    } else {
      result_.ranges.push_back({name, name.lsn,
                                std::ranges::upper_bound(stored_log_, last_byte_lsn, {}, &LsnRange::end)->end,
                                missing_log});
    }
    return {};
  }

  const Locations& locations_;
  const std::set<std::string>& ignored_names_;
  StoredLogScanner& log_;
  const std::vector<Branch> lineage_;
  const consensus::History history_;
  Restorability result_;
  Lsn scanned_lsn_;
  LsnRanges stored_log_;         // From `scanned_lsn_` to the cut.
  Lsn replay_lsn_ = Lsn::max();  // The replay from each remaining base needs the log from here on.
  std::map<std::string, std::vector<std::string>> chunk_names_;  // By the prefix of their month.
  std::optional<Error> read_error_;
};

Result<Restorability> describe_defect(const Error& error) {
  if (is_missing_or_damaged(error)) return Restorability{.defect = error.message};
  return tl::unexpected(error);
}

}  // namespace

const RestorableRange* Restorability::find_range(Lsn cut_lsn) const {
  const RestorableRange* incomplete_range = nullptr;
  for (const RestorableRange& range : ranges) {
    if (cut_lsn < range.first_lsn || range.last_lsn < cut_lsn) continue;
    if (range.missing_log.empty()) return &range;
    if (incomplete_range == nullptr) incomplete_range = &range;
  }
  return incomplete_range;
}

LsnRanges Restorability::list_cuts() const {
  LsnRanges cuts;
  for (const RestorableRange& range : std::views::reverse(ranges)) {
    if (cuts.empty() || cuts.back().end < range.first_lsn) cuts.push_back({range.first_lsn, range.last_lsn});
  }
  return cuts;
}

Result<Restorability> RestorabilityScanner::find_restorable_ranges(const RestorabilityQuery& query) {
  Result<std::vector<Branch>> lineage = read_lineage(locations_, branch_);
  if (!lineage) return describe_defect(lineage.error());
  const Result<consensus::ClusterRecord> record = read_newest_record(locations_, branch_);
  if (!record) return describe_defect(record.error());
  return RangeSearch(locations_, ignored_names_, log_, std::move(*lineage), *record).find_ranges(query);
}

}  // namespace sitelog::archive
