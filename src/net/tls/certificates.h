// Generates a cluster's certificate authority and certificates. Keys are ECDSA P-256.
#pragma once

#include <chrono>
#include <string>
#include <vector>

#include "base/result.h"
#include "config/config.h"

namespace sitelog::net {

inline constexpr std::chrono::days kDefaultCertificateValidity{365};

struct CertificateSubject {
  std::string name;
  std::vector<std::string> hosts;  // Host names and numeric addresses under which it is dialed.
  // etcd gives full access to any certificate of the CA with the extended key usage clientAuth.
  bool may_use_etcd = true;
};

// Every node and monitor, "etcd" (which all etcd members share), "admin", and "gateway" if gateway.addresses
// is set.
Result<std::vector<CertificateSubject>> list_certificate_subjects(const config::Config& config);

// Writes a new certificate for each subject. Creates the directory, the CA and any key that is missing, and
// never replaces those, so a host needs one new file for each subject. Fails if the CA has lost its
// revocation list.
Result<> issue_certificates(const config::TlsConfig& tls, const std::vector<CertificateSubject>& subjects,
                            std::chrono::days validity = kDefaultCertificateValidity);

// Adds every certificate that was issued to `name` to the revocation list, and deletes the key.
Result<> revoke_certificates(const config::TlsConfig& tls, const std::string& name);

}  // namespace sitelog::net
