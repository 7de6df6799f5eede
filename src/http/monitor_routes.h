#pragma once

#include <filesystem>
#include <string>

#include "http/server.h"
#include "monitor/monitor_process.h"

namespace sitelog::http {

// The status page, /status.json, /metrics, /health and /primary. `process` and `config` must outlive the
// routes. `config_path` completes the commands that the status suggests.
Routes make_monitor_routes(monitor::MonitorProcess& process, const config::Config& config,
                           const std::string& name, const std::filesystem::path& config_path);

}  // namespace sitelog::http
