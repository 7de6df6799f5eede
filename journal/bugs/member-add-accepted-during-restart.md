# During a restart of one standby, `member add` accepted a node that stopped writes under `ALL`

**Who found it.** A model-labelled tester of the fixes to reads and operations.

**How it showed.** The rule was `ALL OF standbys AND ANY 1 OF remote`. `dr3` answered the command, but no other process reached it. `member add dr3` succeeded while `dr1` was down for 2 s.
`dr1` returned, but no write was confirmed in 35 s.

**Cause.** [The fix for replacements](replacement-refused-under-all-rule.md) counts a new member as ready once failed nodes block the rule. Its only evidence was that the node answered the operator's host.

**Fix.** The command has a new or moved member connect to the monitor, and to and from the primary, or every reachable member if there is none. If a probe fails, the member is
[unverified](update-addresses-of-paused-primary.md), so the change is refused if writes could depend on it, and otherwise has a warning.

**Rejected.** Counting a refusing node as failed only after `failure_timeout`: a reboot takes longer, and would have the same effect. Requiring that the monitor hears the new node: a monitor whose file
does not list it accepts no session from it.

**Cost.** Three more handshakes, and a new call, `ProbePeerRequest`. A connectable node that is added during a restart still delays writes under `ALL` until its copy ends.

**Test.** `test_isolated_node_is_not_added_while_a_standby_restarts`.
