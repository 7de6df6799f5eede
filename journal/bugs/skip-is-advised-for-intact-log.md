# `archive skip` was advised and accepted for intact log

**Status.** Fixed in 0.5.0.

**Who found it.** A model-labelled tester.

**How it showed.** A standby that had trimmed more than the primary became the uploader. `archive status` advised a skip, which made a permanent gap.

**Cause.** One uploader's failure was taken for the loss of every copy.

**Fix.** Every node reports which log it has. The primary chooses an uploader that has it, and [allows a gap](../decisions/archive-gaps.md) only after every member that may have it has failed.

**Test.** `ArchiveTest.SkipIsRefusedWhileAnUnreachableMemberMayHaveTheLog`, with the mutation `skip_log_that_a_member_has`, and `NoGapIsMadeOfLogThatThePrimaryIsStillCopying`.

**Cost.** A skip is possible only after each member has tried, which takes under a second for each. If a member is down, it needs the new option `--destroyed`.
