# `verify` omitted a member after etcd went backwards

**Found by** a model-labelled tester of the operator's tools.

**Symptom.** etcd was rolled back to before `member add dr3`, and dr3 was wiped. `verify` said that all 6 replicas were equal.

**Cause.** Only `backup`, `history` and `audit` [preferred the nodes' later record](backup-refused-after-etcd-rollback.md) to the monitor's.

**Fix.** Every report that needs the record uses `fetch_current_state`, and so do `rule explain` and the process check of `doctor`.

**Cost.** One more request to each node in that case.

**Test.** `test_checks_use_the_current_configuration_after_etcd_went_backwards` in `tests/integration/admin/test_report_evidence.py`.
