#include "monitor/etcd_endpoints.h"

#include <algorithm>
#include <thread>
#include <utility>

#include "base/system.h"
#include "monitor/etcd_http.h"
#include "net/address.h"

namespace sitelog::monitor {
namespace {

using Stage = EndpointResult::Stage;

constexpr std::chrono::milliseconds kInterruptInterval{5};

EndpointResult describe_failure(httplib::Error error) {
  switch (error) {
    case httplib::Error::Connection:
    case httplib::Error::ConnectionTimeout:
      return {.stage = Stage::kNotConnected, .text = "cannot connect"};
    case httplib::Error::SSLConnection:
      return {.text = "the TLS handshake failed"};
    case httplib::Error::SSLServerVerification:
      return {.text = "its certificate is not valid for this host, ca.crt and ca.crl"};
    default:
      return {.stage = Stage::kSent, .text = "no response"};
  }
}

}  // namespace

// cpp-httplib's own stop() waits for a TLS handshake, so this keeps a duplicate of the socket.
class EtcdEndpoints::Connection {
 public:
  Connection(const EtcdEndpoints& owner, const std::string& address) : owner_(owner), address_(address) {}
  ~Connection() { replace_socket(-1); }

  EndpointResult run_request(const std::string& path, const std::string& body) {
    if (const Result<> result = create_client(); !result) return {.text = result.error().message};
    auto response = post_to_etcd(*client_, path, body);
    if (!response) return describe_failure(response.error());
    return {.stage = Stage::kAnswered, .http_status = response->status, .text = std::move(response->body)};
  }

  // Thread-safe.
  void interrupt_request() {
    stop_source_.request_stop();
    const std::lock_guard lock(mutex_);
    if (socket_ >= 0) shutdown(socket_, SHUT_RDWR);
  }

 private:
  // A client keeps its certificates and revocation list, also when it reconnects, so a reload replaces it.
  Result<> create_client() {
    SITELOG_RETURN_IF_ERROR(owner_.tls_);
    const std::shared_ptr<SSL_CTX> context = *owner_.tls_ ? (*owner_.tls_)->get_current_context() : nullptr;
    if (client_ && context == tls_context_) return {};
    const auto address = config::parse_address(address_);
    SITELOG_RETURN_IF_ERROR(address);
    tls_context_ = context;
    client_ = make_etcd_http_client(*address, context.get(), stop_source_.get_token());
    client_->set_connection_timeout(owner_.timeout_ * 2 / 3);  // The caller still learns of the failure.
    client_->set_write_timeout(owner_.timeout_);
    client_->set_read_timeout(owner_.timeout_);
    client_->set_socket_options([this](int socket) { replace_socket(fcntl(socket, F_DUPFD_CLOEXEC, 0)); });
    return {};
  }

  void replace_socket(int socket) {
    const std::lock_guard lock(mutex_);
    if (socket_ >= 0) close(socket_);
    socket_ = socket;
  }

  const EtcdEndpoints& owner_;
  const std::string& address_;
  std::shared_ptr<SSL_CTX> tls_context_;  // Of `client_`.
  std::unique_ptr<httplib::ClientImpl> client_;
  std::stop_source stop_source_;
  std::mutex mutex_;
  int socket_ = -1;  // Guarded by `mutex_`.
};

struct EtcdEndpoints::Request {
  std::unique_ptr<Connection> connection;
  std::optional<EndpointResult> result;
  bool is_abandoned = false;
  std::jthread thread;

  bool is_finished() const { return result.has_value(); }
};

EtcdEndpoints::EtcdEndpoints(const config::Config& config, const config::ProcessConfig& self,
                             Duration timeout)
    : tls_(net::TlsContext::create(config.tls, net::TlsMode::kMutual, self.name)),
      timeout_(timeout),
      idle_connections_(config.etcd.endpoints.size()) {
  for (const std::string& endpoint : config.etcd.endpoints)
    net::prefetch_address(addresses_.emplace_back(self.resolve_route(endpoint)));
}

EtcdEndpoints::~EtcdEndpoints() {
  std::unique_lock lock(mutex_);
  // An interruption is lost if it precedes the request's connect, so it is repeated.
  while (!std::ranges::all_of(requests_, &Request::is_finished)) {
    for (const Request& request : requests_) request.connection->interrupt_request();
    condition_.wait_for(lock, kInterruptInterval);
  }
}

void EtcdEndpoints::start_request(std::size_t endpoint_index, const std::string& path,
                                  const std::string& body) {
  Request& request = requests_.emplace_back();
  request.connection = std::move(idle_connections_[endpoint_index]);
  if (!request.connection)
    request.connection = std::make_unique<Connection>(*this, addresses_[endpoint_index]);
  request.thread = std::jthread([=, this, &request] {
    const TimePoint start_time = get_time();
    EndpointResult result = request.connection->run_request(path, body);
    result.endpoint_index = endpoint_index;
    result.latency = get_time() - start_time;
    const std::lock_guard lock(mutex_);
    request.result = std::move(result);
    condition_.notify_one();
  });
}

std::optional<EndpointResult> EtcdEndpoints::wait_for_result(TimePoint deadline) {
  std::unique_lock lock(mutex_);
  const auto find_finished = [&] { return std::ranges::find_if(requests_, &Request::is_finished); };
  while (condition_.wait_until(lock, deadline, [&] { return find_finished() != requests_.end(); })) {
    const auto entry = find_finished();
    Request request = std::move(*entry);
    requests_.erase(entry);
    const EndpointResult& result = request.result.value();
    if (result.http_status == 200) idle_connections_[result.endpoint_index] = std::move(request.connection);
    if (!request.is_abandoned) return std::move(request.result);
  }
  return std::nullopt;
}

void EtcdEndpoints::abandon_requests() {
  for (Request& request : requests_) request.is_abandoned = true;
}

}  // namespace sitelog::monitor
