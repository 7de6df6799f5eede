// A node's record of what it has told others, kept in memory that outlives its process but not its host's
// boot. A disk cannot reveal its own rollback; the page does, and a reboot that could hide one destroys it.
#pragma once

#include <cstdint>
#include <optional>

#include "base/types.h"

namespace sitelog::consensus {

struct BootPageContent {
  std::uint64_t token = 0;
  std::uint64_t directory_id = 0;
  std::uint64_t promised_epoch = 0;  // The `fence_epoch` of the saved record.
  // The epoch of the saved record, and the highest LSN on that epoch's history that any process with `token`
  // acknowledged, reported to a recovery or committed.
  Position position;
  std::uint64_t view_sequence = 0;  // Of the saved view of `position.epoch`, or 0.
  bool is_token_listed = false;     // The node has had all log that was committed when a view listed `token`.
  // `position` is only the bound of a log that was damaged when the page was created. It can be too high.
  bool is_position_inherited = false;

  bool operator==(const BootPageContent&) const = default;
};

class BootPageStorage {
 public:
  virtual ~BootPageStorage() = default;

  // Returns nullopt unless a page was written since the host booted.
  virtual std::optional<BootPageContent> read_page() const = 0;
  // Atomic if the process is killed. Runs before every acknowledgement, so it makes no system call.
  virtual void write_page(const BootPageContent& content) = 0;
};

// The page lasts as long as this object.
class MemoryBootPageStorage final : public BootPageStorage {
 public:
  std::optional<BootPageContent> read_page() const override { return content_; }
  void write_page(const BootPageContent& content) override { content_ = content; }
  void erase() { content_.reset(); }

 private:
  std::optional<BootPageContent> content_;
};

// Invariant: the page is updated after the disk holds a promise or a view, and before another process can
// learn of that promise, view or LSN. So a disk that lacks any of them has lost it.
class BootPage {
 public:
  // Writes nothing until record_saved_state: a new directory id must reach the disk first.
  BootPage(BootPageStorage& storage, const BootPageContent& content) : storage_(storage), content_(content) {}

  const BootPageContent& get_content() const { return content_; }

  // The state file durably holds these values. `cut_lsn` is where its history ends the log of the page's
  // previous epoch.
  void record_saved_state(std::uint64_t promised_epoch, Epoch epoch, Lsn cut_lsn,
                          std::uint64_t view_sequence);
  // Call it before `lsn` is acknowledged, reported to a recovery, or published as committed.
  void record_lsn(Lsn lsn);
  // No earlier process of this node acknowledged log beyond `lsn`. Keeps what record_lsn has recorded.
  void limit_inherited_lsn(Lsn lsn);
  void record_listing();

 private:
  void write_page();

  BootPageStorage& storage_;
  BootPageContent content_;
  Lsn recorded_lsn_;  // By this process.
  bool has_saved_state_ = false;
};

}  // namespace sitelog::consensus
