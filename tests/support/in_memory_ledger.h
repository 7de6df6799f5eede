#pragma once

#include <memory>
#include <string>
#include <vector>

#include "ledger/execute.h"
#include "ledger/ledger_check.h"
#include "store/database.h"
#include "support/memory_storage.h"
#include "support/simulated_file_system.h"

namespace sitelog::test_support {

// The real ledger, store and log on simulated disks. Every transaction commits at once, in epoch 1.
class InMemoryLedger {
 public:
  using Request = std::vector<std::string>;

  struct Answer {
    std::string bytes;  // RESP.
    ledger::Effect effect = ledger::Effect::kReadOnly;
  };

  explicit InMemoryLedger(resp::Version version = resp::Version::kResp2,
                          std::uint64_t tail_bytes = 16 * kMiB);

  // Runs the requests in one transaction, as EXEC does.
  std::vector<Answer> run_transaction(const std::vector<Request>& requests);
  // A read takes the path for committed state, and a write runs in its own transaction.
  Answer run_request(const Request& request);

  std::int64_t get_log_time_us() const { return log_time_us_; }
  void set_log_time_us(std::int64_t log_time_us) { log_time_us_ = log_time_us; }
  void expire_payloads();
  void apply_log();  // Moves the committed state from the tail to the storage.

  ledger::LedgerCheck check_ledger() const;

  store::Database& get_database() { return database_; }
  SimulatedFileSystem& get_file_system() { return file_system_; }
  const log::Log& get_log() const { return *log_; }
  Position get_last_position() const { return last_position_; }

 private:
  void commit_transaction();
  Answer make_answer(ledger::Reply reply) const;

  resp::Version version_;
  SimulatedFileSystem file_system_;
  std::unique_ptr<log::Log> log_;
  MemoryStorage storage_;
  store::Database database_;
  store::Transaction transaction_{database_};
  log::FrameBuilder frame_builder_{64 * kKiB};
  Position last_position_;
  std::int64_t log_time_us_ = 0;
};

// Returns one RESP2 reply as text for assertions, such as `[balance 5 payload nil]` or `-ERR unknown`.
std::string format_reply(std::string_view bytes);

}  // namespace sitelog::test_support
