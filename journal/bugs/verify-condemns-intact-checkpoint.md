# `archive verify` advised deleting an intact checkpoint after an outage

**Status.** Fixed in 0.5.0.

**Who found it.** A model-labelled tester, on real processes.

**How it showed.** A bucket answered 503 for 45 s. The command called the unread chunks invalid and advised deleting the
only manifest, after which that site restored nothing.

**Cause.** Any failed read counted as damage. A failed second read of a manifest became an empty manifest, and the
advice never checked that another checkpoint existed.

**Fix.** A failed request is `UNREADABLE`. Such an object is overwritten only if its read fails again while the location
answers a listing. The advice needs real damage, no failed request, and another base for the location's end; see
[restorable ranges](../decisions/restorable-ranges.md). The scrub of backups had the same fault, and now reports
`unreadable_files`. A directory location took a failed `stat` for a file, and now fails the listing.

**Test.** `CheckpointVerificationTest.OutageIsNeverDamage` tries an outage at each request.
`BackupContentTest.FileThatCannotBeReadIsNotCalledDamaged` and
`DirectoryStoreTest.EntryThatCannotBeExaminedFailsTheListing` cover the siblings.

**Cost.** None.
