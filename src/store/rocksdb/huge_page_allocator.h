#pragma once

#include <rocksdb/memory_allocator.h>

#include <memory>

namespace sitelog::store {

// Returns an allocator whose memory is in transparent huge pages, or null unless the process uses jemalloc.
// Linux closes the sockets of a killed process only after it has freed the memory, at 100 ms for each GiB of
// small pages, so a block cache in small pages delays a failover. See journal/decisions/large-databases.md.
std::shared_ptr<rocksdb::MemoryAllocator> get_huge_page_allocator();

}  // namespace sitelog::store
