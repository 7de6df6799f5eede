#pragma once

#include <asio/io_context.hpp>
#include <asio/thread_pool.hpp>

#include "consensus/replica/replica.h"
#include "log/log.h"
#include "log/quarantined_log.h"

namespace sitelog::node {

// Passes the intact frames that a cut has quarantined to the replica, once the catch-up has replaced the
// damaged ones before them. They may be the only copy in this site until the catch-up ends.
class QuarantinedLogFeeder {
 public:
  // Throws on failure.
  QuarantinedLogFeeder(const std::filesystem::path& log_directory, const log::Log& log,
                       consensus::Replica& replica, asio::io_context& core_context);

  // On the core thread. The threads of `read_pool` must stop before the feeder is destroyed.
  void handle_tick(asio::thread_pool& read_pool);

 private:
  void handle_frames(Lsn end_lsn, const std::vector<log::Frame>& frames);

  log::QuarantinedLog quarantined_log_;
  const log::Log& log_;
  consensus::Replica& replica_;
  asio::io_context& core_context_;
  bool is_reading_ = false;
  bool has_appended_ = false;
  Lsn failed_lsn_;                // The end of the log at the last read that did not extend it.
  TimePoint first_failure_time_;  // At `failed_lsn_`.
  TimePoint retry_time_;
};

}  // namespace sitelog::node
