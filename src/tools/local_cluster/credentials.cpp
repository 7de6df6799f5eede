#include "tools/local_cluster/credentials.h"

#include "net/tls/certificates.h"
#include "net/tls/password_file.h"
#include "tools/local_cluster/text_file.h"

namespace sitelog::local_cluster {

void add_security_settings(const Directory& directory, config::Config& config) {
  config.tls = {directory.get_tls_directory()};
  for (const auto& [name, role] :
       {std::pair{"writer", config::Role::kWrite}, std::pair{"reader", config::Role::kRead},
        std::pair{"admin", config::Role::kAdmin}, std::pair{"gateway", config::Role::kDiscover}}) {
    config.users.push_back({name, role, directory.get_tls_directory() / fmt::format("{}.password", name)});
  }
}

void create_credentials(const config::Config& config) {
  get_or_throw(net::issue_certificates(*config.tls, get_or_throw(net::list_certificate_subjects(config))));
  for (const config::UserConfig& user : config.users) net::create_missing_password(user);
}

}  // namespace sitelog::local_cluster
