// The names from src/execution that the client threads use throughout.
#pragma once

#include "execution/error_lines.h"
#include "execution/limits.h"
#include "execution/reader.h"
#include "execution/write_admission.h"

namespace sitelog::node {

using execution::format_load_error;
using execution::format_read_only_error;
using execution::kMaxReplyBytes;
using execution::kMaxSmallRequestBytes;
using execution::kQueueDelayError;
using execution::kRequestMemoryError;
using execution::PublishedState;
using execution::Reader;
using execution::ReadState;
using execution::ReadStatus;
using execution::Request;
using execution::ScanCursors;
using execution::StateSnapshot;
using execution::Step;
using execution::Watch;
using execution::WriteAdmission;

}  // namespace sitelog::node
