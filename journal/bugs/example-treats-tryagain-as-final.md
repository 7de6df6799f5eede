# The example for unknown outcomes treated `TRYAGAIN` as final

- **Found by** a model-labelled tester of the ledger, by reading.
- **Showed** against a mock gateway: both `resolve_unknown_outcome` programs ended with an exception, and without an outcome. `TRANSFER.RESOLVE` gets `TRYAGAIN` if the payload cannot be read at that moment.
- **Cause.** Their list of transient errors had only those of writes.
- **Fix.** It has `TRYAGAIN` too.
- **Cost.** None.
- **Test.** `test_resolve_unknown_outcome_repeats_after_tryagain`.
