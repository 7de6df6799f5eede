# `SitelogRuleWeakened` resolved while the rule was in force

**Who found it.** A model-labelled tester of the operator's tools.

**How it showed.** Under `site_loss_rule`, etcd lost its majority and a monitor restarted. The alert resolved, although `main` still confirmed alone.

**Cause.** A monitor without the record exported `cluster_rule_weakened` as 0. So it did `cluster_record_fill_ratio`.

**Fix.** It omits both, and the recording rules keep the last value. It has no cost.

**Test.** `test_monitor_without_the_record_omits_the_metrics_that_need_it`.
