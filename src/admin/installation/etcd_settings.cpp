#include "admin/installation/etcd_settings.h"

#include <asio/ip/address.hpp>

#include "config/address.h"

namespace sitelog::admin {
namespace {

constexpr int kPeerPortOffset = 1;

std::string format_url(const std::string& host, int port) {
  return host.find(':') == std::string::npos ? fmt::format("https://{}:{}", host, port)
                                             : fmt::format("https://[{}]:{}", host, port);
}

}  // namespace

std::string format_etcd_settings(const config::Config& config, std::size_t member_index,
                                 const std::string& cluster_token) {
  std::vector<std::string> members;
  for (const std::string& endpoint : config.etcd.endpoints) {
    const config::Address member = config::parse_address(endpoint).value();
    members.push_back(
        fmt::format("etcd{}={}", members.size() + 1, format_url(member.host, member.port + kPeerPortOffset)));
  }
  const auto [host, port] = config::parse_address(config.etcd.endpoints.at(member_index)).value();
  asio::error_code error;
  asio::ip::make_address(host, error);
  const std::string listen_host = error ? "0.0.0.0" : host;  // etcd does not listen on a name.
  return fmt::format(R"(ETCD_NAME=etcd{}
ETCD_DATA_DIR=/var/lib/etcd/sitelog
ETCD_LISTEN_CLIENT_URLS={}
ETCD_LISTEN_PEER_URLS={}
ETCD_ADVERTISE_CLIENT_URLS={}
ETCD_INITIAL_ADVERTISE_PEER_URLS={}
ETCD_INITIAL_CLUSTER={}
ETCD_INITIAL_CLUSTER_STATE=new
ETCD_INITIAL_CLUSTER_TOKEN={}
ETCD_PRE_VOTE=true
ETCD_HEARTBEAT_INTERVAL=25
ETCD_ELECTION_TIMEOUT=250
ETCD_MAX_REQUEST_BYTES={}
ETCD_TRUSTED_CA_FILE=/etc/etcd/ca.crt
ETCD_CLIENT_CRL_FILE=/etc/etcd/ca.crl.der
ETCD_CERT_FILE=/etc/etcd/etcd.crt
ETCD_KEY_FILE=/etc/etcd/etcd.key
ETCD_PEER_CLIENT_CERT_AUTH=true
ETCD_PEER_CERT_ALLOWED_CN=etcd
ETCD_PEER_TRUSTED_CA_FILE=/etc/etcd/ca.crt
ETCD_PEER_CRL_FILE=/etc/etcd/ca.crl.der
ETCD_PEER_CERT_FILE=/etc/etcd/etcd.crt
ETCD_PEER_KEY_FILE=/etc/etcd/etcd.key
)",
                     member_index + 1, format_url(listen_host, port),
                     format_url(listen_host, port + kPeerPortOffset), format_url(host, port),
                     format_url(host, port + kPeerPortOffset), fmt::join(members, ","), cluster_token,
                     config.etcd.max_request_bytes);
}

}  // namespace sitelog::admin
