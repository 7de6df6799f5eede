#pragma once

#include "store/model/storage.h"

namespace sitelog::node {

// Returns the Storage of a node that runs without its store. It is at position 0, so no log is trimmed, and
// every read and write fails, so nothing mistakes it for an empty database.
store::Storage& get_absent_store();

}  // namespace sitelog::node
