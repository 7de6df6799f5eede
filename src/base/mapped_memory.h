#pragma once

#include <cstddef>
#include <memory>

namespace sitelog {

struct Unmapper {
  std::size_t byte_count = 0;
  void operator()(char* address) const;
};
using MappedMemory = std::unique_ptr<char, Unmapper>;

// Returns zeroed, page-aligned memory that occupies RAM only once it is touched. Huge pages save TLB misses
// and page faults, but make the first touch cost 2 MiB.
MappedMemory map_memory(std::size_t byte_count, bool use_huge_pages);

// Backs every page of `memory` with RAM. Changes no byte, so other threads may access it atomically
// meanwhile.
void prefault_memory(const MappedMemory& memory);

}  // namespace sitelog
