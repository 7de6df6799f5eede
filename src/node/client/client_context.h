#pragma once

#include <asio/thread_pool.hpp>

#include "config/config.h"
#include "frontend/server_context.h"
#include "node/client/execution_names.h"
#include "store/database.h"

namespace sitelog::node {

// What all I/O threads share. Every member is immutable or thread-safe.
struct ClientContext {
  const config::Config& config;
  const frontend::ServerContext server;
  const store::Database& database;
  const PublishedState& published_state;
  const Reader& reader;
  WriteAdmission& write_admission;
  // Separate pools, so that reads cannot delay writes, and large requests cannot delay either.
  asio::thread_pool& prefetch_pool;
  asio::thread_pool& read_pool;
  asio::thread_pool& bulk_pool;
  asio::thread_pool& archive_pool;
};

}  // namespace sitelog::node
