#include "net/tls/password_file.h"

#include <fmt/ranges.h>
#include <openssl/rand.h>

#include <array>

#include "net/tls/pem_file.h"

namespace sitelog::net {

void create_missing_password(const config::UserConfig& user) {
  if (std::filesystem::exists(user.password_file)) return;
  std::array<unsigned char, 32> bytes{};
  require_success(RAND_priv_bytes(bytes.data(), bytes.size()) == 1, "generate a password");
  const std::string line = fmt::format("{:02x}\n", fmt::join(bytes, ""));
  write_pem_file(user.password_file, kPrivateFileMode,
                 [&](BIO* output) { return BIO_puts(output, line.c_str()) == std::ssize(line) ? 1 : 0; });
}

}  // namespace sitelog::net
