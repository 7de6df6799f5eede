// Peers detect a crash by the closed sockets, but Linux closes them only after it has freed the process's
// memory, at up to 100 ms for each GiB. See journal/large-databases.md.
#pragma once

#include "base/result.h"

namespace sitelog {

// Starts the child process `memory-holder`, which shares the address space and sleeps until this process has
// ended. The memory is then freed when the child exits, after the sockets have closed.
//
// Call it once, before opening a socket or a lock file: the child inherits the open descriptors.
Result<> start_memory_holder();

}  // namespace sitelog
