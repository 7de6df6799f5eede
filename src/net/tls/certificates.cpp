#include "net/tls/certificates.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <asio/ip/address.hpp>
#include <set>

#include "config/address.h"
#include "net/tls/pem_file.h"
#include "net/tls/revocation_list.h"
#include "net/tls/tls.h"

namespace sitelog::net {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::days kAuthorityValidity{20 * 365};

// The functions in this namespace throw, and the public ones convert that to a Result.
Key read_or_create_key(const fs::path& path) {
  if (fs::exists(path)) return read_key(path);
  Key key(EVP_EC_gen("P-256"), EVP_PKEY_free);
  require_success(key != nullptr, "generate a key");
  write_pem_file(path, kPrivateFileMode, [&](BIO* file) {
    return PEM_write_bio_PrivateKey(file, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
  return key;
}

Certificate make_certificate(const std::string& name, const Key& key, std::chrono::days validity) {
  Certificate owner(X509_new(), X509_free);
  X509* certificate = owner.get();
  const std::unique_ptr<BIGNUM, decltype(&BN_free)> serial(BN_new(), BN_free);
  require_success(
      certificate != nullptr && X509_set_version(certificate, X509_VERSION_3) == 1 &&
          BN_rand(serial.get(), 127, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) == 1 &&
          BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(certificate)) != nullptr &&
          X509_gmtime_adj(X509_getm_notBefore(certificate), -kClockSkewSeconds) != nullptr &&
          X509_gmtime_adj(X509_getm_notAfter(certificate), std::chrono::seconds(validity).count()) !=
              nullptr &&
          X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_UTF8,
                                     reinterpret_cast<const unsigned char*>(name.c_str()), -1, -1, 0) == 1 &&
          X509_set_pubkey(certificate, key.get()) == 1,
      "build the certificate of " + name);
  return owner;
}

void sign_and_write(const Certificate& certificate, const Identity& issuer,
                    const std::vector<std::pair<int, std::string>>& extensions, const fs::path& path) {
  X509_set_issuer_name(certificate.get(), X509_get_subject_name(issuer.certificate.get()));
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer.certificate.get(), certificate.get(), nullptr, nullptr, 0);
  for (const auto& [id, value] : extensions) {
    require_success(X509_add_ext(certificate.get(), make_extension(context, id, value).get(), -1) == 1,
                    "add " + value);
  }
  require_success(X509_sign(certificate.get(), issuer.key.get(), EVP_sha256()) > 0, "sign " + path.string());
  write_pem_file(path, kPublicFileMode,
                 [&](BIO* file) { return PEM_write_bio_X509(file, certificate.get()); });
}

Identity read_authority(const config::TlsConfig& tls) {
  const fs::path path = get_certificate_path(tls, kAuthorityName);
  const fs::path key_path = get_key_path(tls, kAuthorityName);
  Identity authority{read_key(key_path),
                     {PEM_read_bio_X509(open_pem_file(path).get(), nullptr, nullptr, nullptr), X509_free}};
  require_success(authority.certificate != nullptr, "read " + path.string());
  require_success(X509_check_private_key(authority.certificate.get(), authority.key.get()) == 1,
                  fmt::format("use {} with {}", key_path.string(), path.string()));
  if (const fs::path list_path = get_revocation_list_path(tls); !fs::exists(list_path)) {
    throw std::runtime_error(
        fmt::format("{} is missing, and a new list would undo every revocation; copy it back from any host",
                    list_path.string()));
  }
  return authority;
}

Identity read_or_create_authority(const config::TlsConfig& tls) {
  const fs::path path = get_certificate_path(tls, kAuthorityName);
  if (fs::exists(path)) return read_authority(tls);
  const Key key = read_or_create_key(get_key_path(tls, kAuthorityName));
  Identity authority{key, make_certificate("sitelog CA", key, kAuthorityValidity)};
  sign_and_write(authority.certificate, authority,
                 {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                  {NID_key_usage, "critical,keyCertSign,cRLSign"},
                  {NID_subject_key_identifier, "hash"}},
                 path);
  extend_revocation_list(tls, authority, {});
  return authority;
}

std::string format_alternative_names(const CertificateSubject& subject) {
  std::set<std::string> names{"DNS:" + subject.name};
  for (const std::string& host : subject.hosts) {
    asio::error_code error;
    asio::ip::make_address(host, error);
    names.insert((error ? "DNS:" : "IP:") + host);
  }
  return fmt::format("{}", fmt::join(names, ","));
}

void issue_certificate(const config::TlsConfig& tls, const Identity& authority,
                       const CertificateSubject& subject, std::chrono::days validity) {
  save_replaced_certificates(tls, subject.name);
  const Key key = read_or_create_key(get_key_path(tls, subject.name));
  sign_and_write(make_certificate(subject.name, key, validity), authority,
                 {{NID_basic_constraints, "critical,CA:FALSE"},
                  {NID_key_usage, "critical,digitalSignature"},
                  {NID_ext_key_usage, subject.may_use_etcd ? "serverAuth,clientAuth" : "serverAuth"},
                  {NID_subject_key_identifier, "hash"},
                  {NID_authority_key_identifier, "keyid"},
                  {NID_subject_alt_name, format_alternative_names(subject)}},
                 get_certificate_path(tls, subject.name));
}

// The subject is also valid for the hosts that any process's routes substitute for `addresses`.
CertificateSubject make_subject(std::string_view name, const std::vector<std::string>& addresses,
                                const std::vector<config::ProcessConfig>& processes) {
  CertificateSubject subject{.name = std::string(name)};
  for (const std::string& address : addresses) {
    subject.hosts.push_back(get_or_throw(config::parse_address(address)).host);
    for (const config::ProcessConfig& process : processes) {
      subject.hosts.push_back(get_or_throw(config::parse_address(process.resolve_route(address))).host);
    }
  }
  return subject;
}

}  // namespace

