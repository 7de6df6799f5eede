#include "http/process_metrics.h"

#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <ctime>
#include <map>

#include "base/json_log.h"

namespace sitelog::http {
namespace {

// Returns the Unix time after which handshakes fail, by kind of file.
std::map<std::string, std::time_t> list_expiry_times(net::TlsContext& tls) {
  std::map<std::string, std::time_t> expiry_times;
  const auto add_time = [&](const std::string& kind, const ASN1_TIME* time) {
    std::tm fields{};
    if (time == nullptr || ASN1_TIME_to_tm(time, &fields) != 1) return;
    const std::time_t unix_time = timegm(&fields);
    std::time_t& earliest_time = expiry_times.try_emplace(kind, unix_time).first->second;
    earliest_time = std::min(earliest_time, unix_time);
  };
  const net::TlsSession session = tls.create_session();
  add_time("process", X509_get0_notAfter(SSL_get_certificate(session.get())));
  const auto* const objects = X509_STORE_get0_objects(SSL_CTX_get_cert_store(SSL_get_SSL_CTX(session.get())));
  for (int index = 0; index < sk_X509_OBJECT_num(objects); ++index) {
    const X509_OBJECT* const object = sk_X509_OBJECT_value(objects, index);
    if (const X509* authority = X509_OBJECT_get0_X509(object)) add_time("ca", X509_get0_notAfter(authority));
    if (const X509_CRL* list = X509_OBJECT_get0_X509_CRL(object))
      add_time("crl", X509_CRL_get0_nextUpdate(list));
  }
  return expiry_times;
}

}  // namespace

ProcessMetrics::ProcessMetrics(const config::Config& config, const std::string& process_name)
    : tls_(get_or_throw(
          net::TlsContext::get_process_context(config.tls, net::TlsMode::kMutual, process_name))) {}

void ProcessMetrics::add_metrics(MetricSet& metrics) const {
  metrics.add_counter("dropped_log_lines_total", "Log lines that standard error did not accept.",
                      get_dropped_log_line_count());
  if (!tls_) return;
  for (const auto& [kind, unix_time] : list_expiry_times(*tls_))
    metrics.add_gauge("certificate_expiry_timestamp_seconds", "When a certificate in use expires.", unix_time,
                      {{"kind", kind}});
}

}  // namespace sitelog::http
