#include "consensus/replica/boot_page.h"

#include <algorithm>

#include "base/check.h"
#include "base/mutation.h"

namespace sitelog::consensus {

void BootPage::record_saved_state(std::uint64_t promised_epoch, Epoch epoch, Lsn cut_lsn,
                                  std::uint64_t view_sequence) {
  SITELOG_CHECK(promised_epoch >= content_.promised_epoch && epoch >= content_.position.epoch,
                "promised_epoch={} epoch={} are below the page's promised_epoch={} epoch={}", promised_epoch,
                epoch, content_.promised_epoch, content_.position.epoch);
  SITELOG_CHECK(epoch > content_.position.epoch || view_sequence >= content_.view_sequence,
                "view_sequence={} is below the page's {}", view_sequence, content_.view_sequence);
  // Otherwise: the node is fenced and reports, its state file is rolled back, and with the same token it
  // acknowledges writes of the deposed primary.
  if (!is_mutated("page_omits_promise")) content_.promised_epoch = promised_epoch;
  // Otherwise: the node's acknowledgement of view 2 closes view 1, its state file is rolled back, and a
  // recovery counts it in view 1, under which the primary no longer commits.
  if (!is_mutated("page_omits_view")) content_.view_sequence = view_sequence;
  content_.position = {epoch, std::min(content_.position.lsn, cut_lsn)};
  recorded_lsn_ = std::min(recorded_lsn_, cut_lsn);
  has_saved_state_ = true;
  write_page();
}

void BootPage::record_lsn(Lsn lsn) {
  recorded_lsn_ = std::max(recorded_lsn_, lsn);
  if (lsn < content_.position.lsn || (lsn == content_.position.lsn && !content_.is_position_inherited))
    return;
  content_.position.lsn = lsn;
  content_.is_position_inherited = false;
  write_page();
}

void BootPage::limit_inherited_lsn(Lsn lsn) {
  const Lsn limit_lsn = std::max(lsn, recorded_lsn_);
  if (limit_lsn >= content_.position.lsn) return;
  content_.position.lsn = limit_lsn;
  write_page();
}

void BootPage::record_listing() {
  content_.is_token_listed = true;
  write_page();
}

void BootPage::write_page() {
  SITELOG_CHECK(has_saved_state_, "token={:016x} is not in the state file yet", content_.token);
  storage_.write_page(content_);
}

}  // namespace sitelog::consensus
