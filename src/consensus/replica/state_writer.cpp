#include "consensus/replica/state_writer.h"

#include <memory>
#include <utility>

#include "base/check.h"
#include "base/mutation.h"
#include "consensus/record/history.h"

namespace sitelog::consensus {

Result<> StateWriter::write_state(const DurableState& state) {
  const std::uint64_t write_number = ++started_write_number_;
  return write_file(state, write_number).map([&] { complete_write(state, write_number); });
}

void StateWriter::start_write(DurableState state, std::function<void(const Result<>&)> handler) {
  SITELOG_CHECK(!is_writing_, "write_number={} has not completed", started_write_number_);
  is_writing_ = true;
  struct Write {
    DurableState state;
    std::uint64_t number;
    Result<> result;
  };
  const auto write = std::make_shared<Write>(Write{std::move(state), ++started_write_number_});
  host_.start_state_job([this, write] { write->result = write_file(write->state, write->number); },
                        [this, write, handler = std::move(handler)] {
                          is_writing_ = false;
                          if (write->result) complete_write(write->state, write->number);
                          handler(write->number < completed_write_number_ ? Result<>{} : write->result);
                        });
}

Result<> StateWriter::write_file(const DurableState& state, std::uint64_t write_number) {
  const std::lock_guard lock(file_mutex_);
  // Otherwise: a view waits for the background thread, the node saves a promise and reports it, and the
  // view's older state then replaces that promise.
  if (write_number < file_write_number_ && !is_mutated("overwrite_newer_state"))
    return make_error("write_number={} is superseded by {}", write_number, file_write_number_);
  file_write_number_ = write_number;
  return storage_.save_state(state);
}

void StateWriter::complete_write(const DurableState& state, std::uint64_t write_number) {
  if (write_number < completed_write_number_) return;
  completed_write_number_ = write_number;
  record_saved_state(state);
}

void StateWriter::record_saved_state(const DurableState& state) {
  const ClusterRecord& record = state.record();
  SITELOG_CHECK(!state.has_view() || state.view().epoch() == record.epoch(), "view_epoch={} epoch={}",
                state.view().epoch(), record.epoch());
  const Epoch page_epoch = page_.get_content().position.epoch;
  const Lsn cut_lsn =
      Epoch{record.epoch()} == page_epoch ? Lsn::max() : History(record).get_cut_lsn(page_epoch);
  page_.record_saved_state(record.fence_epoch(), Epoch{record.epoch()}, cut_lsn, state.view().sequence());
  saved_view_ = state.view();
}

}  // namespace sitelog::consensus
