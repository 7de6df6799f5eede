# Just after a standby's restart, operations were refused while `status` said that writes were accepted

**Who found it.** Model-labelled testers saw it twice, and it made `test_a_site_counts_only_once_the_operator_states_it` fail once under load.

**How it showed.** `member set` failed with "writes would stop ... (missing dr1)" within 0.05 s of the first writable `status` (2 of 5 restarts).

**Cause.** Heartbeats differ in age. The primary's showed that writes had resumed, while the active monitor's last one of the standby was from before its registration. `status` also prefers
a writable view, which may be another monitor's.

**Fix.** The command sends the healthy voters that it saw. If the monitor refuses while its heartbeats do not confirm them, it says so, and the command repeats the request for up to 5 s. The check itself is unchanged.

**Rejected.** Counting the standby on the primary's word: the recovery needs its own report. Repeating every refusal: each would take seconds.

**Cost.** A refusal takes 5 s if a voter has just failed, or the active monitor does not reach it. Two new fields in the operation messages.

**Test.** `test_operation_is_accepted_as_soon_as_a_restarted_standby_has_resumed_writes`.
