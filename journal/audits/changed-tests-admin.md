# Changed tests of the administrative commands and reports

Forced promotions now name the destroyed nodes, reports follow the guard, and a reboot needs proof. The tests of forced promotions moved from `test_operation_checks.py` and
`test_promotion_evidence.py` to `admin/test_forced_promotion.py`, and lost `forced_` from their names.

| Old test | Why it changed | Replacement |
|---|---|---|
| `test_forced_promotion_is_refused_while_the_command_reaches_the_primary` | Its second half promoted past a running site, which is now refused | The same first half, with and without names; `..._keeps_the_log_of_a_partitioned_site_...` |
| `test_stalled_primary_that_only_the_command_reaches_never_resumes` | The command made that primary resign and gave up its site. It now refuses | `test_promotion_keeps_the_log_of_a_partitioned_site_that_the_command_reaches[pause]` |
| `..._keeps_the_log_of_a_partitioned_site_that_the_command_reaches`, expected to fail | Fixed | The same with `[kill]`; it also checks that the write survives the healing |
| `..._refused_while_the_commit_set_of_a_paused_primary_runs`, `test_refused_connection_does_not_hide_a_paused_primary` | Other messages; the final promotion needs every running node stopped, not only one | One test with both cases |
| `..._refused_while_a_partitioned_standby_hears_the_primary` | It hid nodes by editing the file, but the command now also probes the record's addresses. The standby itself now blocks the promotion | `ReportTest.ForcedPromotionRefusesANamedNodeThatAnythingHears` |
| `test_primary_that_nothing_reaches_confirms_nothing_after_a_forced_promotion`, expected to fail | [Impossible](../bugs/deposed-primary-confirms-after-forced-promotion.md), and now an assumption | `test_nodes_that_were_wrongly_named_as_destroyed_are_deposed_once_they_are_reached`, which asserts less: only the end of the split |
| `..._keeps_the_log_of_a_node_whose_store_does_not_open` | Such a node now joins and reports its log | The same name; it requires that the confirmed log survives, where the old one ended by giving it up |
| `test_survivor_truncates_...`, `test_reported_loss_includes_...`, `test_forced_promotion_reports_and_records_the_loss`, `test_monitor_exports_a_conflict_of_histories` | They need `--destroyed` | The same, with the names; two also check the refusal of an unnamed node |
| `test_rebuild_states_and_records_a_possible_loss`, whose last assertion was expected to fail | [That transfer is on no disk](../bugs/rollback-with-etcd-loss-loses-silently.md) | `test_rollback_together_with_the_loss_of_etcd_loses_nothing_unnoticed`: no primary without an explicit statement |
| `test_second_rebuild_from_one_record_starts_another_history` | Its rollback is now detected | The host also reboots, and the rebuild accepts the loss |
| `test_reports_name_a_store_that_does_not_open` | The node now copies a store at once | Its links to the sources are cut; the same reports are checked |
| `test_health_fails_on_a_node_that_cannot_register` | The primary's heartbeat now registers a node | That link is cut too |
| The `promtool` cases of `SitelogWritesStopped` | The alert reads a counter | The same series and expected alerts, with the counter's series added |
| `ReportTest.CanStopCountsOnlyHealthyVoters` | It approved stopping a takeover set | It approves two nodes; `CanStopRefusesATakeoverSetOfSuccessors` |
| `ExplainTest.ListsTheMinimalFailures...`, `ListsTheNodesThatARecoveryAwaits...` | The guard and `attest` change the sets | The same exact comparisons with the new sets |
| `DirectedPredictionTest.IdlePrimaryRefusesWrites...` | An emptied node is now no voter, and the refusal describes it in other words | It requires the node's name and the estimated time |
