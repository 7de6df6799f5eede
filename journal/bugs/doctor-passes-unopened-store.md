# `doctor` passed while a member could not open its store

**Found by** a model-labelled tester of the operator's tools.

**Symptom.** dr1 waited for its reset with a damaged `MANIFEST`. `doctor` had no failure, and `status` said only `unreachable`.

**Cause.** A waiting node accepts connections, which was all that the process check tried. It sends no status, and the error with which it answers a request was dropped.

**Fix.** `doctor` asks a member that accepts connections, but is unreachable in the view, for its state, and fails with the error. `status` shows that error for an unreachable
member that other nodes are connected to.

**Cost.** One request to such a member. `status` makes none to a stopped or paused one.

**Test.** `test_reports_name_a_store_that_does_not_open` in `tests/integration/admin/test_report_evidence.py`.
