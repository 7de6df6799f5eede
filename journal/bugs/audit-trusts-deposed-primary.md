# `audit` called a confirmed transfer absent, on the word of a deposed primary

**Found by** a model-labelled tester of the request history.

**Symptom.** main1 was cut off and replaced. On a host that reached only main1, `audit` said that a transfer which the new primary had confirmed was absent.

**Cause.** Without a monitor, any node that considers itself the primary counted as the one in service, and its answer needed no barrier.

**Fix and cost.** The same as for [an abandoned site](audit-trusts-abandoned-site.md). The confirmation precedes the lookup, so an absence covers every write that was confirmed before the command.

**Test.** `test_audit_needs_more_than_the_word_of_a_primary` in `tests/integration/admin/test_report_evidence.py`.
