#pragma once

#include <string_view>

#include "execution/committed_log.h"
#include "node/admin/node_rpc.pb.h"
#include "store/database.h"

namespace sitelog::node {

Result<> check_transfer_id(std::string_view transfer_id);

// Finds a committed transfer, and the acknowledgements that the log records for it. Blocks.
Result<AuditResponse> audit_transfer(const store::Database& database, const log::Log& local_log,
                                     const execution::ArchivedLog& archived_log,
                                     std::string_view transfer_id);

}  // namespace sitelog::node
