# `member can-stop` used the old rule after etcd went backwards

**Found by** a model-labelled tester of the operator's tools.

**Symptom.** etcd was rolled back to before a stricter rule. `member can-stop dr1 dr2` said yes, and writes then stopped. `settings show` and `rule explain` printed the old values.

**Cause.** The same as [for `verify`](verify-skips-member-after-etcd-rollback.md).

**Fix.** The same.

**Cost.** The same.

**Test.** `test_checks_use_the_current_configuration_after_etcd_went_backwards` in `tests/integration/admin/test_report_evidence.py`.
