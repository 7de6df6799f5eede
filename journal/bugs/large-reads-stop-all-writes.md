# Repeated large reads stop all writes

**Status.** Open. The script needs 12 idle cores. One run of a build of 0.5.0 on 4 cores, with fewer workers, did not
show it, which proves nothing. No fix has been tried.

**Who found it.** A model-labelled tester, on release 0.4.0, with real processes.

**How it shows.** 16 connections repeated an `MGET` of 70 recent values of 1 MiB, which gets `ERR` for its size.
Payments stopped for 10 s, and the monitors replaced the primary because it "could not commit". Through a gateway, 8
such clients caused two failovers. Replies of 4 and 33 MiB did not show it.

**Cause, inferred.** `Loader::read` copies up to 64 MiB while it holds the tail's `std::shared_mutex`. glibc's lock
prefers readers, so overlapping workers starve `Tail::set_applied_mark`; gdb showed the apply thread waiting for that
lock. The tail then fills. Evicting the value needs the same lock, so the state lasts.

**Where else to look.** `Tail::grow_index` and `Tail::truncate` take that lock on the core thread. The same reads on a
standby should stop its replay.

**Test.** [Its script](../../tests/reproductions/limits/large-reads-stop-all-writes.py), which `test_open_bug` runs as
an expected failure.
