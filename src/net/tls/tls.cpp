#include "net/tls/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>
#include <spdlog/spdlog.h>

#include <map>

#include "base/check.h"
#include "net/tls/key_exchange.h"

namespace sitelog::net {
namespace {

// AES-128-GCM is the cheapest TLS 1.3 cipher per byte on processors with AES instructions.
constexpr const char* kCipherSuites =
    "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256";
constexpr long kMaxCertificateChainBytes = 16 * kKiB;
constexpr std::size_t kPeerReadBufferBytes = 256 * kKiB;

Result<> load_identity(SSL_CTX* context, const config::TlsConfig& tls, std::string_view name) {
  const auto certificate_path = get_certificate_path(tls, name);
  if (SSL_CTX_use_certificate_chain_file(context, certificate_path.c_str()) != 1) {
    return make_error("cannot load certificate {}: {}", certificate_path.string(), take_tls_error());
  }
  const auto key_path = get_key_path(tls, name);
  if (SSL_CTX_use_PrivateKey_file(context, key_path.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context) != 1) {
    return make_error("cannot load key {}: {}", key_path.string(), take_tls_error());
  }
  return {};
}

// While the CA is being replaced, one of the two may have no list. A wrong clock must not cut off a process.
int tolerate_unusable_list(int is_valid, X509_STORE_CTX* context) {
  const int error = X509_STORE_CTX_get_error(context);
  if (error != X509_V_ERR_UNABLE_TO_GET_CRL && error != X509_V_ERR_CRL_NOT_YET_VALID) return is_valid;
  X509_STORE_CTX_set_error(context, X509_V_OK);
  return 1;
}

Result<std::shared_ptr<SSL_CTX>> load_context(const config::TlsConfig& tls, TlsMode mode,
                                              std::string_view name) {
  std::shared_ptr<SSL_CTX> owner(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX* context = owner.get();
  SITELOG_CHECK(context, "SSL_CTX_new: {}", take_tls_error());
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(context, kCipherSuites);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_max_cert_list(context, kMaxCertificateChainBytes);
  SSL_CTX_set_read_ahead(context, 1);
  // Both protocols delimit their messages, so a truncated stream is detected without close_notify.
  SSL_CTX_set_options(context, SSL_OP_IGNORE_UNEXPECTED_EOF | SSL_OP_CIPHER_SERVER_PREFERENCE);
  SSL_CTX_set_mode(context, SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER);
  if (mode == TlsMode::kMutual) {
    SSL_CTX_set_default_read_buffer_len(context, kPeerReadBufferBytes);
    // A node dials with a certificate that lacks clientAuth; see CertificateSubject::may_use_etcd.
    SSL_CTX_set_purpose(context, X509_PURPOSE_ANY);
  } else {
    SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);  // Thousands of connections are mostly idle.
  }

  if (mode != TlsMode::kServer) {
    const auto authority_path = get_certificate_path(tls, kAuthorityName);
    if (SSL_CTX_load_verify_file(context, authority_path.c_str()) != 1) {
      return make_error("cannot load CA certificate {}: {}", authority_path.string(), take_tls_error());
    }
    SITELOG_RETURN_IF_ERROR(load_revocation_list(*SSL_CTX_get_cert_store(context), tls));
    SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  }
  if (mode == TlsMode::kClient) return owner;
  SITELOG_RETURN_IF_ERROR(load_identity(context, tls, name));
  if (mode == TlsMode::kServer) prefer_fast_key_exchange(*context);
  return owner;
}

}  // namespace

std::filesystem::path get_certificate_path(const config::TlsConfig& tls, std::string_view name) {
  return tls.directory / fmt::format("{}.crt", name);
}

std::filesystem::path get_key_path(const config::TlsConfig& tls, std::string_view name) {
  return tls.directory / fmt::format("{}.key", name);
}

std::filesystem::path get_revocation_list_path(const config::TlsConfig& tls) {
  return tls.directory / fmt::format("{}.crl", kAuthorityName);
}

std::filesystem::path get_der_revocation_list_path(const config::TlsConfig& tls) {
  return get_revocation_list_path(tls).concat(".der");
}

Result<> load_revocation_list(X509_STORE& store, const config::TlsConfig& tls) {
  const auto path = get_revocation_list_path(tls);
  X509_LOOKUP* const lookup = X509_STORE_add_lookup(&store, X509_LOOKUP_file());
  if (lookup == nullptr || X509_load_crl_file(lookup, path.c_str(), X509_FILETYPE_PEM) <= 0)
    return make_error("cannot load the revocation list {}: {}", path.string(), take_tls_error());
  X509_STORE_set_flags(&store, X509_V_FLAG_CRL_CHECK);
  X509_STORE_set_verify_cb(&store, tolerate_unusable_list);
  return {};
}

std::string take_tls_error() {
  const unsigned long code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : fmt::format("OpenSSL error {:#x}", code);
}

void TlsSessionDeleter::operator()(SSL* session) const { SSL_free(session); }

TlsContext::TlsContext(config::TlsConfig tls, TlsMode mode, std::string_view name)
    : tls_(std::move(tls)), mode_(mode), name_(name) {}

Result<std::shared_ptr<TlsContext>> TlsContext::create(const std::optional<config::TlsConfig>& tls,
                                                       TlsMode mode, std::string_view name) {
  if (!tls) return nullptr;
  std::shared_ptr<TlsContext> context(new TlsContext(*tls, mode, name));
  return context->reload_if_changed().map([&] { return context; });
}

Result<std::shared_ptr<TlsContext>> TlsContext::get_process_context(
    const std::optional<config::TlsConfig>& tls, TlsMode mode, std::string_view name) {
  if (!tls) return nullptr;
  using Key = std::tuple<std::filesystem::path, TlsMode, std::string>;
  static std::mutex mutex;
  // Never destroyed, because OpenSSL's exit handler may run first.
  static auto& contexts = *new std::map<Key, std::shared_ptr<TlsContext>>;
  const std::lock_guard lock(mutex);
  std::shared_ptr<TlsContext>& context = contexts[{tls->directory, mode, std::string(name)}];
  if (!context) return create(tls, mode, name).map([&](const auto& created) { return context = created; });
  context->refresh_certificates();
  return context;
}

void TlsContext::refresh_certificates() {
  const std::lock_guard lock(mutex_);
  const Result<> result = reload_if_changed();
  const std::string error = result ? "" : result.error().message;
  if (std::exchange(reload_error_, error) != error && !result)
    spdlog::warn("keeping the previous certificates: {}", error);
}

bool TlsContext::is_revoked(X509& certificate) {
  const std::lock_guard lock(mutex_);
  X509_STORE* const store = SSL_CTX_get_cert_store(context_.get());
  X509_STORE_lock(store);  // A handshake on another thread may sort the objects.
  const auto* const objects = X509_STORE_get0_objects(store);
  X509_REVOKED* entry = nullptr;
  for (int index = 0; index < sk_X509_OBJECT_num(objects); ++index) {
    if (X509_CRL* const list = X509_OBJECT_get0_X509_CRL(sk_X509_OBJECT_value(objects, index)))
      X509_CRL_get0_by_cert(list, &entry, &certificate);
  }
  X509_STORE_unlock(store);
  return entry != nullptr;
}

std::shared_ptr<SSL_CTX> TlsContext::get_current_context() {
  refresh_certificates();
  const std::lock_guard lock(mutex_);
  return context_;
}

TlsSession TlsContext::create_session() {
  TlsSession session(SSL_new(get_current_context().get()));
  SITELOG_CHECK(session, "SSL_new: {}", take_tls_error());
  return session;
}

std::vector<std::filesystem::file_time_type> TlsContext::read_modification_times() const {
  std::vector<std::filesystem::file_time_type> times;
  for (const auto& path : {get_certificate_path(tls_, kAuthorityName), get_certificate_path(tls_, name_),
                           get_key_path(tls_, name_), get_revocation_list_path(tls_)}) {
    std::error_code error;  // A missing file has the minimum time; load_context reports it.
    times.push_back(std::filesystem::last_write_time(path, error));
  }
  return times;
}

Result<> TlsContext::reload_if_changed() {
  auto times = read_modification_times();
  if (times == modification_times_) return {};
  auto context = load_context(tls_, mode_, name_);
  if (!context) return tl::unexpected(context.error());
  if (context_) spdlog::info("reloaded the certificates in {}", tls_.directory.string());
  modification_times_ = std::move(times);
  context_ = std::move(*context);
  return {};
}

}  // namespace sitelog::net
