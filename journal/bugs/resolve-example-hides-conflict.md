# The resolve examples printed the outcome of another payment

**Who found it.** A model-labelled tester of the clients.

**How it showed.** With an id that another payment had used, and a timeout of the one attempt, both examples printed `committed`.
The payee received nothing.

**Cause.** They printed the `status` of `TRANSFER.RESOLVE`, which describes whichever request used the id first.

**Fix.** Unless the id is voided, they repeat the `TRANSFER`. The id is decided, so that moves no money, and the node answers with
the position, `DECLINED` or `CONFLICT`.

**Rejected.** Comparing the fields in the client cannot check a payload that has expired.

**Cost.** One more request after an unknown outcome.

**Tests.** `test_resolve_unknown_outcome_reports_the_outcome_of_its_own_arguments`.
