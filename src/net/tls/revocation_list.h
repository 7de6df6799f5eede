// The CA's revocation list, and the record of the certificates that it may have to name. The functions throw
// on failure. tls.h reads the list.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "config/config.h"
#include "net/tls/pem_file.h"

namespace sitelog::net {

// Creates the list if it is missing. It lasts as long as the CA, so that it never has to be renewed.
void extend_revocation_list(const config::TlsConfig& tls, const Identity& authority,
                            const std::vector<Certificate>& certificates);

// Replaces etcd's copy of the list, which must exist. extend_revocation_list calls it too.
void write_der_revocation_list(const config::TlsConfig& tls, const Identity& authority);

// Call it before the certificate of `name` is replaced. A renewal keeps the key, so whoever steals that key
// can use each earlier certificate until it expires.
void save_replaced_certificates(const config::TlsConfig& tls, const std::string& name);

// Returns the replaced certificates of `name` and its current one.
std::vector<Certificate> list_issued_certificates(const config::TlsConfig& tls, const std::string& name);

// Returns each name that has a current or a replaced certificate in the directory, the CA's included.
std::set<std::string> list_issued_names(const config::TlsConfig& tls);

}  // namespace sitelog::net
