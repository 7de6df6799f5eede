#pragma once

#include <string>

#include "config/config.h"

namespace sitelog::admin {

// Returns /etc/default/etcd for the member of `config.etcd.endpoints[member_index]`. Its peer port is the
// one after its client port, and its TLS files are in /etc/etcd. `cluster_token` is equal for all members.
std::string format_etcd_settings(const config::Config& config, std::size_t member_index,
                                 const std::string& cluster_token);

}  // namespace sitelog::admin
