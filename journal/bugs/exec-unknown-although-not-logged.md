# An `EXEC` that was not logged got `UNKNOWN`

- **Found by** a model-labelled tester of the core.
- **Showed** while the rule could not be met, for an `EXEC` with a retry of a confirmed transfer and a new transfer. It should get `NOQUORUM`.
- **Cause.** Any retried id turned the refusal into `UNKNOWN`, which is right only while that id's record may still be confirmed or voided.
- **Fix.** The executor compares the newest retried record with the confirmed LSN.
- **Cost.** None.
- **Test.** `RefusedExecIsUnknownOnlyIfItRetriesAnUnconfirmedId`.
