#include "archive/format/verification.h"

#include <ranges>
#include <set>

#include "archive/format/archive_reader.h"
#include "archive/format/checkpoint.h"
#include "archive/format/object_download.h"
#include "archive/format/object_upload.h"
#include "archive/format/read_ahead.h"
#include "archive/format/restorability_check.h"
#include "copy/lsn_ranges.h"

namespace sitelog::archive {
namespace {

using ContentCheck = std::function<Result<>(const SharedBytes& bytes)>;

template <class Parser>
ContentCheck make_content_check(Parser parse) {
  return [parse](const SharedBytes& bytes) { return parse(bytes).map([](const auto&) {}); };
}

Result<std::uint64_t> inspect_copy(ObjectStore& store, const std::string& name, const ContentCheck& check) {
  return store.read_object(name).and_then(
      [&](const SharedBytes& bytes) { return check(bytes).map([&] { return bytes.size(); }); });
}

Result<LogObjectHeader> parse_named_object(const BranchId& branch, Lsn end_lsn, const SharedBytes& bytes) {
  return decode_log_object(bytes.get_view())
      .and_then([&](const LogObject& object) -> Result<LogObjectHeader> {
        if (object.header.branch == branch && object.header.end_lsn == end_lsn) return object.header;
        return make_error(ErrorCode::kCorruption, "it has the header of another object");
      });
}

// One log object in each location.
struct LogCopies {
  Lsn end_lsn;
  std::vector<Result<std::uint64_t>> sizes;
  std::vector<LogObjectHeader> headers;  // Valid where the size is.

  // Returns the valid copy with `chain` or, without one, the header on which all valid copies agree.
  std::optional<LogObjectHeader> select_header(const std::optional<Sha256>& chain) const {
    std::optional<LogObjectHeader> selected;
    for (std::size_t index = 0; index < headers.size(); ++index) {
      if (!sizes[index] || (chain && headers[index].compute_chain() != *chain)) continue;
      if (selected && *selected != headers[index]) return std::nullopt;
      selected = headers[index];
    }
    return selected;
  }
};

class Verifier {
 public:
  Verifier(const Locations& locations, VerificationOptions options)
      : locations_(locations), options_(std::move(options)), damage_(locations.size()) {}

  Result<VerificationReport> verify_history() {
    const Result<std::vector<Branch>> lineage = read_lineage(locations_, options_.branch);
    SITELOG_RETURN_IF_ERROR(lineage);
    report_.start_lsn = lineage->back().base_lsn;
    report_.end_lsn = options_.head ? options_.head->lsn : lineage->front().base_lsn;
    if (!options_.head) SITELOG_RETURN_IF_ERROR(load_gaps(*lineage));
    // The walk goes backwards, because each trusted object vouches for the one before it.
    expected_ = options_.head;
    const std::vector<BranchRange> ranges =
        list_branch_ranges(*lineage, options_.head ? options_.head->lsn : Lsn::max());
    for (const BranchRange& range : std::views::reverse(ranges)) SITELOG_RETURN_IF_ERROR(verify_log(range));
    for (const Branch& branch : *lineage) {
      SITELOG_RETURN_IF_ERROR(verify_descriptions(branch.id));
      for (std::size_t index = 0; index < locations_.size(); ++index)
        SITELOG_RETURN_IF_ERROR(verify_checkpoints(index, branch.id));
    }
    check_restorability(locations_, options_, damage_, report_);
    return report_;
  }

 private:
  // A manifest states the gaps that the cluster had logged before it.
  Result<> load_gaps(const std::vector<Branch>& lineage) {
    Lsn max_lsn = Lsn::max();
    for (const Branch& branch : lineage) {
      const Result<std::vector<CheckpointName>> names = list_checkpoints(locations_, branch.id);
      SITELOG_RETURN_IF_ERROR(names);
      for (const CheckpointName& name : std::views::reverse(*names)) {
        if (name.lsn > max_lsn) continue;
        const Result<CheckpointManifest> manifest = read_manifest(locations_, name);
        if (!manifest) continue;  // verify_checkpoints reports it.
        return replication::parse_ranges(manifest->unarchived_ranges()).map([&](const LsnRanges& gaps) {
          options_.gaps = intersect_ranges(gaps, {{Lsn{}, name.lsn}});
        });
      }
      max_lsn = std::min(max_lsn, branch.fork_lsn);
    }
    return {};
  }

