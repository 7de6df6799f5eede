# CLIENT KILL missed a waiting write that RESET or AUTH followed

**Who found it.** A model-labelled tester of the clients.

**How it showed.** With passwords, a connection pipelined a `SET` that waited, and `RESET`. Its user's `CLIENT KILL ID` returned 0, and the
`SET` later replaced a newer, confirmed value.

**Cause.** `RESET` and `AUTH` change the connection's user when they are parsed, ahead of earlier writes, and the kill compared only that user.

**Fix.** A connection also belongs to its previous users, until it is authenticated and has no unfinished write.

**Failed attempt.** Keeping every previous user let one close a connection that another had taken over. The tester's script caught it.

**Cost.** The previous user can close a connection after `RESET`, or after `AUTH` until its writes are finished.

**Test.** `SecureConnectionTest.ClientKillDiscardsAWriteThatAChangeOfUserFollows`. The script's `SET` now
[gets `BUSY`](retries-starve-large-writes.md) instead of waiting, so the script no longer reaches the cause.
