# A final statement changed when its account was created later

- **Found by** a model-labelled review, and reproduced by a model-labelled tester of the ledger.
- **Showed** as `ERR unknown account` for `ACCOUNT.HISTORY x UNTIL p`, and as a balance of 1,000 once `x` had been created after `p`.
- **Cause.** Only `ACCOUNT.GET ... AT` compared the position with the account's creation.
- **Fix.** One condition serves both commands, and the statement keeps its first error. `AFTER` may still precede the creation: the statement is then complete, and starts with the opening balance.
- **Cost.** A program that relied on the empty statement now gets `ERR`.
- **Tests.** `CreationDoesNotChangeAnEarlierStatement` replaces an assertion of the old answer. The ledger's model has the rule too.
