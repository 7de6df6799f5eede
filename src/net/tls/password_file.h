#pragma once

#include "config/config.h"

namespace sitelog::net {

// Writes a random password to the user's file, unless that exists. Throws on failure.
void create_missing_password(const config::UserConfig& user);

}  // namespace sitelog::net
