# A rebuilt node became a voter without the log that was not archived yet

- **Found by** a model-labelled tester of [the fix that copies archived log](restored-payloads-stay-on-one-node.md), before any release.
- **Showed.** `main` was destroyed just after dr1 had become a voter. Every node lacked 547 B for ever, so archiving and backups stopped.
- **Cause.** The archived log now counted toward `window_bytes`, so the short unarchived end was deferred with it.
- **Fix.** If the rest fits in `window_bytes`, only the archived segments are deferred.
- **Test.** `ShortUnarchivedLogAccompaniesTheStore`.
- **Cost.** None.
