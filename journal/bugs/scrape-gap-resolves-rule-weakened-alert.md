# A gap in the scrapes resolved `SitelogRuleWeakened` for good

**Who found it.** A model-labelled tester of the operator's tools.

**How it showed.** `dr` was cut off but scraped, and the other monitors were down. `main`'s nodes were not scraped for 12 s. The alert resolved and stayed so, while `main` confirmed alone.

**Cause.** During the gap no node had a higher epoch than `dr`'s monitor, so its 0 was recorded. Afterwards no source was accepted, and the 0 was kept.

**Fix and cost.** As in [the bug with a foreign epoch](foreign-epoch-hides-rule-weakened-alert.md): the writable primary decides, and an inactive monitor cannot resolve the alert.

**Test.** Jobs `b` and `c` of the case with three jobs in `alerts_test.yml`.
