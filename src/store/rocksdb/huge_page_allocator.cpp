#include "store/rocksdb/huge_page_allocator.h"

#include <jemalloc/jemalloc.h>
#include <sys/mman.h>

#include <new>
#include <utility>

// Tests and sanitizer builds do not link jemalloc.
#pragma weak dallocx
#pragma weak mallctl
#pragma weak mallocx
#pragma weak sallocx

namespace sitelog::store {
namespace {

extent_hooks_t* default_hooks = nullptr;

void* allocate_extent(extent_hooks_t* /*hooks*/, void* requested_address, std::size_t byte_count,
                      std::size_t alignment, bool* is_zeroed, bool* is_committed, unsigned arena_index) {
  void* address = default_hooks->alloc(default_hooks, requested_address, byte_count, alignment, is_zeroed,
                                       is_committed, arena_index);
  if (address != nullptr) madvise(address, byte_count, MADV_HUGEPAGE);
  return address;
}

// Selects this thread's cache of blocks; its automatic cache would mix the blocks of several arenas. Without
// any, each block of one page is an extent that all threads allocate and free under one mutex.
int get_thread_cache_flags() {
  thread_local int flags = MALLOCX_TCACHE_NONE;  // Stays valid while the thread exits.
  struct ThreadCache {
    ThreadCache() {
      std::size_t size = sizeof(index);
      if (mallctl("tcache.create", &index, &size, nullptr, 0) == 0) flags = MALLOCX_TCACHE(index);
    }
    ThreadCache(const ThreadCache&) = delete;
    ThreadCache& operator=(const ThreadCache&) = delete;
    ~ThreadCache() {
      if (std::exchange(flags, MALLOCX_TCACHE_NONE) != MALLOCX_TCACHE_NONE)
        mallctl("tcache.destroy", nullptr, nullptr, &index, sizeof(index));
    }
    unsigned index = 0;
  };
  thread_local ThreadCache cache;
  return flags;
}

class ArenaAllocator final : public rocksdb::MemoryAllocator {
 public:
  explicit ArenaAllocator(unsigned arena_index) : flags_(MALLOCX_ARENA(arena_index)) {}

  const char* Name() const override { return "HugePageAllocator"; }

  void* Allocate(std::size_t byte_count) override {
    void* address = mallocx(std::max<std::size_t>(byte_count, 1), flags_ | get_thread_cache_flags());
    if (address == nullptr) throw std::bad_alloc();
    return address;
  }

  void Deallocate(void* address) override { dallocx(address, flags_ | get_thread_cache_flags()); }

  std::size_t UsableSize(void* address, std::size_t /*byte_count*/) const override {
    return sallocx(address, 0);
  }

 private:
  const int flags_;
};

std::shared_ptr<rocksdb::MemoryAllocator> create_allocator() {
  std::size_t size = sizeof(extent_hooks_t*);
  if (mallctl == nullptr || mallctl("arena.0.extent_hooks", &default_hooks, &size, nullptr, 0) != 0)
    return nullptr;
  static extent_hooks_t hooks = *default_hooks;
  hooks.alloc = allocate_extent;
  extent_hooks_t* hooks_pointer = &hooks;
  unsigned arena_index = 0;
  size = sizeof(arena_index);
  if (mallctl("arenas.create", &arena_index, &size, &hooks_pointer, sizeof(extent_hooks_t*)) != 0)
    return nullptr;
  return std::make_shared<ArenaAllocator>(arena_index);
}

}  // namespace

std::shared_ptr<rocksdb::MemoryAllocator> get_huge_page_allocator() {
  static const std::shared_ptr<rocksdb::MemoryAllocator> allocator = create_allocator();
  return allocator;
}

}  // namespace sitelog::store