  // Counts a valid copy, and replaces another by the first that passes `check`. Returns false if the copy is
  // known to be missing or damaged afterwards.
  //
  // Invariant: only a successful request shows that. After a failed one, the copy is unreadable.
  bool settle_copy(std::size_t index, const std::string& name, Result<std::uint64_t> size,
                   const ContentCheck& check) {
    ObjectStore& store = *locations_[index];
    // A read that still fails while the location answers means a bad disk block, which a new copy avoids.
    bool is_location_working = true;
    if (!size && size.error().code == ErrorCode::kIo) {
      is_location_working = store.list_directories("").has_value();
      if (is_location_working) size = inspect_copy(store, name, check);
    }
    if (size) {
      ++report_.object_count;
      report_.byte_count += *size;
      return true;
    }
    const Error& error = size.error();
    ObjectProblem& problem = report_.problems.emplace_back(
        ObjectProblem{.url = store.get_url(),
                      .subject = name,
                      .description = error.code == ErrorCode::kNotFound ? "it is missing" : error.message,
                      .is_unreadable = !is_missing_or_damaged(error)});
    // A later release's object is no damage.
    if (options_.should_repair && is_location_working && error.code != ErrorCode::kUnsupportedVersion)
      repair_copy(store, error.code == ErrorCode::kNotFound, check, problem);
    if (problem.is_repaired || problem.is_unreadable) return true;
    damage_[index].object_names.insert(name);
    return false;
  }

  void repair_copy(ObjectStore& store, bool is_missing, const ContentCheck& check,
                   ObjectProblem& problem) const {
    const std::string& name = problem.subject;
    Locations sources = locations_;
    std::erase_if(sources, [&](const auto& source) { return source.get() == &store; });
    const Result<SharedBytes> valid_bytes = download_object(
        sources, name, [&](const SharedBytes& bytes) { return check(bytes).map([&] { return bytes; }); });
    if (!valid_bytes) {
      if (problem.is_unreadable) return;
      problem.description += is_missing_or_damaged(valid_bytes.error())
                                 ? ", and no location has a valid copy"
                                 : ", and its repair failed: " + valid_bytes.error().message;
      return;
    }
    const Result<> repaired = is_missing ? upload_object(store, name, valid_bytes->get_view(), check)
                                         : replace_object(store, name, valid_bytes->get_view());
    problem.is_repaired = repaired.has_value();
    if (!repaired) problem.description += ", and its repair failed: " + repaired.error().message;
  }

  bool verify_copy(std::size_t index, const std::string& name, const ContentCheck& check) {
    return settle_copy(index, name, inspect_copy(*locations_[index], name, check), check);
  }

  // The chain need not continue across a gap, because the operator can skip objects that are lost everywhere.
  void report_missing_log(Lsn start_lsn, Lsn end_lsn) {
    for (const LsnRange range : subtract_ranges({{start_lsn, end_lsn}}, options_.gaps)) {
      report_.problems.push_back(
          {"", fmt::format("the log from LSN {} to LSN {}", range.begin, range.end), "no location has it"});
    }
  }

  Result<> verify_log(const BranchRange& range) {
    const BranchId& branch = range.branch.id;
    std::vector<Lsn> end_lsns;
    for (const auto& store : locations_) {
      const Result<std::vector<Lsn>> listed =
          list_log_objects(*store, branch, range.branch.base_lsn, SIZE_MAX);
      SITELOG_RETURN_IF_ERROR(listed);
      std::ranges::copy_if(*listed, std::back_inserter(end_lsns), [&](Lsn lsn) {
        return lsn <= range.end_lsn && !overlaps_range(options_.gaps, {Lsn{lsn - Lsn{1}}, lsn});
      });
    }
    std::ranges::sort(end_lsns, std::greater());
    end_lsns.erase(std::unique(end_lsns.begin(), end_lsns.end()), end_lsns.end());
    if (!end_lsns.empty()) report_.end_lsn = std::max(report_.end_lsn, end_lsns.front());

    ReadAhead<LogCopies> objects(end_lsns, [&](Lsn end_lsn) {
      LogCopies copies{end_lsn};
      for (const auto& store : locations_) {
        LogObjectHeader& header = copies.headers.emplace_back();
        copies.sizes.push_back(
            inspect_copy(*store, format_log_object_name(branch, end_lsn), [&](const SharedBytes& bytes) {
              return parse_named_object(branch, end_lsn, bytes).map([&](const auto& parsed) {
                header = parsed;
              });
            }));
      }
      return copies;
    });
    while (std::optional<LogCopies> copies = objects.take_next())
      verify_log_object(branch, std::move(*copies));

    if (expected_ && expected_->chain != range.branch.base_chain) {
      if (expected_->lsn > range.branch.base_lsn) {
        report_missing_log(range.branch.base_lsn, expected_->lsn);
      } else {
        report_.problems.push_back(
            {"", format_branch_object_name(branch), "the hash chain does not start at it"});
      }
    }
    expected_ = {range.branch.base_lsn, range.branch.base_chain};
    return {};
  }

