# "Reconciling" missed confirmed transfers

**Who found it.** A model-labelled tester of 0.4.0.

**How it showed.** Of 1,500 transfers that `dr` had confirmed alone, the runbook's selection omitted the first 155.

**Cause.** It selected by LSN. The discarded epoch had begun below the end of `main`'s log, so its first LSNs were below the new epoch's start. `POSSIBLE LOSS` named the same bound.

**Fix.** The runbook asks the cluster which positions are void, with `AFTER`, and selects everything after the last one that survived. The message says that a later epoch is lost whatever its LSN.

**Test.** `test_reconciling_pays_each_payment_once`.
