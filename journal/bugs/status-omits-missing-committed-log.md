# `status` blames reboots for a wait that missing log causes

**Status.** Open.

**Who found it.** A model-labelled tester, in the [black-box check of the recovery](../audits/recovery-black-box.md#findings).

**How it showed.** The primary was down, and both standbys had rebooted with rolled-back disks. The reason said only that they had rebooted, which suggests `attest`. The advice, a forced promotion, was right.

**Cause.** `explain_wait` reports `MISSING_COMMITTED_LOG` only if the reports would otherwise prove an end, and those of rebooted nodes prove none.

**Test.** `test_status_names_the_committed_log_that_rebooted_nodes_lack`, which is expected to fail.
