# Open: a wrong `peer_address` is accepted if the other remote standby runs but cannot acknowledge

**Who found it.** A model-labelled tester of the fixes to reads and operations.

**How it shows.** `dr2` acknowledges at `replayed`, and its replay is paused. `dr1` pauses for 3 s. Meanwhile `member set dr1 --update-addresses` runs with a wrong address in its file, and exits with 0.
`dr1` resumes, but no write was confirmed in the 35 s observed (2 of 2 runs). If `dr2` is killed too, the command is refused (1 run). It was also refused while `status` still showed writes as accepted (1 run).

**Cause.** `check_unverified_nodes` adds every reachable node to each commit set, whether or not it can acknowledge. So [the earlier fix](bug-update-addresses-of-paused-node.md) is incomplete.

**Elsewhere.** From reading the code: a `dr2` with a full or hung disk, a log conflict, or no path to the primary.

**Why it is open.** No fix was tried.

**Test.** `test_wrong_address_is_refused_if_the_other_standby_cannot_acknowledge` in `tests/integration/test_open_operation_bugs.py` is expected to fail.
