# `audit` reported a voided transfer as committed, from an abandoned site

**Found by** a model-labelled tester of the operator's tools.

**Symptom.** After a forced promotion, `main` returned without its link. On a host that reached only `main`, `audit` said `committed` for a transfer that
`TRANSFER.RESOLVE` had voided, and `history` lacked the promotion. Both exited with 0.

A host that reached only a deposed primary also [called a confirmed transfer absent](audit-trusts-deposed-primary.md).

**Cause.** Both took the newest record that they could reach for the current one.

**Fix.** `confirm_history` has the primary confirm the epoch with a barrier, as for a backup. Otherwise it reads etcd, so that both commands work without a primary.
If neither confirms, `audit` fails, and `history` prints the epochs with a warning and exits with 1.

**Rejected.** Trusting a view without a `discovery_refusal`: a process that was paused learns only after a timeout that it may be outdated.

**Cost.** One barrier. With neither a primary nor etcd, `audit` has no answer, and both commands first wait for up to about 10 s.

**Test.** `test_audit_and_history_need_the_primary_or_etcd` in `tests/integration/admin/test_report_evidence.py`.
