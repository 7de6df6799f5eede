#include "copy/holder_set.h"

#include <algorithm>

#include "base/mutation.h"
#include "base/timing.h"

namespace sitelog::replication {
namespace {

constexpr Duration kTrialDuration = 3s;
// A low rate counts against the source only if the copy waits for it during this part of a trial.
constexpr double kMinWaitingFraction = 0.8;
// Another source repeats the complete store files, so it must promise to finish in half the time.
constexpr double kMinSpeedup = 2;

bool lacks_intact_store(const Holder& holder) { return holder.offer && holder.offer->lacks_intact_store(); }

}  // namespace

bool Holder::has_byte(const ByteRange& range, std::uint64_t offset) const {
  if (!offer) return false;
  if (range.checkpoint_id() == 0) return overlaps_range(log_ranges, {Lsn{offset}, Lsn{offset + 1}});
  return offer->has_checkpoint() &&
         !std::ranges::binary_search(offer->missing_file_indexes(), range.file_index());
}

Sources HolderSet::find_sources(const ByteRange& range, std::uint64_t offset) const {
  Sources sources{.min_rate = sources_.expected_rate / kSlowRateDivisor};
  for (std::size_t index = 0; index < sources_.peers.size(); ++index) {
    const std::string& name = sources_.peers[index].name();
    const auto holder = holders_.find(name);
    const bool is_offered = holder != holders_.end() && holder->second.has_byte(range, offset);
    if (is_offered && (index < sources_.initial_count || sources.holders.empty())) {
      sources.holders.push_back(name);
    } else if (range.checkpoint_id() == 0 && index >= sources_.initial_count) {
      sources.fallback_holders.push_back(name);
    }
  }
  return sources;
}

Holder& HolderSet::get_holder(const CopyPeer& peer) {
  Holder& holder = holders_[peer.name()];
  holder.peer = peer;
  return holder;
}

std::vector<Holder*> HolderSet::select_holders(const CopyProgress& progress) {
  std::vector<Holder*> selected;
  for (std::size_t index = 0; index < sources_.peers.size(); ++index) {
    if (index < sources_.initial_count || slow_duration_ != Duration{} || get_assigned().failure_count != 0 ||
        lacks_intact_store(get_assigned()) || sources_.peers[index].name() == progress.source().name())
      selected.push_back(&get_holder(sources_.peers[index]));
  }
  for (auto& [name, holder] : holders_) {
    if (std::ranges::count(selected, &holder) == 0) holder.offer.reset();
  }
  return selected;
}

bool HolderSet::has_peer(const CopyPeer& peer) const {
  return std::ranges::count(sources_.peers, peer.name(), &CopyPeer::name) != 0;
}

void HolderSet::forget_offers() {
  for (auto& [name, holder] : holders_) {
    holder.offer.reset();
    holder.has_poll_result = false;
    holder.poll_time = {};
  }
  source_outage_ = trial_duration_ = trial_waiting_time_ = slow_duration_ = {};
  faster_source_ = nullptr;
}

bool HolderSet::can_be_source(const Holder& holder) {
  return holder.offer && (!holder.offer->is_forwarding() || &holder == &get_assigned());
}

Holder* HolderSet::find_holder_of_store(const CheckpointState& state, const Holder* excluded,
                                        int max_failure_count) {
  for (Holder* holder : select_holders(state.progress)) {
    if (state.complete_bytes != 0 && holder != excluded && holder->failure_count <= max_failure_count &&
        can_be_source(*holder) && holder->offer.value().store_id() == state.progress.manifest().store_id()) {
      return holder;
    }
  }
  return nullptr;
}

const Holder* HolderSet::find_better_holder_of_checkpoint(const CopyProgress& progress) {
  const auto has_checkpoint = [&](const Holder& holder) {
    return can_be_source(holder) && holder.offer.value().has_checkpoint();
  };
  return has_checkpoint(get_assigned()) && !has_checkpoint(get_holder(progress.source())) ? &get_assigned()
                                                                                          : nullptr;
}

Holder* HolderSet::find_preferred_holder(const CopyProgress& progress) {
  std::vector<Holder*> holders = select_holders(progress);
  std::ranges::stable_sort(holders, {}, [](const Holder* holder) {
    return std::pair(lacks_intact_store(*holder), holder->failure_count);
  });
  for (Holder* holder : holders) {
    if (holder == &get_assigned() || can_be_source(*holder)) return holder;
    if (!holder->has_poll_result) break;
  }
  return nullptr;
}

void HolderSet::finish_trial(const CheckpointState& state) {
  const double trial_seconds = to_seconds(std::exchange(trial_duration_, {}));
  const double waiting_seconds = to_seconds(std::exchange(trial_waiting_time_, {}));
  const auto expected_rate = static_cast<double>(sources_.expected_rate);
  const auto complete_bytes = static_cast<double>(state.complete_bytes);
  const auto remaining_bytes = static_cast<double>(state.remaining_bytes);
  const double rate =
      std::max(1.0, (complete_bytes - static_cast<double>(trial_start_bytes_)) / trial_seconds);
  Holder& source = get_holder(state.progress.source());
  const bool is_slow = source.offer && waiting_seconds > kMinWaitingFraction * trial_seconds &&
                       rate * kSlowRateDivisor < expected_rate && remaining_bytes > 2 * trial_seconds * rate;
  source.slow_rate = is_slow ? std::optional(rate) : std::nullopt;
  slow_duration_ = is_slow ? slow_duration_ + kTrialDuration : Duration{};
  faster_source_ = nullptr;
  // It takes at least two trials, so that a pause of the source does not cost its files.
  if (slow_duration_ <= kTrialDuration + estimate_copy_duration(state.complete_bytes, sources_.is_awaited))
    return;
  // If the link is the limit, each holder is tried once and proves equally slow.
  double best_rate = rate * kMinSpeedup * (1 + complete_bytes / remaining_bytes);
  for (Holder* holder : select_holders(state.progress)) {
    const double other_rate = holder->slow_rate.value_or(expected_rate / 2);
    if (can_be_source(*holder) && holder->failure_count <= source.failure_count &&
        !holder->offer.value().has_checkpoint() && other_rate > best_rate)
      std::tie(faster_source_, best_rate) = std::pair(holder, other_rate);
  }
}

Holder* HolderSet::choose_new_source(const CheckpointState& state) {
  if (trial_duration_ == Duration{}) trial_start_bytes_ = state.complete_bytes;
  trial_duration_ += kTickInterval;
  if (state.is_waiting) trial_waiting_time_ += kTickInterval;
  if (trial_duration_ >= kTrialDuration) finish_trial(state);
  Holder& assigned = get_assigned();
  Holder* const preferred = find_preferred_holder(state.progress);
  if (!state.progress.has_manifest()) return preferred;

  Holder& source = get_holder(state.progress.source());
  const bool is_usable = can_be_source(source) && source.offer.value().open_error().empty();
  const bool has_progress = std::exchange(last_complete_bytes_, state.complete_bytes) != state.complete_bytes;
  const bool needs_source = state.needs_source || state.is_lost;
  const bool is_delivering = source.offer && (has_progress || !source.offer.value().is_forwarding() ||
                                              is_mutated("wait_for_idle_relay"));
  if (!needs_source || is_delivering) {
    forwarding_stall_ = {};
  } else if (source.offer) {
    forwarding_stall_ += kTickInterval;
  }
  if (!needs_source) {
    source_outage_ = {};
  } else if (is_usable) {
    // Two nodes that copy from each other take turns as the relay, so a turn alone does not end the outage.
    if (is_delivering) source_outage_ = {};
  } else if (std::ranges::any_of(holders_,
                                 [](const auto& entry) { return entry.second.offer.has_value(); })) {
    // The time for which this node is itself cut off says nothing about the source.
    source_outage_ += kTickInterval;
  }
  const int max_failure_count = preferred != nullptr ? preferred->failure_count : 0;
  Holder* const equivalent = find_holder_of_store(state, &source, max_failure_count);
  const bool is_awaited = sources_.is_awaited;
  // A turn as the relay ends before the timeout, so a new relay also counts the turns of its siblings.
  const bool is_relay = assigned.offer && !assigned.offer->is_forwarding();
  const Duration outage =
      is_relay && source.offer ? std::max(source_outage_, forwarding_stall_) : source_outage_;
  // The usual minimum covers a restart.
  if (outage > (is_awaited ? 1s : 10s) +
                   estimate_copy_duration(equivalent != nullptr ? 0 : state.complete_bytes, is_awaited))
    return equivalent != nullptr ? equivalent : preferred;
  if (state.is_lost) {
    if (Holder* holder = find_holder_of_store(state, nullptr, max_failure_count)) return holder;
    return source.offer || state.complete_bytes == 0 || !has_peer(source.peer) ? preferred : nullptr;
  }
  // A copy that crosses the link, and is less than half done, moves to this node's site.
  if (assigned.peer.site() == sources_.own_site && source.peer.site() != sources_.own_site &&
      !assigned.slow_rate && assigned.failure_count == 0 && state.remaining_bytes > state.complete_bytes) {
    return &assigned;
  }
  return state.remaining_bytes == 0 ? nullptr : faster_source_;
}

}  // namespace sitelog::replication
