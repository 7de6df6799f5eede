#include "net/tls/revocation_list.h"

#include <openssl/pem.h>

#include <algorithm>

#include "net/tls/tls.h"

namespace sitelog::net {
namespace {

namespace fs = std::filesystem;
using RevocationList = std::shared_ptr<X509_CRL>;

RevocationList read_or_make_revocation_list(const config::TlsConfig& tls, const Identity& authority) {
  if (const fs::path path = get_revocation_list_path(tls); fs::exists(path)) {
    RevocationList list(PEM_read_bio_X509_CRL(open_pem_file(path).get(), nullptr, nullptr, nullptr),
                        X509_CRL_free);
    require_success(list && X509_CRL_verify(list.get(), authority.key.get()) == 1, "read " + path.string());
    return list;
  }
  RevocationList list(X509_CRL_new(), X509_CRL_free);
  X509V3_CTX context{};
  X509V3_set_ctx(&context, authority.certificate.get(), nullptr, nullptr, list.get(), 0);
  // Every CA has the same name, so only this tells their lists apart.
  const Extension key_id = make_extension(context, NID_authority_key_identifier, "keyid");
  require_success(
      list && X509_CRL_set_version(list.get(), X509_CRL_VERSION_2) == 1 &&
          X509_CRL_set_issuer_name(list.get(), X509_get_subject_name(authority.certificate.get())) == 1 &&
          X509_CRL_add_ext(list.get(), key_id.get(), -1) == 1,
      "build the revocation list");
  return list;
}

fs::path get_replaced_directory(const config::TlsConfig& tls) { return tls.directory / "replaced"; }

fs::path get_replaced_certificates_path(const config::TlsConfig& tls, const std::string& name) {
  return get_replaced_directory(tls) / (name + ".pem");
}

}  // namespace

void extend_revocation_list(const config::TlsConfig& tls, const Identity& authority,
                            const std::vector<Certificate>& certificates) {
  const RevocationList list = read_or_make_revocation_list(tls, authority);
  const std::unique_ptr<ASN1_TIME, decltype(&ASN1_TIME_free)> time(
      X509_gmtime_adj(nullptr, -kClockSkewSeconds), ASN1_TIME_free);
  for (const Certificate& certificate : certificates) {
    ASN1_INTEGER* const serial = X509_get_serialNumber(certificate.get());
    if (X509_REVOKED* entry = nullptr; X509_CRL_get0_by_serial(list.get(), &entry, serial) != 0) continue;
    X509_REVOKED* const entry = X509_REVOKED_new();
    require_success(entry != nullptr && X509_REVOKED_set_serialNumber(entry, serial) == 1 &&
                        X509_REVOKED_set_revocationDate(entry, time.get()) == 1 &&
                        X509_CRL_add0_revoked(list.get(), entry) == 1,
                    "extend the revocation list");
  }
  require_success(
      X509_CRL_set1_lastUpdate(list.get(), time.get()) == 1 &&
          X509_CRL_set1_nextUpdate(list.get(), X509_get0_notAfter(authority.certificate.get())) == 1 &&
          X509_CRL_sign(list.get(), authority.key.get(), EVP_sha256()) > 0,
      "sign the revocation list");
  write_pem_file(get_revocation_list_path(tls), kPublicFileMode,
                 [&](BIO* file) { return PEM_write_bio_X509_CRL(file, list.get()); });
  write_der_revocation_list(tls, authority);
}

void write_der_revocation_list(const config::TlsConfig& tls, const Identity& authority) {
  const RevocationList list = read_or_make_revocation_list(tls, authority);
  write_pem_file(get_der_revocation_list_path(tls), kPublicFileMode,
                 [&](BIO* file) { return i2d_X509_CRL_bio(file, list.get()); });
}

std::vector<Certificate> list_issued_certificates(const config::TlsConfig& tls, const std::string& name) {
  std::vector<Certificate> certificates = read_certificates(get_replaced_certificates_path(tls, name));
  std::ranges::copy(read_certificates(get_certificate_path(tls, name)), std::back_inserter(certificates));
  return certificates;
}

std::set<std::string> list_issued_names(const config::TlsConfig& tls) {
  std::set<std::string> names;
  for (const fs::path& directory : {tls.directory, get_replaced_directory(tls)}) {
    if (!fs::exists(directory)) continue;
    for (const fs::path& path : fs::directory_iterator(directory)) {
      const std::string name = path.stem();
      if (path == get_certificate_path(tls, name) || path == get_replaced_certificates_path(tls, name))
        names.insert(name);
    }
  }
  return names;
}

void save_replaced_certificates(const config::TlsConfig& tls, const std::string& name) {
  const std::vector<Certificate> certificates = list_issued_certificates(tls, name);
  if (certificates.empty()) return;
  const fs::path path = get_replaced_certificates_path(tls, name);
  fs::create_directory(path.parent_path());
  write_pem_file(path, kPublicFileMode, [&](BIO* file) {
    return static_cast<int>(std::ranges::all_of(
        certificates, [&](const Certificate& entry) { return PEM_write_bio_X509(file, entry.get()) == 1; }));
  });
}

}  // namespace sitelog::net
