#include "node/admin/peer_probe.h"

#include "net/transport/rpc_client.h"

namespace sitelog::node {
namespace {

constexpr Duration kConnectTimeout = std::chrono::seconds(2);

}  // namespace

Result<> probe_peer(const config::Config& config, const config::ProcessConfig& self,
                    const ProbePeerRequest& request) {
  Result<net::RpcTarget> target = net::load_rpc_credentials(config, self.name);
  SITELOG_RETURN_IF_ERROR(target);
  target->name = request.name();
  target->address = self.resolve_route(request.peer_address());
  SITELOG_RETURN_IF_ERROR(net::RpcClient::connect(*target, kConnectTimeout));
  return {};
}

}  // namespace sitelog::node
