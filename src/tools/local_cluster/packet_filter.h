// Makes the kernel drop the packets of another process's sockets, without root.
#pragma once

#include "tools/local_cluster/process.h"

namespace sitelog::local_cluster {

// While `are_dropped`, no packet of a TCP connection of `process` arrives at either end, and its listeners
// answer no SYN. Connections that it dials later are not affected. Throws if the kernel refuses.
void set_packets_dropped(const Process& process, bool are_dropped);

}  // namespace sitelog::local_cluster
