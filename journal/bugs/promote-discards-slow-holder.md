# A forced promotion discarded the log of a running node

**Who found it.** A model-labelled tester of the operator's commands.

**How it showed.** The dry run showed 0 B lost. The holder needed over 1 s to save the fence, and the epoch started without its 200 confirmed transfers. A full disk or a
pause of 1.5 s did the same.

**Cause.** The recovery waited 1 s for reports, and nothing compared its plan with the check's.

**Fix.** The monitor records the conditions of its approval in the operation, and every plan must meet them: `min_start_lsn`, which rises with each longer plan, and
`needs_recovery_quorum` if the reachable nodes were one. The recovery waits 10 s for a report and 20 s for a stalled copy; then the command fails, and the operator
decides again. The check refuses while a running node has flushed more than the plan keeps but cannot report it. The final report lists the nodes that really did not report.

**Cost.** After a failure the cluster stays fenced, as it was without a primary before. To give up the log of a running node with a failed disk, the operator must stop it.
A dry run binds no later command, which makes its own check.

**Tests.** `OperationTest.ForcedPromotionWaitsForAPausedHolder` and `ForcedPromotionKeepsTheLogOfARunningNodeWithAFullDisk`. The simulator compares each forced epoch with
its dry run; the mutation is `force_shorter_log`.
