# An equal retry returned another `DECLINED` text

**Who found it.** A model-labelled tester of the clients.

**How it showed.** A declined `TRANSFER.BATCH` of one leg said `leg 1, debit account`; the equal `TRANSFER` and `TRANSFER.GET` did not.

**Cause.** One caller named the leg by the command's kind, and the other by the count of legs.

**Fix.** The formatter decides from the stored transfer: it names the leg if there are several.

**Cost.** The text for a batch of one leg has changed, and so has the model in `ledger_property_test.cpp`.

**Test.** `TransferTest.BatchOfOneLegIsDeclinedLikeTheEqualTransfer`.
