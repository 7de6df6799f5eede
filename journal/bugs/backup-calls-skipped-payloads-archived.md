# A backup says that payloads depend on the archive although the archive has lost them

**Status.** Open.

**Who found it.** A model-labelled tester, as a part of `verify-passes-after-skip-of-lost-objects`.

**How it showed.** After `archive skip` of objects that were lost everywhere, `backup` listed their log under
`archive_only_log` instead of `lost_log`. By the code, a restore from that backup does the same. A restore from the
archive names those payloads as lost.

**Cause.** The store keeps such a range among its archived ranges. `list_archive_only_log` reads only those, and not the
trim record, which marks the range as lost.

**Fix to try.** Move `archive::list_lost_ranges` of the store's trim record from `archive_only_log` to `lost_log`. No
attempt was made, for lack of time.

**Test.** [Its script](../../tests/reproductions/archive/backup-calls-skipped-payloads-archived.py), which `test_open_bug`
runs as an expected failure.
