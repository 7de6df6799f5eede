// sitelog archive verify
#pragma once

#include "admin/report.h"
#include "tools/backup/archive/archive_locations.h"

namespace sitelog::admin {

// Verifies the current history against the primary's trim record if `config` supplies the locations and
// `branch` is empty. Otherwise it contacts no node. Succeeds if no problem remains.
Report verify_archive(const config::Config& config, const LocationArguments& arguments,
                      const std::string& branch, bool should_repair);

}  // namespace sitelog::admin
