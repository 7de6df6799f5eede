# `SitelogStoreCorrupt` did not fire for a store that does not open

**Found by** a model-labelled tester of the operator's tools.

**Symptom.** dr1 kept a store with a damaged `MANIFEST` for 95 s. Only the alerts of a stopped node fired.

**Cause.** The HTTP server started only once the data was open, so `node_store_corrupt` had no series.

**Fix.** During the wait, the node serves `/metrics` with `node_store_corrupt` at 1, and fails `/health` and `/primary` with the cause.

**Cost.** None.

**Test.** `test_reports_name_a_store_that_does_not_open` in `tests/integration/admin/test_report_evidence.py`.
