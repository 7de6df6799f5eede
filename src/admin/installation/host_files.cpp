#include "admin/installation/host_files.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>

#include <map>

#include "admin/doctor/doctor.h"
#include "admin/installation/etcd_settings.h"
#include "admin/installation/host_package.h"
#include "base/system.h"
#include "config/address.h"
#include "config/loader.h"
#include "net/tls/certificates.h"
#include "net/tls/password_file.h"
#include "net/tls/tls.h"

namespace sitelog::admin {
namespace {

namespace fs = std::filesystem;

constexpr const char* kServiceUser = "sitelog";
constexpr const char* kInstalledConfigPath = "/etc/sitelog/cluster.toml";
constexpr const char* kGatewayDirectoryName = "_gateway";  // No DNS name of a host starts with "_".

// A password is created only together with the authority, or with the first gateway's certificate. Otherwise:
// the operator's copy is lost, and a replaced host gets another password than the rest of the cluster.
void create_missing_passwords(const config::Config& config) {
  const auto has_certificate = [&](std::string_view name) {
    return fs::exists(net::get_certificate_path(*config.tls, name));
  };
  for (const config::UserConfig& user : config.users) {
    const bool is_of_first_gateway =
        user.role == config::Role::kDiscover && !has_certificate(config::kGatewayName);
    if (has_certificate(net::kAuthorityName) && !is_of_first_gateway && !fs::exists(user.password_file)) {
      throw std::runtime_error(
          fmt::format("user {}: {} is missing; copy it from the host of a node, or write a password into it "
                      "if the user is new",
                      user.name, user.password_file.string()));
    }
    net::create_missing_password(user);
  }
}

void create_missing_credentials(const config::Config& config) {
  create_missing_passwords(config);
  auto subjects = get_or_throw(net::list_certificate_subjects(config));
  std::erase_if(subjects, [&](const net::CertificateSubject& subject) {
    return fs::exists(net::get_certificate_path(*config.tls, subject.name));
  });
  get_or_throw(net::issue_certificates(*config.tls, subjects));
}

// systemd expands specifiers such as %i in quoted values too.
std::string quote_unit_value(const std::string& value) {
  return fmt::format("{:?}", absl::StrReplaceAll(value, {{"%", "%%"}}));
}

// An existing certificate can have expired, or name the host that its process had earlier.
void check_existing_certificates(const config::Config& config) {
  for (const Finding& finding : check_certificates(config)) {
    if (finding.severity != Severity::kFailure) continue;
    throw std::runtime_error(fmt::format("certificate {}: {}; `sitelog certificates` issues a new one",
                                         finding.subject, finding.message));
  }
}

class HostFileWriter {
 public:
  HostFileWriter(fs::path config_path, config::Config config, fs::path output_directory)
      : config_path_(std::move(config_path)),
        config_(std::move(config)),
        host_config_(get_or_throw(config::load_config_as(config_path_, kInstalledConfigPath))),
        output_directory_(std::move(output_directory)) {}

  std::vector<std::string> write_packages() {
    const std::string cluster_token = fmt::format("sitelog-{:016x}", make_random_id());
    for (std::size_t index = 0; index < config_.etcd.endpoints.size(); ++index)
      add_etcd_member(index, cluster_token);
    for (const config::NodeConfig& node : host_config_.nodes) add_node(node);
    for (const config::ProcessConfig& monitor : config_.monitors)
      add_process(get_package(monitor.peer_address), monitor.name, "monitor@" + monitor.name,
                  config::Role::kAdmin);
    if (config_.gateway && !config_.gateway->addresses.empty())
      add_process(get_named_package(kGatewayDirectoryName), config::kGatewayName, "gateway",
                  config::Role::kDiscover);
    std::vector<std::string> names;
    for (const auto& [name, package] : packages_) {
      package.write_script();
      names.push_back(name);
    }
    return names;
  }

 private:
  HostPackage& get_named_package(const std::string& name) {
    return packages_.try_emplace(name, output_directory_ / name).first->second;
  }

  HostPackage& get_package(const std::string& address) {
    return get_named_package(absl::AsciiStrToLower(config::parse_address(address).value().host));
  }

  // The process gets the passwords of the users up to `max_role`.
  void add_process(HostPackage& package, std::string_view name, const std::string& unit,
                   config::Role max_role) const {
    package.add_file(kInstalledConfigPath, config_path_, kServiceUser);
    const config::TlsConfig& tls = *config_.tls;
    for (const fs::path& path :
         {net::get_certificate_path(tls, net::kAuthorityName), net::get_revocation_list_path(tls),
          net::get_certificate_path(tls, name), net::get_key_path(tls, name)})
      package.add_file(host_config_.tls->directory / path.filename(), path, kServiceUser);
    for (std::size_t index = 0; index < config_.users.size(); ++index) {
      if (config_.users[index].role <= max_role)
        package.add_file(host_config_.users[index].password_file, config_.users[index].password_file,
                         kServiceUser);
    }
    package.add_start_command("systemctl enable --now sitelog-" + unit);
  }

