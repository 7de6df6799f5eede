# "Bad batch" left money with the recipient of a partly returned transfer

**Who found it.** A model-labelled tester of 0.4.0.

**How it showed.** The batch had a transfer of 100 and a return of 30. After the runbook, the recipient had 30.

**Cause.** The script undid the return with an opposite transfer, which does not restore the amount that can be returned. Step 7 then subtracted the 30 again.

**Fix.** The script nets a return against its original if both are in the batch, and returns the rest. This holds for settled reservations too.

**Test.** `test_bad_batch_is_reversed_across_a_failover` has a partial return, a whole one, a return of a settlement, and a return of an earlier payment.
