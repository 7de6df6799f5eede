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
};

// Every node and monitor, "etcd" (which all etcd members share) and "admin".
Result<std::vector<CertificateSubject>> list_certificate_subjects(const config::Config& config);

// Writes a new certificate for each subject. Creates the directory, the CA and any key that is missing, and
// never replaces an existing CA or key, so a renewal changes one file per subject, atomically.
Result<> issue_certificates(const config::TlsConfig& tls, const std::vector<CertificateSubject>& subjects,
                            std::chrono::days validity = kDefaultCertificateValidity);

}  // namespace sitelog::net
