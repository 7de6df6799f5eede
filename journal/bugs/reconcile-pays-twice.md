# After `store rebuild --destroyed`, "Reconciling" paid voided ids a second time

**Who found it.** A model-labelled tester of 0.4.0.

**How it showed.** `dr` had voided 20 ids and confirmed their payments under new ones, and was then destroyed. The rebuilt cluster committed the first ids from the unconfirmed end of `main`'s log. The runbook then sent the new ids again, so the recipient had 40 instead of 20.

**Cause.** The runbook treated a discarded history as a set of missing writes. It is a set of void *answers*, and those include `voided` and `DECLINED`.

**Fix.** The runbook first resolves each id that was declined, voided or never answered, and leaves out the replacement of each that has taken effect. Dropping `main`'s unconfirmed log instead is not safe: without `dr`, nothing shows that it was unconfirmed.

**Test.** `test_reconciling_pays_each_payment_once` runs the manual's commands and checks the balances.
