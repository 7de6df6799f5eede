# A delayed scan request invalidated the cursor that its repetition had returned

- **Found by** a model-labelled tester of the clients.
- **Showed** as `ERR cursor ... has expired`, half a second after the node had issued that cursor.
- **Cause.** Each execution of a page drew a new cursor and replaced the previous one, so the last execution won, although nobody read its reply.
- **Fix.** A page that starts at the same name keeps its cursor. A scan keeps its newest four, which also covers a repetition with another `COUNT`.
- **Cost.** None.
- **Test.** `DelayedScanRequestLeavesLaterCursorsValid`.
