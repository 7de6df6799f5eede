#include "replication/copy/log_repairer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/timing.h"

namespace sitelog::replication {
namespace {

constexpr std::size_t kReadBytes = 256 * kKiB;
constexpr std::uint64_t kFailuresPerVerification = 10;
constexpr std::uint64_t kUnrepairableFailureCount = 3;
constexpr Duration kFetchTimeout = 60s;
constexpr Duration kRetryDelay = 1s;

}  // namespace

std::optional<LogRepairer::Damage> LogRepairer::find_damage(Lsn from_lsn) const {
  const Lsn end_lsn = log_.find_segment(from_lsn).value_or(log::SegmentInfo{}).end_lsn;
  for (Lsn lsn = from_lsn; lsn < end_lsn;) {
    const Result<Lsn> verified_lsn = log_.verify_frames(lsn, kReadBytes);
    if (!verified_lsn) {
      if (!log_.find_segment(lsn)) break;
      return Damage{lsn, verified_lsn.error().message};
    }
    lsn = *verified_lsn;
  }
  return std::nullopt;
}

std::vector<Lsn> LogRepairer::list_unrepairable_lsns(Lsn end_lsn) const {
  std::vector<Lsn> lsns;
  for (const auto& [start_lsn, damage] : damages_) {
    if (damage.failure_count >= kUnrepairableFailureCount && damage.lsn < end_lsn) lsns.push_back(damage.lsn);
  }
  return lsns;
}

void LogRepairer::handle_tick() {
  if (fetch_) return receive_frames();
  if (is_busy_) return;
  std::vector<Lsn> reports = log_.take_damage_reports();
  std::erase_if(reports, [&](Lsn start_lsn) { return damages_.contains(start_lsn); });
  if (!reports.empty()) return confirm_reports(std::move(reports));
  start_repair();
}

void LogRepairer::start_repair() {
  const auto next =
      std::ranges::min_element(damages_, {}, [](const auto& entry) { return entry.second.retry_time; });
  is_busy_ = next != damages_.end() && next->second.retry_time <= host_.get_time();
  if (!is_busy_) return;
  const Lsn lsn = next->second.lsn;
  const Lsn end_lsn =
      std::min(log_.find_segment(lsn).value_or(log::SegmentInfo{}).end_lsn, context_.commit_lsn);
  if (lsn >= end_lsn) return handle_failure(next->first, "it is not known to be committed");
  fetch_ = Fetch{.start_lsn = next->first,
                 .target_lsn = std::min(end_lsn, lsn + kReadBytes + env::kBlockBytes),
                 .max_lsn = end_lsn,
                 .receiver = std::make_unique<Receiver>(engine_, make_object(context_.history_id),
                                                        lsn.get_offset(), [this] { receive_frames(); }),
                 .assembler = FrameAssembler(lsn),
                 .deadline = host_.get_time() + kFetchTimeout};
  fetch_->receiver->set_sources(context_.sources);
  receive_frames();
}

void LogRepairer::confirm_reports(std::vector<Lsn> start_lsns) {
  is_busy_ = true;
  const auto find_damages = [this, lsns = std::move(start_lsns)] {
    DamageMap damages;
    for (const Lsn start_lsn : lsns) {
      if (std::optional<Damage> damage = find_damage(start_lsn))
        damages.emplace(start_lsn, std::move(*damage));
    }
    return damages;
  };
  host_.run_job(find_damages, [this](DamageMap damages) {
    for (const auto& [start_lsn, damage] : damages)
      spdlog::error("the log is damaged at lsn={}: {}", damage.lsn, damage.description);
    damages_.merge(damages);
    start_repair();
  });
}

void LogRepairer::receive_frames() {
  auto& [start_lsn, target_lsn, max_lsn, receiver, assembler, frames, deadline] = fetch_.value();
  for (SharedBytes bytes = receiver->take_bytes(); !bytes.empty(); bytes = receiver->take_bytes())
    assembler.append_bytes(bytes);
  while (assembler.get_lsn() < target_lsn) {
    const Lsn lsn = assembler.get_lsn();
    const Result<std::optional<log::Frame>> frame = assembler.take_frame();
    if (frame && !*frame) break;
    // An epoch and an LSN identify a frame, because one process wrote all the log of an epoch.
    if (frame && (*frame)->get_epoch() == context_.get_epoch_at(lsn)) {
      // The failed read covered kReadBytes or the first frame, and an unreadable block is only replaced
      // whole.
      if (frames.empty())
        target_lsn = std::clamp((*frame)->get_end_lsn() + env::kBlockBytes, target_lsn, max_lsn);
      frames.push_back(**frame);
    } else {
      assembler = FrameAssembler(lsn);
      receiver->report_damage(lsn.get_offset());
    }
  }
  if (assembler.get_lsn() < target_lsn && !receiver->have_all_holders_failed() &&
      host_.get_time() < deadline) {
    const std::uint64_t end_offset = std::max(target_lsn, assembler.get_required_lsn()).get_offset();
    return receiver->set_limits(end_offset, end_offset);
  }
  if (frames.empty()) {
    handle_failure(start_lsn, "no reachable member has an intact copy of it");
  } else {
    write_frames(start_lsn, frames);
  }
  fetch_.reset();
}

void LogRepairer::write_frames(Lsn start_lsn, const std::vector<log::Frame>& frames) {
  const Lsn lsn = frames.front().get_lsn();
  host_.run_job(
      [this, frames, lsn] { return log_.repair_frames(frames).map([&] { return find_damage(lsn); }); },
      [=, this, end_lsn = frames.back().get_end_lsn()](Result<std::optional<Damage>> remainder) {
        if (!remainder) return handle_failure(start_lsn, remainder.error().message);
        if (*remainder && (*remainder)->lsn == lsn)
          return handle_failure(start_lsn, "the disk did not keep the repair");
        spdlog::info("repaired the log from lsn={} to lsn={}", lsn, end_lsn);
        if (*remainder) {
          damages_[start_lsn] = std::move(**remainder);
        } else {
          damages_.erase(start_lsn);
          ++repaired_segment_count_;
          log_.report_damage(start_lsn);  // Its reports were ignored during the repair.
        }
        start_repair();
      });
}

// Trimming, or a truncation of uncommitted log, can have removed the damaged frame.
void LogRepairer::handle_failure(Lsn start_lsn, const std::string& reason) {
  const Damage damage = damages_.at(start_lsn);
  const auto verify_again = [this, start_lsn, damage] {
    const bool is_due =
        damage.failure_count % kFailuresPerVerification == 0 || !log_.find_segment(damage.lsn);
    return is_due ? find_damage(start_lsn) : damage;
  };
  host_.run_job(verify_again, [=, this](const std::optional<Damage>& current) {
    is_busy_ = false;
    damages_.erase(start_lsn);
    if (!current) return;
    if (damage.repair_error != reason)
      spdlog::error("cannot repair the log at lsn={} yet: {}", current->lsn, reason);
    damages_[start_lsn] = {current->lsn, current->description, reason, damage.failure_count + 1,
                           host_.get_time() + kRetryDelay};
  });
}

}  // namespace sitelog::replication
