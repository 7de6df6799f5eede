# `SitelogDiskNearlyFull` ignored the data directory's own volume

**Who found it.** A model-labelled tester of the operator's tools.

**How it showed.** With `log/` and `store/` on volumes, the data directory had 6% left. No alert fired, and writes then stopped.

**Cause.** The metrics covered only `log/` and `store/`.

**Fix.** They have a third series, `directory="data"`, whose minimum is the space that `state` needs.

**Cost.** A single disk raises the alert up to three times. No metric covers free inodes.

**Test.** `test_disk_metrics_cover_both_directories`.
