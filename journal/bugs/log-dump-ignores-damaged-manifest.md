# `log dump` passed a backup with a gap if its manifest was damaged

- **Found by** a model-labelled tester of the operator's tools.
- **Showed** as exit status 0 for a backup with a flipped bit in `manifest` and a missing segment.
- **Cause.** An unreadable manifest was taken for an absent one, as in a node's directory.
- **Fix.** The command fails if the directory has a manifest that it cannot read, or is named like a backup and has none. The first version also failed a node's log under such a name, which its `owner` file now tells apart.
- **Cost.** None.
- **Test.** `test_log_dump_fails_for_a_backup_without_a_valid_manifest`.
