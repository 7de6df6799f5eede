#include "base/mapped_memory.h"

#include <sys/mman.h>

#include <cstdint>
#include <new>

namespace sitelog {

void Unmapper::operator()(char* address) const { munmap(address, byte_count); }

MappedMemory map_memory(std::size_t byte_count, bool use_huge_pages) {
  void* address = mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) throw std::bad_alloc();
  if (use_huge_pages) madvise(address, byte_count, MADV_HUGEPAGE);
  return {static_cast<char*>(address), Unmapper{byte_count}};
}

// MADV_POPULATE_WRITE would hold the process's mmap_lock, which page faults do not.
void prefault_memory(const MappedMemory& memory) {
  constexpr std::size_t kMinPageBytes = 4096;
  for (std::size_t offset = 0; offset < memory.get_deleter().byte_count; offset += kMinPageBytes)
    __atomic_fetch_or(reinterpret_cast<volatile std::uint64_t*>(memory.get() + offset), 0, __ATOMIC_RELAXED);
}

}  // namespace sitelog
