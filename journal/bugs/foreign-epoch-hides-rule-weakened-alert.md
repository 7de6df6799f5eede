# A node of another cluster suppressed `SitelogRuleWeakened`

**Who found it.** A model-labelled tester of the operator's tools.

**How it showed.** One scraped node ran with the directory of an earlier cluster that had a higher epoch. After the loss of `dr`, `main` confirmed alone, and the alert never fired.

**Cause.** [An earlier fix](stale-monitor-resolves-rule-weakened-alert.md) ignored every monitor, the active one too, whose epoch was below any node's.

**Fix.** Nodes export `node_rule_weakened`. The recording rule takes it from the writable primary, or else the active monitor's value. The comparison of epochs remains only for an inactive monitor, which can only raise the alert.

**Cost.** Without a writable primary and an active monitor, the alert cannot resolve.

**Tests.** Job `a` of the case with three jobs in `alerts_test.yml`, and `test_metrics_follow_the_loss_of_a_site`.
