# A forced promotion gave up the log of a node that had just fetched damaged frames

- **Found by** a model-labelled tester of the fetch before a cut.
- **Showed.** `main` was destroyed, dr1 was stale, and dr2 restarted on a slow disk with a flipped bit. After 55 refusals, `promote` succeeded, and 200 confirmed transfers were absent.
- **Cause.** Each phase of a start opened and closed the peer port by itself, and served it from a thread that also read the disk. After the fetch, the port was closed for 5 s. `promote` took one refused connection for a stopped node.
  [Two earlier](promote-discards-holder-with-closed-port.md) [fixes](promote-discards-holder-with-full-disk.md) had each covered one phase.
- **Fix.** Two rules replace those fixes.
  1. One `UnopenedEndpoint` owns the port until the data is open, from 1 s after the start of the process or of a restart within it. Its thread accesses no file of the data directory. A phase only changes what it reports.
  2. `promote` queries each member and monitor repeatedly for 1.5 s, which is longer than a running process has a closed port.
- **Rejected.** A port that never closes: a primary's restart would no longer start the failover at once.
- **Cost.** A forced promotion takes 1.5 to 2.5 s. `status` says `cannot open its data` during a start that takes longer than 1 s.
  It also [delayed one kind of failover](starting-primary-delays-failover.md).
- **Not covered.** A process that answers nothing for `failure_timeout` counts as failed, as the runbook says. That includes one that is paused, or whose last flush before a restart hangs.
- **Tests.** `test_peer_port_stays_open_from_the_fetch_of_damaged_frames_to_the_cut` and `test_forced_promotion_waits_for_the_first_report_of_a_node_whose_state_file_hangs`.
