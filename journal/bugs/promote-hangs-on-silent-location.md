# `promote` hangs on a hung archive directory

**Status.** Open. The script still showed it on a build of 0.5.0. No fix has been tried.

**Who found it.** A model-labelled tester, on release 0.4.0, with real processes.

**How it shows.** The primary and `dr` were lost, and the mount of the location in `dr` hung. `promote --dry-run`
printed nothing in 50 s. The real command promoted the node and hung too, so the operator learned neither that nor the
loss. If the directory was missing instead, the report said `UNKNOWN`.

**Cause, inferred.** `find_discarded_log` (`src/admin/operations/archive_operations.cpp`) lists each location on the
command's thread, and only requests to S3 have a timeout.

**Where else to look.** `restore` had [the same hang](restore-hangs-on-omitted-location.md).

**Test.** [Its script](../../tests/reproductions/archive/promote-hangs-on-silent-location.py), which `test_open_bug`
runs as an expected failure.
