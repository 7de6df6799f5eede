# A forced promotion gave up a running, unopened holder that stalled for 1 s

- **Found by** a model-labelled tester of the fixes to unopened nodes.
- **Showed.** `main` was destroyed, dr1 was stale, and dr2 waited at an unreadable sector. While dr2 was paused for 3 s, or while its failed reads took 1 s each, `promote` succeeded and gave up dr2's confirmed transfers.
- **Cause.** The report of an unopened node expired after 1 s, and the node then counted as failed. It also read the log tail for dr1 on the thread that sends those reports.
- **Fix.** The monitors keep the last report for `failure_timeout`, unless the host refuses connections. The node reads log tails on another thread.
- **Cost.** A forced promotion waits that long for a silent unopened node.
- **Tests.** `ForcedPromotionTest.KeepsTheUnopenedLogOfANodeThatIsSilentForLessThanFailureTimeout`, `test_unopened_node_keeps_running_while_a_read_of_its_log_tail_blocks`.
