# A source's read error ended the fetch before a cut

- **Found by** a model-labelled tester of storage faults.
- **Showed.** dr1, the only remote member, was fetching its log before a cut at an unreadable sector. A sector of main1 failed for three requests, and was readable in between. dr1 cut with 3 of 10 MB fetched, and after the loss of `main` over half of the confirmed transfers were absent.
- **Cause.** `LogTailServer` answered a failed read without data, as it does for trimmed log. After three such answers the sole remote member [gives up the fetch](sole-remote-node-waits-for-unavailable-log.md).
- **Fix.** A member does not answer if it cannot read log that it retains. The request times out and is repeated. If the error lasts, the member reports its own damage and stops being a source, as before.
- **Cost.** The sole remote member, and so the writes, wait for as long as the only source fails each request but passes its own verification. No message has changed.
- **Test.** `LogTailFetcherTest.ServerAnswersWithoutDataForTrimmedLogButNotAfterAReadError`.