  void add_node(const config::NodeConfig& node) {
    HostPackage& package = get_package(node.peer_address);
    package.add_text("/etc/modules-load.d/sitelog.conf", "tcp_bbr\n");
    package.add_text("/etc/sysctl.d/60-sitelog.conf",
                     "net.ipv4.tcp_allowed_congestion_control = reno cubic bbr\n");
    package.add_command("modprobe tcp_bbr");
    package.add_command("sysctl -p /etc/sysctl.d/60-sitelog.conf");
    if (!node.data_directory.lexically_normal().string().starts_with("/var/lib/sitelog/")) {
      // The unit lets the node write only there.
      package.add_directory(node.data_directory, kServiceUser);
      package.add_text(fmt::format("/etc/systemd/system/sitelog-node@{}.service.d/data.conf", node.name),
                       fmt::format("[Unit]\nRequiresMountsFor={0}\n[Service]\nReadWritePaths={0}\n",
                                   quote_unit_value(node.data_directory.string())));
    }
    for (std::size_t index = 0; index < config_.archives.size(); ++index) {
      if (absl::string_view directory = config_.archives[index].url;
          absl::ConsumePrefix(&directory, "file://")) {
        // "-" lets the node start while the directory is missing.
        package.add_text(
            fmt::format("/etc/systemd/system/sitelog-node@.service.d/archive-{}.conf",
                        config_.archives[index].site),
            fmt::format("[Service]\nReadWritePaths={}\n", quote_unit_value("-" + std::string(directory))));
      }
      for (const auto member : {&config::ArchiveConfig::credentials_file, &config::ArchiveConfig::ca_file}) {
        if (const fs::path& path = config_.archives[index].*member; !path.empty())
          package.add_file(host_config_.archives[index].*member, path, kServiceUser);
      }
    }
    add_process(package, node.name, "node@" + node.name, config::Role::kAdmin);
  }

  void add_etcd_member(std::size_t index, const std::string& cluster_token) {
    const std::size_t package_count = packages_.size();
    HostPackage& package = get_package(config_.etcd.endpoints[index]);
    if (packages_.size() == package_count)
      throw std::runtime_error(
          fmt::format("etcd.endpoints: {} is on the host of another member", config_.etcd.endpoints[index]));
    package.add_preparation("apt-get install -y etcd-server");
    package.add_preparation("systemctl stop etcd  # Debian starts it as a cluster of one.");
    const config::TlsConfig& tls = *config_.tls;
    for (const fs::path& path :
         {net::get_certificate_path(tls, net::kAuthorityName), net::get_der_revocation_list_path(tls),
          net::get_certificate_path(tls, net::kEtcdName), net::get_key_path(tls, net::kEtcdName)})
      package.add_file("/etc/etcd" / path.filename(), path, "etcd");
    package.add_text("/etc/default/etcd", format_etcd_settings(config_, index, cluster_token));
    // Debian's unit can start before the host has its address, and stays down after the failed bind.
    package.add_text("/etc/systemd/system/etcd.service.d/sitelog.conf",
                     "[Unit]\nAfter=network-online.target\nStartLimitIntervalSec=0\n"
                     "[Service]\nRestart=on-failure\nRestartSec=1\n");
    package.add_start_command("systemctl daemon-reload");
    package.add_start_command("systemctl start --no-block etcd");
  }

  const fs::path config_path_;
  const config::Config config_;
  const config::Config host_config_;  // With the paths that the file has once it is installed.
  const fs::path output_directory_;
  std::map<std::string, HostPackage> packages_;
};

}  // namespace

std::vector<std::string> write_host_files(const fs::path& config_path, const fs::path& output_directory) {
  config::Config config = get_or_throw(config::load_config(config_path));
  if (!config.tls) throw std::runtime_error(fmt::format("{} needs a [tls] table", config_path.string()));
  if (fs::exists(output_directory) && !fs::is_empty(output_directory))
    throw std::runtime_error(fmt::format("--output: {} is not empty", output_directory.string()));
  create_missing_credentials(config);
  check_existing_certificates(config);
  fs::create_directories(output_directory);
  fs::permissions(output_directory, fs::perms::owner_all);
  try {
    return HostFileWriter(config_path, std::move(config), output_directory).write_packages();
  } catch (const std::exception&) {
    fs::remove_all(output_directory);  // It was empty, and now holds private keys but no script.
    throw;
  }
}

}  // namespace sitelog::admin
