# Removing `site_loss_rule` while it was in force stopped writes

**Who found it.** A model-labelled tester of the runbooks.

**How it showed.** `rule set --site-loss-rule ''` succeeded without `--stop-writes`, and its dry run gave no warning.

**Cause.** The command set `may_stop_writes` itself for the empty value.

**Fix.** It no longer does, and the refusal names `--stop-writes`. The monitor also refuses the removal in the seconds before the rule applies. Every dry run warns if no write
could be confirmed afterwards.

**Cost.** A script that removes the rule during a site loss needs `--stop-writes`.

**Tests.** `test_site_loss_rule_in_force_is_removed_only_with_stop_writes` and `OperationTest.SiteLossRuleThatIsDueOrInForceIsNotRemoved`.
