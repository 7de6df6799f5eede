#include <fmt/format.h>

#include <algorithm>

#include "config/config.h"
#include "net/tls/certificates.h"
#include "net/tls/tls.h"
#include "tools/cli/commands.h"

namespace sitelog::cli {
namespace {

struct CertificateOptions {
  std::filesystem::path config_path;
  std::vector<std::string> names;
  std::vector<std::string> revoked_names;
  int day_count = net::kDefaultCertificateValidity.count();
};

void run_certificates(const CertificateOptions& options) {
  const config::Config config = get_or_throw(config::load_config(options.config_path));
  if (!config.tls) {
    throw std::runtime_error(fmt::format("{} does not set tls.directory", options.config_path.string()));
  }
  const auto all_subjects = get_or_throw(net::list_certificate_subjects(config));
  auto subjects =
      options.names.empty() && options.revoked_names.empty() ? all_subjects : decltype(all_subjects){};
  for (const std::string& name : options.names) {
    const auto subject = std::ranges::find(all_subjects, name, &net::CertificateSubject::name);
    if (subject == all_subjects.end()) {
      throw std::runtime_error(
          fmt::format("--name {:?} is not a node, a monitor, etcd, admin or gateway", name));
    }
    subjects.push_back(*subject);
  }
  for (const std::string& name : options.revoked_names) {
    get_or_throw(net::revoke_certificates(*config.tls, name));
    fmt::print("Revoked every certificate of {}\n", name);
    std::ranges::copy_if(all_subjects, std::back_inserter(subjects),
                         [&](const net::CertificateSubject& subject) { return subject.name == name; });
  }
  get_or_throw(net::issue_certificates(*config.tls, subjects, std::chrono::days(options.day_count)));
  for (const net::CertificateSubject& subject : subjects) {
    fmt::print("Issued {}\n", net::get_certificate_path(*config.tls, subject.name).string());
  }
  fmt::print("{}\n", options.revoked_names.empty()
                         ? "Copy ca.crt, ca.crl and a process's own .crt and .key to its host, and "
                           "ca.crl.der to each etcd member. Keep ca.key off those hosts."
                         : "Copy each new .crt and .key to its host, and then ca.crl to every host and "
                           "ca.crl.der to each etcd member. "
                           "etcd keeps the key's open connections until its members restart.");
}

}  // namespace

void add_certificates_command(CLI::App& application) {
  const auto options = std::make_shared<CertificateOptions>();
  CLI::App* command =
      application.add_subcommand("certificates", "Generate, renew or revoke the TLS certificates");
  add_config_option(*command, options->config_path);
  command->add_option("--name", options->names, "Issue only this certificate; repeatable");
  command
      ->add_option(
          "--revoke", options->revoked_names,
          "Revoke this name's certificates, and issue a new key if it is still configured; repeatable")
      ->excludes("--name");
  command->add_option("--days", options->day_count, "Validity of the new certificates")
      ->check(CLI::Range(1, 3650))
      ->capture_default_str();
  command->callback([options] { run_certificates(*options); });
}

}  // namespace sitelog::cli
