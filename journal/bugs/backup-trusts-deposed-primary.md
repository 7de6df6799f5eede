# `backup` trusted a deposed primary

**Found by** a model-labelled tester of the backup tools.

**Symptom.** A host with the primary, a monitor and an etcd member was paused and replaced. It resumed without a network, and a backup there succeeded without
the 100 transfers that the next epoch had confirmed.

**Cause.** A monitor's `is_writable` or `is_etcd_reachable` counted as proof that the primary was current. Both describe the past.

**Fix.** `backup` sends `ConfirmEpochRequest`. The primary answers once a read barrier that started afterwards has completed, through a commit set or through
etcd. Only then does the command read the commit LSN, and the primary must still serve that epoch. A maximum age for the view was rejected: it would
make safety depend on a clock.

**Cost.** A new administrative call, and one barrier for each backup. A primary that is silent delays `--allow-stale` by up to 3 s.

**Tests.** `test_resumed_primary_that_was_replaced_supplies_no_backup` and `test_primary_without_standbys_confirms_its_epoch_through_etcd` in
`tests/integration/backup/test_backup_guarantees.py`.
