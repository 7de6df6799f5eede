# Online changes were not checked during a short outage

**Who found it.** A model-labelled tester of the operator's commands.

**How it showed.** During a pause of the primary, `rule set 'ALL OF remote'` was accepted with one `dr` node down, and writes never resumed.

**Cause.** The availability check passed whenever the monitor saw no writable primary.

**Fix.** The check always runs. While writes are stopped, a change that the ready nodes cannot meet is accepted only if every commit set of the old configuration, with those
nodes, is one of the new; likewise under `site_loss_rule`. So whichever nodes return, the change does not keep writes stopped. An approval that rests on the ready nodes holds only
once a commit set has the log. The record's size is checked whenever writes could flow without the change.

**Rejected.** Refusing every change while writes are stopped: that is when operators add members and weaken rules.

**Failed attempt.** The first version also refused to set the normal rule again, which is the documented way to suspend `site_loss_rule`.

**Cost.** While writes are stopped, a rule that is not met and not weaker needs `--stop-writes`.

**Tests.** `OperationTest.RuleThatCannotBeMetIsRefusedDuringShortOutages`; `ChangeThatKeepsEveryCommitSetIsAcceptedWhileWritesAreStopped` is its control.
