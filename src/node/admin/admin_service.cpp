#include "node/admin/admin_service.h"

#include <asio/post.hpp>

#include "base/text.h"
#include "net/tls.h"
#include "node/admin/transfer_audit.h"

namespace sitelog::node {
namespace {

constexpr unsigned kMaxPendingAuditCount = 64;

Responder make_responder(net::RpcResponder respond) {
  return [respond = std::move(respond)](const Result<NodeResponse>& result) {
    NodeResponse response = result.value_or(NodeResponse());
    if (!result) response.set_error(make_printable(result.error().message));
    respond(SharedBytes(response.SerializeAsString()));
  };
}

}  // namespace

AdminService::AdminService(store::Database& database, log::Log& log, CheckpointServer& checkpoints,
                           Callbacks callbacks)
    : database_(database),
      log_(log),
      checkpoints_(checkpoints),
      callbacks_(std::move(callbacks)),
      digest_worker_(database, log) {}

void AdminService::handle_rpc(const std::string& caller, std::string_view request_bytes,
                              net::RpcResponder respond) {
  const Responder send_result = make_responder(std::move(respond));
  NodeRequest request;
  if (!request.ParseFromArray(request_bytes.data(), static_cast<int>(request_bytes.size()))) {
    return send_result(make_error("the request is malformed"));
  }
  const bool is_checkpoint_request = request.has_open_checkpoint() || request.has_read_checkpoint();
  if (caller != net::kAdminName && !(is_checkpoint_request && callbacks_.is_member(caller))) {
    return send_result(make_error("caller {} is not {}", caller, net::kAdminName));
  }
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
    case NodeRequest::kHoldState:
      return digest_worker_.hold_state(request.hold_state(), send_result);
    case NodeRequest::kGetDigest:
      return digest_worker_.request_digest(request.get_digest(), send_result);
    case NodeRequest::kAudit:
      return start_audit(request.audit().transfer_id(), send_result);
    case NodeRequest::kOpenCheckpoint:
      if (const auto status = callbacks_.get_state().status();
          !status.is_registered() || !status.suspect_reason().empty()) {
        return send_result(make_error("this node is unregistered or suspect, so it offers no checkpoint"));
      }
      return checkpoints_.open_checkpoint(caller, send_result);
    case NodeRequest::kReadCheckpoint:
      return checkpoints_.read_checkpoint(request.read_checkpoint(), send_result);
    default:
      return send_result(make_error("this node does not support the request"));
  }
}

void AdminService::start_audit(const std::string& transfer_id, Responder respond) {
  if (const Result<> result = check_transfer_id(transfer_id); !result)
    return respond(tl::unexpected(result.error()));
  if (pending_audit_count_ >= kMaxPendingAuditCount)
    return respond(make_error("{} audits are already waiting", kMaxPendingAuditCount));
  ++pending_audit_count_;
  asio::post(audit_pool_, [this, transfer_id, respond = std::move(respond)] {
    respond(audit_transfer(database_, log_, transfer_id).map([](const AuditResponse& audit) {
      NodeResponse response;
      *response.mutable_audit() = audit;
      return response;
    }));
    --pending_audit_count_;
  });
}

}  // namespace sitelog::node
