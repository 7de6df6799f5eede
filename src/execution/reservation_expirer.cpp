#include "execution/reservation_expirer.h"

#include <spdlog/spdlog.h>

#include "base/mutation.h"
#include "base/prefetch.h"
#include "ledger/execute.h"
#include "ledger/key_resolution.h"
#include "ledger/reservation_rows.h"

namespace sitelog::execution {
namespace {

// A transfer waits for at most one batch.
constexpr std::size_t kMaxBatchReservationCount = 128;

std::shared_ptr<ReservationExpirer::Batch> make_batch(std::string start_name, std::string end_name) {
  auto batch = std::make_shared<ReservationExpirer::Batch>();
  batch->start_name = std::move(start_name);
  batch->end_name = std::move(end_name);
  return batch;
}

// A worker wrote the batch, and no cache has the index buckets of its keys.
void hint_batch(const ReservationExpirer::Batch& batch, const store::Transaction& transaction) {
  store::Transaction::hint_slots(batch.keys, 0, batch.keys.get_key_count());
  prefetch_for_writing(std::span(batch.commands));
  transaction.hint_keys(batch.keys, 0, batch.keys.get_key_count());
  transaction.hint_versions(batch.keys, 0, batch.keys.get_key_count());
  for (const ledger::Command& command : batch.commands) {
    for (const std::string_view name : command.keys) prefetch_line(name.data());
  }
}

}  // namespace

void ReservationExpirer::Batch::load_reservations(const store::Database& database) {
  const Result<Lsn> scanned_lsn = database.scan_applied_rows(
      store::KeySpace::kDeadline, {start_name, end_name}, [&](const store::Row& row) {
        if (ids.size() == kMaxBatchReservationCount) {
          next_name = row.key.name;
        } else {
          ids.emplace_back(ledger::get_deadline_id(row.key.name));
        }
        return !next_name;
      });
  status = scanned_lsn.map([this](Lsn lsn) { applied_lsn = lsn; });
  if (!status) return;
  std::vector<ledger::Command*> unresolved_commands;
  commands.reserve(ids.size());
  for (const std::string& id : ids)
    unresolved_commands.push_back(&commands.emplace_back(ledger::make_expiry_command(id)));
  ledger::resolve_accounts(database, unresolved_commands, store::IoMode::kBlocking);
  for (const ledger::Command& command : commands) command.add_keys(keys);
  if (commands.empty()) return;
  status = database.prefetch(keys, store::IoMode::kBlocking).and_then([](store::LoadStatus load) -> Result<> {
    if (load == store::LoadStatus::kLoaded) return {};
    return make_error("the rows of one batch exceed {} bytes", store::ReadSet::kMaxValueByteCount);
  });
  if (!status) commands.clear();
}

void ReservationExpirer::record_failure(const std::string& message) {
  pass_->covers_mark = false;
  pass_->has_failed = true;
  if (!std::exchange(is_failure_logged_, true))
    spdlog::error("cannot expire a due reservation, so its funds stay reserved: {}", message);
}

std::shared_ptr<ReservationExpirer::Batch> ReservationExpirer::start_pass(
    const log::FrameHeader& next_frame) {
  if (pass_) return nullptr;
  const LogMark mark{next_frame.unix_time_us / 1000, next_frame.lsn};
  pass_ = {mark};
  if (!pending_mark_) pending_mark_ = mark;
  return make_batch(ledger::make_deadline_name(first_deadline_ms_, ""),
                    ledger::make_deadline_name(mark.time_ms + 1, ""));
}

std::shared_ptr<ReservationExpirer::Batch> ReservationExpirer::execute_batch(
    Batch& batch, store::Transaction& transaction, std::int64_t log_time_us,
    const std::function<void()>& commit_transaction) {
  if (!batch.status) record_failure(batch.status.error().message);
  // Otherwise: a reservation is due before its row is applied, and later passes start beyond its deadline.
  if (batch.applied_lsn < pending_mark_->lsn && !is_mutated("skip_unapplied_deadline"))
    pass_->covers_mark = false;
  if (batch.status) hint_batch(batch, transaction);
  store::ReadSet::Index key_index = 0;
  for (ledger::Command& command : batch.commands) {
    const store::ReadSet::Index first_index = std::exchange(key_index, key_index + command.get_key_count());
    const std::optional<ledger::Reply> reply = ledger::execute_command(
        command, batch.keys, first_index, transaction, store::ReadSet::kMaxValueByteCount, log_time_us);
    if (!reply) {
      pass_->covers_mark = false;
    } else if (transaction.has_writes()) {
      commit_transaction();
    } else if (const Error* error = std::get_if<Error>(&reply->value);
               error != nullptr && reply->effect != ledger::Effect::kImmutable) {
      record_failure(error->message);  // An immutable error says that the reservation has ended otherwise.
    }
    transaction.abort();
  }
  if (batch.next_name) return make_batch(std::move(*batch.next_name), std::move(batch.end_name));
  if (pass_->covers_mark) {
    first_deadline_ms_ = pending_mark_->time_ms + 1;
    pending_mark_ = pass_->start_mark;
  }
  is_failure_logged_ = pass_->has_failed;
  pass_.reset();
  return nullptr;
}

}  // namespace sitelog::execution
