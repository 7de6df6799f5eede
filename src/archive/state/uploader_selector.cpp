#include "archive/state/uploader_selector.h"

#include <algorithm>
#include <tuple>

namespace sitelog::archive {
namespace {

constexpr Duration kErrorTimeout = 2s;
constexpr Duration kUploadStallTimeout = 20s;  // For a request that hangs.
constexpr Duration kFailurePenalty = 30s;      // For this long, the other nodes are preferred.

}  // namespace

const consensus::LocationReport* NodeReport::find_location(const std::string& archive_site) const {
  const auto location = std::ranges::find(report.locations(), archive_site, &consensus::LocationReport::site);
  return location == report.locations().end() ? nullptr : &*location;
}

std::string UploaderSelector::choose_uploader(const consensus::ArchiveEntry& entry,
                                              const NodeReports& reports,
                                              const std::set<std::string>& unable_nodes, Lsn min_visible_lsn,
                                              bool is_behind, TimePoint now) {
  const auto current = reports.find(entry.uploader());
  const auto* location = current == reports.end() ? nullptr : current->second.find_location(entry.site());
  // An outage of the location is not the uploader's failure.
  const bool has_access = location != nullptr && location->access_error().empty();
  error_timer_.update(has_access && !location->upload_error().empty(), now);
  stall_detector_.update(Lsn{entry.end().lsn()}, has_access && is_behind ? Lsn::max() : Lsn{}, now);
  if (error_timer_.has_held_for(kErrorTimeout) || stall_detector_.is_stalled(kUploadStallTimeout))
    failure_times_[entry.uploader()] = now;
  std::erase_if(failure_times_, [&](const auto& failure) { return now - failure.second > kFailurePenalty; });

  // The lowest is the best. An uploader in another site would send the log across the link a second time.
  const auto best = std::ranges::min_element(reports, {}, [&](const NodeReports::value_type& candidate) {
    const auto& [name, node] = candidate;
    const consensus::LocationReport* own_location = node.find_location(entry.site());
    const auto failure = failure_times_.find(name);
    return std::tuple(own_location == nullptr,
                      own_location != nullptr && !own_location->access_error().empty(),
                      Lsn{node.report.visible_lsn()} < min_visible_lsn, unable_nodes.contains(name),
                      failure == failure_times_.end() ? TimePoint::min() : failure->second,
                      node.site != entry.site(), node.is_primary, name != entry.uploader());
  });
  if (best == reports.end() || best->second.find_location(entry.site()) == nullptr) return entry.uploader();
  if (best->first != entry.uploader()) {
    error_timer_.reset();
    stall_detector_.reset();
  }
  return best->first;
}

}  // namespace sitelog::archive
