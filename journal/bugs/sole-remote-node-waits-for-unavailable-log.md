# The only remote member waited for ever for log that no member could supply

- **Found by** a model-labelled tester of the fetch before a cut.
- **Showed.** dr1, the only remote member, restarted with an unreadable sector. `main` had trimmed that segment, or dr1's `state` file was damaged too. Writes stayed stopped although `main` was intact.
- **Cause.** [An earlier fix](only-remote-node-cuts-without-fetch.md) made that member fetch before every cut, also where no fetch can succeed.
- **Fix.** It cuts without the fetch if it has no saved history, or once every intact member has answered without data, and there are three such answers in all. A timeout is no such answer. The other steps of a reset still apply.
- **Cost.** Until it has caught up, the log beyond the sector is then in one site alone, as after that member's reset. Nothing else restores a remote copy.
- **Tests.** `test_sole_remote_member_cuts_its_log_if_it_cannot_fetch` and `LogTailFetcherTest.FetchIsImpossibleOnceEachSourceHasAnsweredWithoutData`.
