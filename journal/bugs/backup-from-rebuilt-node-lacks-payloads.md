# A backup silently lacked payloads that other nodes still had

**Status.** Fixed in 0.5.0.

**Who found it.** A model-labelled tester, on real processes.

**How it showed.** After one standby was rebuilt, `backup` chose it, and lacked about 240 of 256 payloads. Neither the
backup nor its restore said so.

**Cause.** A rebuild copied no archived log, the choice of the source ignored where a node's log starts, and no report
named the payloads that depend on the archive.

**Fix.** A member ranks lower if it retains less than `local_log_bytes` while another retains more. `backup` and
`restore` report `archive_only_log`.

**Test.** `BackupSourceTest.PrefersAMemberThatRetainsTheArchivedPayloads` and
`test_payloads_that_only_the_archive_has_or_that_it_has_lost_are_named`.

**Cost.** A change of the source copies the whole store again.
