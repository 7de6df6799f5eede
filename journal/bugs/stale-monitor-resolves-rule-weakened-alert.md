# A cut-off monitor's old record resolved `SitelogRuleWeakened`

**Who found it.** A model-labelled tester of [an earlier fix to this alert](rule-weakened-alert-resolves-after-monitor-restart.md).

**How it showed.** `dr` was cut off but still scraped, and the other monitors then failed. The alert resolved while `main` confirmed alone.

**Cause.** The rules fell back to `dr`'s monitor, whose record preceded `site_loss_rule`.

**Fix.** An inactive monitor cannot resolve the alert. The first fix ignored any monitor whose epoch was below a node's, which failed with a [foreign node](foreign-epoch-hides-rule-weakened-alert.md) and after a [gap in the scrapes](scrape-gap-resolves-rule-weakened-alert.md).

**Test.** The case of `alerts_test.yml` with an older epoch.
