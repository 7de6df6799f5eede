// The mutations of the protocol model. Each removes one rule of the design.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace sitelog::model {

enum class Mutation : std::uint8_t {
  kNone,
  kTruncateAtOpen,
  kTrustZeroedEnd,
  kTrustSavedBound,
  kOmitPageFromBound,
  kStartPageAtZero,
  kPageOmitsPromise,
  kPageOmitsView,
  kRepairBeforeSavingBound,
  kLimitByLastIntactEntry,
  kSaveViewBeforeLog,
  kPageOmitsAck,
  kLowerBoundForEarlierProcess,
  kLowerBoundBelowAck,
  kRepairFromOtherHistory,
  kRestoreMemorySnapshot,
  kCountBarrierOfOtherToken,
  kCountAckOfOtherToken,
  kCloseOnOneSave,
  kCloseFreezeByNodes,
  kCommitUnderNewestView,
  kCommitWithoutGuard,
  kPageOmitsConfirmation,
  kBarrierUnderNewestView,
  kBarrierWithoutGuard,
  kAddIneligibleVoter,
  kRecordOlderView,
  kRecordDuringClaim,
  kLeadWithShortLog,
  kIgnoreFaultyRange,
  kAttestLaterProcess,
  kUseNextConfiguration,
  kIgnoreRemovedVoters,
  kRebuildWithOneRound,
  kCountReporterWithNewerView,
  kAttestBeforeView,
  kAttestOtherDirectory,
  kTrustRebootedReport,
  kTolerateOneRollback,
  kRebuildWithReportedView,
  kUseViewOlderThanRecord,
  kSkipViewCommitLsn,
  kAwaitOnlyVoters,
  kAcceptReportBeforePrimary,
  kSkipRepairs,
  kAcceptUnreadableLog,
  kFallbackListsLoss,
  kFallbackOmitsCommitLsn,
  kTrustUnprovenTokens,
  kRebuildUnclaimed,
};

struct NamedMutation {
  Mutation mutation;
  std::string_view name;
  // A schedule that violates an invariant under this mutation. After a change of the model, find new ones
  // with `recovery_model --mutation all --seeds 10000000`.
  std::uint64_t seed;
};

inline constexpr auto kMutations = std::to_array<NamedMutation>({
    {Mutation::kTruncateAtOpen, "truncate_at_open", 58},
    {Mutation::kTrustZeroedEnd, "trust_zeroed_end", 284},
    {Mutation::kTrustSavedBound, "trust_saved_bound", 13180},
    {Mutation::kOmitPageFromBound, "omit_page_from_bound", 312},
    {Mutation::kStartPageAtZero, "start_page_at_zero", 284},
    {Mutation::kPageOmitsPromise, "page_omits_promise", 5530},
    {Mutation::kPageOmitsView, "page_omits_view", 832},
    {Mutation::kRepairBeforeSavingBound, "repair_before_saving_bound", 890},
    {Mutation::kLimitByLastIntactEntry, "limit_by_last_intact_entry", 254},
    {Mutation::kSaveViewBeforeLog, "save_view_before_log", 9631},
    {Mutation::kPageOmitsAck, "page_omits_ack", 95},
    {Mutation::kLowerBoundForEarlierProcess, "lower_bound_for_earlier_process", 7387},
    {Mutation::kLowerBoundBelowAck, "lower_bound_below_ack", 4128},
    {Mutation::kRepairFromOtherHistory, "repair_from_other_history", 98080},
    {Mutation::kRestoreMemorySnapshot, "restore_memory_snapshot", 20},
    {Mutation::kCountBarrierOfOtherToken, "count_barrier_of_other_token", 87},
    {Mutation::kCountAckOfOtherToken, "count_ack_of_other_token", 87},
    {Mutation::kCloseOnOneSave, "close_on_one_save", 87},
    {Mutation::kCloseFreezeByNodes, "close_freeze_by_nodes", 153},
    {Mutation::kCommitUnderNewestView, "commit_under_newest_view", 2},
    {Mutation::kCommitWithoutGuard, "commit_without_guard", 33},
    {Mutation::kPageOmitsConfirmation, "page_omits_confirmation", 20},
    {Mutation::kBarrierUnderNewestView, "barrier_under_newest_view", 709},
    {Mutation::kBarrierWithoutGuard, "barrier_without_guard", 1147},
    {Mutation::kAddIneligibleVoter, "add_ineligible_voter", 5086},
    {Mutation::kRecordOlderView, "record_older_view", 651},
    {Mutation::kRecordDuringClaim, "record_during_claim", 148},
    {Mutation::kLeadWithShortLog, "lead_with_short_log", 311},
    {Mutation::kIgnoreFaultyRange, "ignore_faulty_range", 11},
    {Mutation::kAttestLaterProcess, "attest_later_process", 39},
    {Mutation::kUseNextConfiguration, "use_next_configuration", 2},
    {Mutation::kIgnoreRemovedVoters, "ignore_removed_voters", 39},
    {Mutation::kRebuildWithOneRound, "rebuild_with_one_round", 153868},
    {Mutation::kCountReporterWithNewerView, "count_reporter_with_newer_view", 43},
    {Mutation::kAttestBeforeView, "attest_before_view", 23226},
    {Mutation::kAttestOtherDirectory, "attest_other_directory", 21},
    {Mutation::kTrustRebootedReport, "trust_rebooted_report", 37},
    {Mutation::kTolerateOneRollback, "tolerate_one_rollback", 82},
    {Mutation::kRebuildWithReportedView, "rebuild_with_reported_view", 2840},
    {Mutation::kUseViewOlderThanRecord, "use_view_older_than_record", 33},
    {Mutation::kSkipViewCommitLsn, "skip_view_commit_lsn", 0},
    {Mutation::kAwaitOnlyVoters, "await_only_voters", 3386},
    {Mutation::kAcceptReportBeforePrimary, "accept_report_before_primary", 213883},
    {Mutation::kSkipRepairs, "skip_repairs", 838},
    {Mutation::kAcceptUnreadableLog, "accept_unreadable_log", 838},
    {Mutation::kFallbackListsLoss, "fallback_lists_loss", 1590},
    {Mutation::kFallbackOmitsCommitLsn, "fallback_omits_commit_lsn", 5135161},
    {Mutation::kTrustUnprovenTokens, "trust_unproven_tokens", 219},
    {Mutation::kRebuildUnclaimed, "rebuild_unclaimed", 9},
});

}  // namespace sitelog::model
