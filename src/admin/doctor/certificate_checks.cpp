#include <openssl/x509v3.h>

#include <algorithm>
#include <memory>

#include "admin/doctor/doctor.h"
#include "net/tls/certificates.h"
#include "net/tls/pem_file.h"
#include "net/tls/revocation_list.h"
#include "net/tls/tls.h"

namespace sitelog::admin {
namespace {

namespace fs = std::filesystem;

constexpr int kRenewalDayCount = 30;

// Checks the signature, the validity periods and the revocation list.
Result<> verify_chain(X509& certificate, const config::TlsConfig& tls) {
  const fs::path authority_path = net::get_certificate_path(tls, net::kAuthorityName);
  const std::unique_ptr<X509_STORE, decltype(&X509_STORE_free)> store(X509_STORE_new(), X509_STORE_free);
  const std::unique_ptr<X509_STORE_CTX, decltype(&X509_STORE_CTX_free)> context(X509_STORE_CTX_new(),
                                                                                X509_STORE_CTX_free);
  SITELOG_RETURN_IF_ERROR(net::load_revocation_list(*store, tls));
  if (X509_STORE_load_file(store.get(), authority_path.c_str()) != 1 ||
      X509_STORE_CTX_init(context.get(), store.get(), &certificate, nullptr) != 1) {
    return make_error("cannot read {}: {}", authority_path.string(), net::take_tls_error());
  }
  if (X509_verify_cert(context.get()) == 1) return {};
  return make_error("not valid under {}: {}", authority_path.string(),
                    X509_verify_cert_error_string(X509_STORE_CTX_get_error(context.get())));
}

Finding check_certificate(const config::TlsConfig& tls, const net::CertificateSubject& subject) try {
  const auto make_failure = [&](const std::string& message) {
    return Finding{Severity::kFailure, subject.name, message};
  };
  const fs::path path = net::get_certificate_path(tls, subject.name);
  const std::vector<net::Certificate> certificates = net::read_certificates(path);
  if (certificates.empty())
    return make_failure(fmt::format("cannot read {}; `sitelog certificates` creates it", path.string()));
  const net::Certificate& certificate = certificates.front();
  if (const Result<> result = verify_chain(*certificate, tls); !result) {
    return make_failure(result.error().message);
  }
  for (const std::string& host : subject.hosts) {
    if (X509_check_ip_asc(certificate.get(), host.c_str(), 0) != 1 &&
        X509_check_host(certificate.get(), host.c_str(), 0, 0, nullptr) != 1) {
      return make_failure(fmt::format("{} does not name the host {}", path.string(), host));
    }
  }
  if (subject.name != net::kAuthorityName) {
    const auto context = net::TlsContext::create(tls, net::TlsMode::kMutual, subject.name);
    if (!context) return make_failure(context.error().message);
  }
  std::error_code error;
  const fs::path key_path = net::get_key_path(tls, subject.name);
  if (const fs::file_status status = fs::status(key_path, error);
      !error && (status.permissions() & fs::perms::others_read) != fs::perms::none) {
    return {Severity::kWarning, subject.name, fmt::format("every user can read {}", key_path.string())};
  }
  int day_count = 0;
  int second_count = 0;
  ASN1_TIME_diff(&day_count, &second_count, nullptr, X509_get0_notAfter(certificate.get()));
  return {day_count < kRenewalDayCount ? Severity::kWarning : Severity::kOk, subject.name,
          fmt::format("expires in {} days", day_count)};
} catch (const std::runtime_error& error) {
  return {Severity::kFailure, subject.name, error.what()};
}

// Examines every certificate in the directory, because etcd also accepts those of removed processes.
Findings check_etcd_access(const config::TlsConfig& tls,
                           const std::vector<net::CertificateSubject>& subjects) try {
  const auto is_accepted_by_etcd = [&](const net::Certificate& issued) {
    return X509_check_ca(issued.get()) == 0 &&
           (X509_get_extended_key_usage(issued.get()) & XKU_SSL_CLIENT) != 0 &&
           verify_chain(*issued, tls).has_value();
  };
  Findings findings;
  for (const std::string& name : net::list_issued_names(tls)) {
    const auto subject = std::ranges::find(subjects, name, &net::CertificateSubject::name);
    if (subject != subjects.end() && subject->may_use_etcd) continue;
    // A renewal keeps the key, so an earlier certificate counts until it is revoked or has expired.
    if (std::ranges::none_of(net::list_issued_certificates(tls, name), is_accepted_by_etcd)) continue;
    findings.push_back(
        {Severity::kWarning, name,
         fmt::format("etcd accepts the key of {}; {} it with `sitelog certificates --revoke {}`",
                     net::get_certificate_path(tls, name).string(),
                     subject == subjects.end() ? "revoke" : "replace", name)});
  }
  return findings;
} catch (const std::runtime_error& error) {
  return {{Severity::kFailure, "tls", error.what()}};
}

bool is_needed_here(const config::Config& config, const std::string& name) {
  if (const auto node = config.find_node(name)) return is_on_this_host(**node);
  if (const auto monitor = config.find_monitor(name)) return is_on_this_host(**monitor);
  return name == select_caller_name(config);
}

}  // namespace

std::string select_caller_name(const config::Config& config) {
  std::error_code error;
  if (config.tls && !fs::exists(net::get_key_path(*config.tls, net::kAdminName), error)) {
    std::vector<config::ProcessConfig> processes = config.monitors;  // First, because they may use etcd.
    processes.insert(processes.end(), config.nodes.begin(), config.nodes.end());
    for (const config::ProcessConfig& process : processes) {
      if (is_on_this_host(process) && fs::exists(net::get_key_path(*config.tls, process.name), error))
        return process.name;
    }
  }
  return std::string(net::kAdminName);
}

Findings check_certificates(const config::Config& config) {
  if (!config.tls) return {};
  const auto subjects = net::list_certificate_subjects(config);
  if (!subjects) return {{Severity::kFailure, "tls", subjects.error().message}};
  Findings findings{check_certificate(*config.tls, {std::string(net::kAuthorityName)})};
  for (const net::CertificateSubject& subject : *subjects) {
    std::error_code error;
    if (fs::exists(net::get_key_path(*config.tls, subject.name), error) ||
        is_needed_here(config, subject.name)) {
      findings.push_back(check_certificate(*config.tls, subject));
    }
  }
  std::ranges::move(check_etcd_access(*config.tls, *subjects), std::back_inserter(findings));
  return findings;
}

}  // namespace sitelog::admin
