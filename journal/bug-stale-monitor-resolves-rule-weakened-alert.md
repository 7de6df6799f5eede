# A cut-off monitor's old record resolved `SitelogRuleWeakened`

**Who found it.** A model-labelled tester of [an earlier fix to this alert](bug-rule-weakened-alert-resolves-after-monitor-restart.md).

**How it showed.** `dr` was cut off but still scraped, and the other monitors then failed. The alert resolved while `main` confirmed alone.

**Cause.** The rules fell back to `dr`'s monitor, whose record preceded `site_loss_rule`.

**Fix.** The recording rule ignores a monitor whose epoch is below a node's, and keeps its last value. It has no cost.

**Test.** The case of `alerts_test.yml` with an older epoch.
