#pragma once

#include <optional>

#include "consensus/replica/replica.h"
#include "node/repair/log_tail_server.h"
#include "node/repair/reset_guard.h"
#include "node/repair/store_attestor.h"
#include "node/storage/data_directory.h"

namespace sitelog::node {

// Connects a running node's ResetGuard and StoreAttestor to its Replica and its data. Core thread only.
class ResetService {
 public:
  enum class Action : std::uint8_t { kNone, kRestart, kReset };

  // The references must outlive the service.
  ResetService(std::string node_name, DataDirectory& directory, consensus::Replica& replica,
               ResetGuard::Sender send_message);

  // Takes a StoreQuery, a StoreReport, a LogFetchRequest or a MonitorStatus.
  void handle_message(const std::string& peer, const consensus::PeerMessage& message);
  // Call it every kTickInterval. After kReset, the node must append nothing to its log.
  [[nodiscard]] Action handle_tick(bool is_primary);
  void describe_store(consensus::LogHealth& health) const;

 private:
  Result<> verify_files(const StoreAttestor::Scope& scope, const std::stop_token& stop_token,
                        const std::function<void()>& on_progress);

  const std::string node_name_;
  DataDirectory& directory_;
  consensus::Replica& replica_;
  const ResetGuard::Sender send_message_;
  const bool was_corrupt_at_start_ = directory_.is_store_corrupt();
  std::optional<ResetGuard> guard_;  // Once the store is corrupt.
  TimePoint corruption_time_;
  StoreAttestor attestor_{std::bind_front(&ResetService::verify_files, this)};
  LogTailServer log_tail_server_{directory_.get_storage().get_log(), send_message_};
};

}  // namespace sitelog::node
