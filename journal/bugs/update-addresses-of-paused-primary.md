# A wrong `peer_address` of a paused primary was accepted, although writes depended on that node

**Who found it.** A model-labelled tester of the fixes to reads and operations.

**How it showed.** Three nodes ran under the default rule. The primary `main1` paused for 4 s, and `member set main1 --update-addresses` stored a wrong address. `main2` became the primary, and no write was confirmed in 35 s.

**Cause.** [The earlier fix](update-addresses-of-paused-node.md) was a second availability check, in the command. It evaluated the rule with the record's primary, even if that was the unverified node.

**Fix.** That check is gone. The command names the `unverified_nodes`, and the monitor's own check leaves them out of every commit set of the planned primary. It also refuses if such a member has
resumed at its old address since the command probed it.

**Cost.** `Operation` has a new field.

**Tests.** `test_wrong_address_of_a_paused_primary_is_refused`, `OperationTest.UnverifiedMemberThatHasResumedIsNotMoved`.
