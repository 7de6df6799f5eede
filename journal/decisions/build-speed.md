# Build speed

## The problem

The median source file has 95 lines, includes about 212,000 lines of headers, and took 5 s to compile. Nine people were about to rewrite the
protocol at once on one 32-core machine, and each change of a schema rebuilds over a hundred objects in each checkout.

## What was done

| Change | Gain |
|---|---|
| Precompiled headers: `base`, `network` and `test`, with library headers only | A clean `make` on an idle 32-core machine, package installation included, fell from 124 and 137 s to 99 and 111 s, although the source grew |
| `ccache` with relative paths, shared by all checkouts | 57% of 10,200 compilations in the first half hour were hits |
| [Named mutation points](simulator.md) | The mutation check builds nothing. It used to compile and link 79 simulators |
| One program for the directed simulations | 27 fewer links |
| `SITELOG_LINK_TIME_OPTIMIZATION=OFF` for development | Each link no longer optimizes the executor again. It stays on by default, for [its gain](executor-throughput.md) |
| `make check`, and the ordinary tests first in CI | A failing test shows before the sanitizers have been built |

The gain of the precompiled headers is far below the two to four times that a review predicted. GCC 12 stores parsed declarations, but instantiates and optimizes each template again in every file.

## Rejected

- **Unity builds.** They speed up a clean build, but one edit recompiles a whole module, and a shared cache then seldom hits. File-local names collide too.
- **A precompiled header for each target.** Each takes about 15 s and a few hundred MB, and there are 40 targets.
- **Project headers in the precompiled header.** Each change of one would rebuild everything.

## What went wrong

- GCC ignores a precompiled header if a macro that it tests differs, and then parses all of its headers as text, which is slower than having none. `_FILE_OFFSET_BITS` from one library's flags and
  `GTEST_HAS_PTHREAD` did that. So those definitions are now global, or the header's target links the same library. Watch for `-Winvalid-pch`.
- A global `_FILE_OFFSET_BITS=64` renames `pread` to `pread64`, which broke the two preloaded libraries that define both.
- Two compilations of one precompiled header give different bytes. Checkouts share objects only if they got that header from the same cache entry.
- `ccache` hashes that large file for each object, which took up to 2.7 cores in all. `inode_cache = true` in its own configuration is meant to avoid that; its gain was not measured.
- With many builders the machine, not the typing, was the limit: the load was 100 to 340 for half an hour, and `cluster up` failed in four tests because etcd did not answer.
