// TLS 1.3 contexts over the certificate directory of config::TlsConfig.
#pragma once

#include <openssl/types.h>

#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "config/config.h"

namespace sitelog::net {

inline constexpr std::string_view kAdminName = "admin";
inline constexpr std::string_view kAuthorityName = "ca";
inline constexpr std::string_view kEtcdName = "etcd";

std::filesystem::path get_certificate_path(const config::TlsConfig& tls, std::string_view name);
std::filesystem::path get_key_path(const config::TlsConfig& tls, std::string_view name);
std::filesystem::path get_revocation_list_path(const config::TlsConfig& tls);
// The same list for etcd, which reads only DER since release 3.6.
std::filesystem::path get_der_revocation_list_path(const config::TlsConfig& tls);

// Makes `store` reject the certificates in the revocation list. A missing list is an error.
Result<> load_revocation_list(X509_STORE& store, const config::TlsConfig& tls);

// Returns and clears this thread's OpenSSL error.
std::string take_tls_error();

enum class TlsMode : std::uint8_t {
  kMutual,  // Peers and administrative calls: both sides present a certificate.
  kServer,  // RESP listeners: presents a certificate and asks for none.
  kClient,  // RESP clients: verifies the server against the CA and presents nothing.
};

struct TlsSessionDeleter {
  void operator()(SSL* session) const;
};
using TlsSession = std::unique_ptr<SSL, TlsSessionDeleter>;

// Thread-safe. New sessions use the current files; established sessions are not affected by a reload.
class TlsContext {
 public:
  // Returns nullptr if `tls` is unset. `name` selects the certificate, and is unused in TlsMode::kClient.
  static Result<std::shared_ptr<TlsContext>> create(const std::optional<config::TlsConfig>& tls, TlsMode mode,
                                                    std::string_view name = {});
  // Like create, but the context lives as long as the process, and a second call returns it again. So a node
  // that restarts within its process also keeps the previous files while the new ones are invalid.
  static Result<std::shared_ptr<TlsContext>> get_process_context(const std::optional<config::TlsConfig>& tls,
                                                                 TlsMode mode, std::string_view name);

  // Reloads the files if they have changed. Keeps the previous ones while the new ones are invalid.
  void refresh_certificates();
  // Both call refresh_certificates first. Each reload creates another SSL_CTX.
  std::shared_ptr<SSL_CTX> get_current_context();
  TlsSession create_session();
  // Whether the loaded revocation list names `certificate`.
  bool is_revoked(X509& certificate);
  TlsMode get_mode() const { return mode_; }

 private:
  TlsContext(config::TlsConfig tls, TlsMode mode, std::string_view name);
  std::vector<std::filesystem::file_time_type> read_modification_times() const;
  Result<> reload_if_changed();

  const config::TlsConfig tls_;
  const TlsMode mode_;
  const std::string name_;
  std::mutex mutex_;  // Guards the members below.
  std::vector<std::filesystem::file_time_type> modification_times_;
  std::shared_ptr<SSL_CTX> context_;
  std::string reload_error_;  // Of the last reload, so that it is logged once.
};

}  // namespace sitelog::net