Result<std::vector<CertificateSubject>> list_certificate_subjects(const config::Config& config) try {
  const std::vector<config::ProcessConfig> processes = config.list_processes();
  std::vector<CertificateSubject> subjects;
  for (const config::ProcessConfig& process : processes) {
    std::vector<std::string> addresses{process.peer_address, process.client_address};
    if (!process.http_address.empty()) addresses.push_back(process.http_address);
    subjects.push_back(make_subject(process.name, addresses, processes));
    subjects.back().may_use_etcd = config.find_monitor(process.name).has_value();
  }
  subjects.push_back(make_subject(kEtcdName, config.etcd.endpoints, processes));
  // etcd's JSON gateway dials its own member, and uses the loopback address if that listens on 0.0.0.0.
  subjects.back().hosts.emplace_back("127.0.0.1");
  subjects.push_back({.name = std::string(kAdminName)});
  if (config.gateway && !config.gateway->addresses.empty()) {
    subjects.push_back(make_subject(config::kGatewayName, config.gateway->addresses, {}));
    subjects.back().may_use_etcd = false;
  }
  return subjects;
} catch (const std::runtime_error& error) {
  return make_error("{}", error.what());
}

Result<> issue_certificates(const config::TlsConfig& tls, const std::vector<CertificateSubject>& subjects,
                            std::chrono::days validity) try {
  if (fs::create_directories(tls.directory)) fs::permissions(tls.directory, fs::perms::owner_all);
  const Identity authority = read_or_create_authority(tls);
  write_der_revocation_list(tls, authority);  // Releases before 0.4.0 wrote none.
  for (const CertificateSubject& subject : subjects) issue_certificate(tls, authority, subject, validity);
  return {};
} catch (const std::runtime_error& error) {
  return make_error("{}", error.what());
}

Result<> revoke_certificates(const config::TlsConfig& tls, const std::string& name) try {
  if (name == kAuthorityName) return make_error("the CA cannot be revoked; replace it");
  const std::vector<Certificate> certificates = list_issued_certificates(tls, name);
  if (certificates.empty()) return make_error("{} has no certificate of {:?}", tls.directory.string(), name);
  extend_revocation_list(tls, read_authority(tls), certificates);
  remove_pem_file(get_key_path(tls, name));
  return {};
} catch (const std::runtime_error& error) {
  return make_error("{}", error.what());
}

}  // namespace sitelog::net
