# "Reconciling" missed a lost settlement

**Who found it.** A model-labelled tester of the operator's tools, on 0.4.0.

**How it showed.** A forced promotion kept a reservation and lost its confirmed settlement. The runbook found the id with `TRANSFER.GET`, sent nothing, and the reservation expired unpaid.

**Cause.** The runbook knew only writes that create an id. Releases, accounts and keys were missed too.

**Fix.** It sends every selected write again, in the order of the old positions. Ledger commands are idempotent, so it needs no check for presence.

**Test.** `test_reconciling_pays_each_payment_once` loses a settlement and an account.
