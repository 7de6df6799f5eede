# `audit` called a confirmed transfer absent, on the word of an emptied former primary

**Found by** a model-labelled tester of the fixes to reports and online changes.

**Symptom.** main1 confirmed a transfer and restarted with an empty disk, before the standbys had learnt of the commit. `audit` said "absent so far".

**Cause.** The monitors still named main1 as the primary. It did not [confirm the epoch](audit-trusts-deposed-primary.md), but etcd did, and `audit` then accepted its lookup.

**Fix.** An absence counts only if the same incarnation of the primary says that it serves in the record's epoch, both before and after the lookup.

**Rejected.** Requiring the primary's barrier: it does not complete while writes are stopped, although the absence is then certain.

**Cost.** One more request for an absent transfer.

**Test.** `test_audit_takes_no_absence_from_a_restarted_primary` in `tests/integration/admin/test_report_evidence.py`.
