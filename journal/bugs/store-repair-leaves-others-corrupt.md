# The documented repair of damage in every store lacked its switchover

**Who found it.** A model-labelled tester of the operator's tools.

**How it showed.** Every store had a damaged table file, and the nodes ran. The operator stopped, repaired and started the primary, as the manual said. The five others stayed corrupt, and `status` named no next step. Nothing was lost, and writes continued.

**Cause.** Stopping the primary fails over to a corrupt node. One intact member is a recovery quorum only as the primary, so no node may reset. The manual omitted the switchover that the repair's test ran.

Stopping the monitors meanwhile does not avoid that. The recovery that follows their start can take under 100 ms, and ranks a commit set above an intact store. In a traced run, the repaired node had not yet connected to any standby.

**Fix.** The manual has the step. `status` advises the switchover whenever the primary is corrupt and the intact voters cannot meet the rule. The repair still needs that command.

**Option that lost,** by reasoning. The monitor could switch over by itself. But it [does so only if the intact members can meet the rule](corrupt-primary-keeps-role.md), and under shared damage a standby that looks intact may only not have read its copy yet.

**Cost.** `next_command` can be set while writes are accepted.

**Tests.** `test_documented_repair_of_running_nodes_whose_stores_are_all_damaged`, `ReportTest.StatusAdvisesASwitchoverIfTooFewStandbysOfACorruptPrimaryAreIntact`.
