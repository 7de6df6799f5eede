# `verify`, `rule explain` and `settings show` used the record of an isolated monitor

**Found by** a model-labelled tester of the fixes to reports and online changes.

**Symptom.** The witness was cut off, a member was added, the rule and a setting changed, and the other monitors stopped. `verify` passed without the wiped new member, and the other reports showed the old values.

**Cause.** `fetch_current_state` asked the nodes [only if the monitor had heard of a later epoch](verify-skips-member-after-etcd-rollback.md). An isolated monitor hears of none.

**Fix.** It also asks them unless the view comes from the active monitor, which reaches etcd and hears a primary. It takes their record if that is later, and their primary if the monitor hears none and has not fenced it.

**Rejected.** Asking only if the monitor refuses discovery: that starts seconds after the cut.

**Cost.** Without an active monitor or a primary, one more request to each node, and up to 1 s if one is silent.

**Test.** `test_reports_ignore_the_record_of_an_isolated_monitor` in `tests/integration/admin/test_report_evidence.py`.