  void verify_log_object(const BranchId& branch, LogCopies copies) {
    const std::string name = format_log_object_name(branch, copies.end_lsn);
    if (expected_ && copies.end_lsn > expected_->lsn) {
      report_.problems.push_back({"", name, "it overlaps the next object, and is not in the hash chain"});
      return;
    }
    // If the chain continues over log that no object holds, that log was never archived.
    std::optional<LogObjectHeader> header = expected_ ? copies.select_header(expected_->chain) : std::nullopt;
    if (!header && (!expected_ || copies.end_lsn < expected_->lsn)) {
      // A copy that could not be read may be the one that the chain names.
      if (expected_ && std::ranges::any_of(copies.sizes, [](const auto& size) { return size.has_value(); }))
        report_missing_log(copies.end_lsn, expected_->lsn);
      header = copies.select_header(std::nullopt);
    }
    const bool was_unread =
        std::ranges::none_of(copies.sizes, [](const auto& size) { return size.has_value(); });
    const ContentCheck check = [&](const SharedBytes& bytes) {
      return parse_named_object(branch, copies.end_lsn, bytes).and_then([&](const auto& parsed) -> Result<> {
        // Otherwise: the first successful read after an outage has no header to match, and counts as damaged.
        if (was_unread && !header &&
            (!expected_ || copies.end_lsn < expected_->lsn || parsed.compute_chain() == expected_->chain))
          header = parsed;
        return parsed == header ? Result<>() : make_chain_error();
      });
    };
    for (std::size_t index = 0; index < locations_.size(); ++index) {
      if (copies.sizes[index] && copies.headers[index] != header) copies.sizes[index] = make_chain_error();
      if (copies.end_lsn <= options_.get_due_lsn(index)) settle_copy(index, name, copies.sizes[index], check);
    }
    expected_.reset();
    if (header) expected_ = {header->start_lsn, header->previous_chain};
  }

  static tl::unexpected<Error> make_chain_error() {
    return make_error(ErrorCode::kCorruption, "the hash chain does not confirm its content");
  }

  Result<> verify_descriptions(const BranchId& branch) {
    const Result<std::vector<std::string>> record_names =
        list_objects(locations_, format_record_prefix(branch));
    SITELOG_RETURN_IF_ERROR(record_names);
    if (record_names->empty() && branch == options_.branch)
      report_.problems.push_back({"", format_record_prefix(branch), "no location has a cluster record"});
    for (std::size_t index = 0; index < locations_.size(); ++index) {
      verify_copy(index, format_branch_object_name(branch),
                  make_content_check(std::bind_front(parse_branch_object, branch)));
      // An uploader writes only the records of the epochs in which it works, and each has the history of the
      // earlier ones. So a location needs just the newest, or any one if a later branch has that history.
      Result<std::vector<std::string>> names =
          list_objects({locations_[index]}, format_record_prefix(branch));
      SITELOG_RETURN_IF_ERROR(names);
      if (!record_names->empty() &&
          (names->empty() || (branch == options_.branch && names->back() < record_names->back())))
        names->push_back(record_names->back());
      for (const std::string& name : *names) {
        verify_copy(index, name, [&](const SharedBytes& bytes) -> Result<> {
          const Result<consensus::ClusterRecord> record = parse_record_object(branch, name, bytes);
          if (record || is_of_later_release(branch, record.error())) return {};
          return tl::unexpected(record.error());
        });
      }
    }
    return {};
  }

  // After the way back from a finalized upgrade, the discarded part of an ancestor has such objects.
  bool is_of_later_release(const BranchId& branch, const Error& error) const {
    return branch != options_.branch && error.code == ErrorCode::kUnsupportedVersion;
  }

  // Each location has the checkpoints of its own site, so another one rarely has a copy.
  Result<> verify_checkpoints(std::size_t index, const BranchId& branch) {
    const Result<std::vector<CheckpointName>> names = list_checkpoints({locations_[index]}, branch);
    SITELOG_RETURN_IF_ERROR(names);
    std::map<std::string, bool> may_be_intact_by_chunk;
    for (const CheckpointName& name : *names) {
      CheckpointManifest manifest;  // Stays empty only if verify_copy reports a problem.
      bool may_be_intact =
          verify_copy(index, format_manifest_name(name), [&](const SharedBytes& bytes) -> Result<> {
            Result<CheckpointManifest> parsed = parse_manifest(name, bytes);
            if (parsed) manifest = std::move(*parsed);
            if (parsed || is_of_later_release(branch, parsed.error())) return {};
            return tl::unexpected(parsed.error());
          });
      for (const CheckpointFile& file : manifest.files()) {
        for (const std::string& hash : file.chunk_hashes()) {
          const auto [entry, is_new] = may_be_intact_by_chunk.try_emplace(format_chunk_name(name, hash));
          if (is_new)
            entry->second =
                verify_copy(index, entry->first, make_content_check(std::bind_front(check_chunk, hash)));
          may_be_intact &= entry->second;
        }
      }
      if (!may_be_intact) damage_[index].checkpoints.push_back(name);
    }
    return {};
  }

  const Locations& locations_;
  VerificationOptions options_;
  std::vector<LocationDamage> damage_;  // By location.
  VerificationReport report_;
  std::optional<ChainPoint> expected_;  // Of the next older object. Unset after one without a valid copy.
};

}  // namespace

Result<VerificationReport> verify_archive(const Locations& locations, const VerificationOptions& options) {
  return Verifier(locations, options).verify_history();
}

}  // namespace sitelog::archive
