# Open: a wrong `peer_address` of a paused primary is accepted, although writes depend on that node

**Who found it.** A model-labelled tester of the fixes to reads and operations.

**How it shows.** Three nodes run under the default rule. The primary `main1` pauses for 4 s. Meanwhile `member set main1 --update-addresses` runs with a wrong address in its file, and exits with 0 and warnings.
`main2` becomes the primary, and no write was confirmed in the 35 s observed: "'ANY 2 OF standbys' has 1 of 2 (missing main1)" (2 of 2 runs). Without the pause, the command is refused (1 run).

**Cause.** `check_unverified_nodes` evaluates the new rule with the record's primary, even if that is the unverified node. No commit set includes the primary, so removing it changes nothing,
although another node must take its role. So [the earlier fix](bug-update-addresses-of-paused-node.md) is incomplete.

**Elsewhere.** From reading the code: larger clusters with no spare standby left, and a primary that is its site's only running node.

**Why it is open.** No fix was tried.

**Test.** `test_wrong_address_of_a_paused_primary_is_refused` in `tests/integration/test_open_operation_bugs.py` is expected to fail.
