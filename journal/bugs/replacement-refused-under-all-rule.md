# Under `ALL OF remote`, a destroyed site could be neither replaced nor removed

**Who found it.** A model-labelled tester of the fixes to promotions. [Checking changes while writes are stopped](change-unchecked-during-pause.md) caused it.

**How it showed.** dr1 and dr2 were destroyed. `member add dr3` was refused with "writes would stop", and `member remove` asked for a new standby first.

**Cause.** No monitor hears a node before it is a member, so a new member was never ready. Under `ALL`, no old commit set was then a new one.

**Fix.** The monitor counts a new member as ready if the old rule cannot be met without nodes that have failed: they refuse connections, or have been silent for
`failure_timeout`. A short pause is not enough. The command refuses a new member that does not answer, if writes could depend on it.

**Cost.** If the failed nodes return after all, writes under `ALL` also wait for the new member's copy.

**Tests.** `OperationTest.MemberThatEveryCommitSetNeedsIsAddedOnlyAfterAFailure`, `test_replacement_that_the_rule_requires_is_added_only_if_it_runs`.
