#include "node/admin/admin_service.h"

#include <asio/post.hpp>

#include "base/text.h"
#include "net/tls/tls.h"
#include "node/admin/transfer_audit.h"

namespace sitelog::node {
namespace {

constexpr unsigned kMaxPendingReadCount = 64;
constexpr std::size_t kMaxPendingBarrierCount = 64;

Responder make_responder(net::RpcResponder respond) {
  return [respond = std::move(respond)](const Result<NodeResponse>& result) {
    if (result) return respond(SharedBytes(result->SerializeAsString()));
    NodeResponse response;
    response.set_error(make_printable(result.error().message));
    respond(SharedBytes(response.SerializeAsString()));
  };
}

}  // namespace

AdminService::AdminService(store::Database& database, log::Log& log,
                           const execution::ArchivedLog& archived_log, Callbacks callbacks)
    : database_(database),
      log_(log),
      archived_log_(archived_log),
      callbacks_(std::move(callbacks)),
      digest_worker_(database, log, env::get_posix_file_system(), callbacks_.verify_store) {}

void AdminService::handle_rpc(const std::string& caller, std::string_view request_bytes,
                              net::RpcResponder respond) {
  const std::stop_token disconnection_token = respond.disconnection_token;
  const Responder send_result = make_responder(std::move(respond));
  NodeRequest request;
  if (!request.ParseFromArray(request_bytes.data(), static_cast<int>(request_bytes.size()))) {
    return send_result(make_error("the request is malformed"));
  }
  if (caller != net::kAdminName)
    return send_result(make_error("caller {} is not {}", caller, net::kAdminName));
  NodeResponse response;
  switch (request.body_case()) {
    case NodeRequest::kGetState:
      *response.mutable_state() = callbacks_.get_state();
      return send_result(response);
    case NodeRequest::kSetReplayPaused:
      if (request.set_replay_paused().is_paused() && callbacks_.get_state().status().has_primary()) {
        return send_result(make_error("this node is the primary; only a standby replays"));
      }
      callbacks_.set_replay_paused(request.set_replay_paused().is_paused());
      return send_result(response);
    case NodeRequest::kFindExpiryLsn:
      response.set_expiry_lsn(
          callbacks_.find_expiry_lsn(Duration(request.find_expiry_lsn().retention_ns())).get_offset());
      return send_result(response);
    case NodeRequest::kHoldState:
      return digest_worker_.hold_state(request.hold_state(), callbacks_.get_unrepairable_log(), send_result);
    case NodeRequest::kGetDigest:
      return digest_worker_.request_digest(request.get_digest(), disconnection_token, send_result);
    case NodeRequest::kAudit:
      return start_audit(request.audit().transfer_id(), send_result);
    case NodeRequest::kConfirmEpoch:
      return confirm_epoch(request.confirm_epoch().epoch(), send_result);
    case NodeRequest::kAttest:
      return send_result(callbacks_.attest().map([&] { return response; }));
    case NodeRequest::kListGateways:
      *response.mutable_gateways() = callbacks_.list_gateways();
      return send_result(response);
    case NodeRequest::kArchiveCommand:
      return callbacks_.apply_archive_command(
          request.archive_command(),
          [send_result](const Result<>& result) { send_result(result.map([] { return NodeResponse(); })); });
    case NodeRequest::kBackupTimeMs:
      return start_read(
          [this, time_ms = request.backup_time_ms()] {
            return callbacks_.save_backup_time(time_ms).map([] { return NodeResponse(); });
          },
          send_result);
    case NodeRequest::kProbePeer:
      return start_read(
          [this, peer = request.probe_peer()] {
            return callbacks_.probe_peer(peer).map([] { return NodeResponse(); });
          },
          send_result);
    default:
      return send_result(make_error("this node does not support the request"));
  }
}

void AdminService::confirm_epoch(std::uint64_t epoch, Responder respond) {
  const consensus::NodeStatus status = callbacks_.get_state().status();
  if (!status.primary().is_serving() || status.epoch() != epoch)
    return respond(make_error("it is not the serving primary of that epoch"));
  // The barriers of a deposed primary never complete.
  if (barrier_responders_.size() >= kMaxPendingBarrierCount) {
    barrier_responders_.extract(barrier_responders_.begin())
        .mapped()(make_error("{} later confirmations are waiting", kMaxPendingBarrierCount));
  }
  barrier_responders_.emplace(callbacks_.start_barrier(), std::move(respond));
}

void AdminService::complete_barrier(std::uint64_t sequence) {
  while (!barrier_responders_.empty() && barrier_responders_.begin()->first <= sequence)
    barrier_responders_.extract(barrier_responders_.begin()).mapped()(NodeResponse());
}

void AdminService::start_audit(const std::string& transfer_id, Responder respond) {
  if (const Result<> result = check_transfer_id(transfer_id); !result)
    return respond(tl::unexpected(result.error()));
  start_read(
      [this, transfer_id] {
        return audit_transfer(database_, log_, archived_log_, transfer_id)
            .map([](const AuditResponse& audit) {
              NodeResponse response;
              *response.mutable_audit() = audit;
              return response;
            });
      },
      std::move(respond));
}

void AdminService::start_read(std::function<Result<NodeResponse>()> read, Responder respond) {
  if (pending_read_count_ >= kMaxPendingReadCount)
    return respond(make_error("{} reads are already waiting", kMaxPendingReadCount));
  ++pending_read_count_;
  asio::post(read_pool_, [this, read = std::move(read), respond = std::move(respond)] {
    respond(read());
    --pending_read_count_;
  });
}

}  // namespace sitelog::node
