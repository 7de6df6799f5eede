# After a restore without the archive, one site's payloads count as protected

**Status.** Open. No fix has been tried.

**Who found it.** A model-labelled tester, on a build of 0.5.0, with real processes.

**How it shows.** The nodes and both locations were lost. The operator restored a complete backup, removed the
`[[archive]]` tables and ran `archive stop`. `main1` served all 25 sampled payloads, and `dr1`, a voter, none yet.
`status` said `loses no confirmed write`, and `verify` passed. Without the stop, `status` said `AT RISK`, but `verify`
still passed. The tester reports that 0.4.0 has it too.

**Cause, inferred.** `is_retired` empties `archived_log_`, so every node counts as a holder of that log. The backfill
reports only `list_required_ranges` as missing, and `verify` looks only for log that is on no node.

**Where else to look.** By the code, `member remove` lets the last holder of those payloads leave.

**Test.** [Its script](../../tests/reproductions/archive/restored-payloads-count-as-protected.py), which `test_open_bug`
runs as an expected failure.
