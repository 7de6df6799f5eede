#include "node/admin/admin_service.h"

#include <asio/post.hpp>

#include "base/text.h"
#include "net/tls.h"
#include "node/admin/transfer_audit.h"

namespace sitelog::node {
namespace {

constexpr unsigned kMaxPendingReadCount = 64;
constexpr std::size_t kLogReadBytes = 256 * kKiB;

Result<NodeResponse> read_log(const log::Log& log, Lsn lsn) {
  // The caller logs each new error, so this one omits the LSNs that change while the log grows.
  if (!log.find_segment(lsn)) return make_error("its log does not include lsn={}", lsn);
  return log.read_frames(lsn, kLogReadBytes).map([](const std::vector<log::Frame>& frames) {
    NodeResponse response;
    for (const log::Frame& frame : frames)
      response.mutable_log_frames()->append(frame.get_bytes().get_view());
    return response;
  });
}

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
  const bool is_copy_request = request.has_open_checkpoint() || request.has_read_checkpoint() ||
                               request.has_close_checkpoint() || request.has_read_log();
  if (caller != net::kAdminName && !(is_copy_request && callbacks_.is_member(caller))) {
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
      return checkpoints_.open_checkpoint(caller, request.open_checkpoint(), send_result);
    case NodeRequest::kReadCheckpoint:
      return checkpoints_.read_checkpoint(request.read_checkpoint(), send_result);
    case NodeRequest::kCloseCheckpoint:
      return checkpoints_.close_checkpoint(request.close_checkpoint(), send_result);
    case NodeRequest::kReadLog:
      if (request.read_log().cluster_id() != callbacks_.get_state().status().cluster_id())
        return send_result(make_error("this node is empty or belongs to another cluster"));
      return start_read([this, lsn = Lsn{request.read_log().lsn()}] { return read_log(log_, lsn); },
                        send_result);
    default:
      return send_result(make_error("this node does not support the request"));
  }
}

void AdminService::start_audit(const std::string& transfer_id, Responder respond) {
  if (const Result<> result = check_transfer_id(transfer_id); !result)
    return respond(tl::unexpected(result.error()));
  start_read(
      [this, transfer_id] {
        return audit_transfer(database_, log_, transfer_id).map([](const AuditResponse& audit) {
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
