# A restore omitted payloads that an older backup in the same directory had

**Status.** Fixed in 0.5.0.

**Who found it.** A model-labelled tester of that fix, on real processes.

**How it showed.** After a loss of payloads, the newest backup was taken with `--allow-damaged-log`. Its restore named
1,253 of 1,500 payloads as lost, although the older backup had them all.

**Cause.** The fix that allowed such a backup left the restore copying only the files of its base. Log that only the
archive held was left out in the same way.

**Fix.** The restore copies that log from each other backup of the history, as far as its frames are intact.

**Test.** `BackupContentTest.RestoreTakesLostPayloadsFromAnOlderBackup`.

**Cost.** With an archive, a restore from backups can write the log of all of them.
