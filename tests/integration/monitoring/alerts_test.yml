# For `promtool test rules`. The cluster is healthy for 5 minutes, degraded for 5, and then has no monitor.
# Monitor m2 is cut off throughout, and its view must raise nothing.
rule_files: [../../../examples/prometheus/alerts.yml]
evaluation_interval: 15s
tests:
  - interval: 1m
    input_series:
      - series: 'up{job="sitelog", instance="m1"}'
        values: 1x9 0x5
      - series: 'sitelog_node_writable{job="sitelog", instance="n1"}'
        values: 1x4 0x10
      - series: 'sitelog_node_log_conflict{job="sitelog", instance="n1"}'
        values: 0x4 1x4 0x5
      - series: 'sitelog_member_identity_mismatch{job="sitelog", instance="m1", node="n1"}'
        values: 0x4 1x4 stale
      - series: 'sitelog_node_healthy{job="sitelog", instance="n1"}'
        values: 1x4 0x4 1x5
      - series: 'sitelog_monitor_active{job="sitelog", instance="m1"}'
        values: 1x4 1x4 stale
      - series: 'sitelog_monitor_etcd_reachable{job="sitelog", instance="m1"}'
        values: 1x4 1x4 stale
      - series: 'sitelog_cluster_rule_weakened{job="sitelog", instance="m1"}'
        values: 0x4 1x4 stale
      - series: 'sitelog_cluster_survives_site_loss{job="sitelog", instance="m1"}'
        values: 1x4 0x4 stale
      - series: 'sitelog_cluster_failover_available{job="sitelog", instance="m1"}'
        values: 1x4 0x4 stale
      - series: 'sitelog_cluster_healthy_remote_standbys{job="sitelog", instance="m1"}'
        values: 2x4 1x4 stale
      - series: 'sitelog_cluster_expected_stall_seconds{job="sitelog", instance="m1"}'
        values: 0x4 2x4 stale
      - series: 'sitelog_cluster_record_fill_ratio{job="sitelog", instance="m1"}'
        values: 0.49x4 0.5x4 stale
      - series: 'sitelog_monitor_active{job="sitelog", instance="m2"}'
        values: 0x15
      - series: 'sitelog_cluster_rule_weakened{job="sitelog", instance="m2"}'
        values: 1x15
      - series: 'sitelog_cluster_failover_available{job="sitelog", instance="m2"}'
        values: 0x15
      - series: 'sitelog_cluster_healthy_remote_standbys{job="sitelog", instance="m2"}'
        values: 0x15
      - series: 'sitelog_cluster_expected_stall_seconds{job="sitelog", instance="m2"}'
        values: 2x15
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="SitelogWritesStopped"}', value: 1}
          - {labels: '{alertname="SitelogRuleWeakened"}', value: 1}
          - {labels: '{alertname="SitelogLogConflict"}', value: 1}
          - {labels: '{alertname="SitelogIdentityMismatch"}', value: 1}
          - {labels: '{alertname="SitelogSiteLossUnprotected"}', value: 1}
          - {labels: '{alertname="SitelogFailoverUnavailable"}', value: 1}
          - {labels: '{alertname="SitelogLastRemoteStandby"}', value: 1}
          - {labels: '{alertname="SitelogExpectedStallHigh"}', value: 1}
          - {labels: '{alertname="SitelogHistoryLong"}', value: 1}
          - {labels: '{alertname="SitelogProcessUnhealthy"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples:
          - {labels: '{alertname="SitelogWritesStopped"}', value: 1}
          - {labels: '{alertname="SitelogRuleWeakened"}', value: 1}
          - {labels: '{alertname="SitelogSiteLossUnprotected"}', value: 1}
          - {labels: '{alertname="SitelogFailoverUnavailable"}', value: 1}
          - {labels: '{alertname="SitelogHistoryLong"}', value: 1}
          - {labels: '{alertname="SitelogNoActiveMonitor"}', value: 1}
          - {labels: '{alertname="SitelogProcessUnhealthy"}', value: 1}

  # No monitor is active, and m2 is cut off. After 5 minutes the only node is down, and the log is at risk.
  - interval: 1m
    input_series:
      - series: 'up{job="sitelog", instance="m1"}'
        values: 1x10
      - series: 'sitelog_node_writable{job="sitelog", instance="n1"}'
        values: 1x4 stale
      - series: 'sitelog_cluster_epoch{job="sitelog", instance="m1"}'
        values: 3x10
      - series: 'sitelog_member_reachable{job="sitelog", instance="m1", node="n1", site="main"}'
        values: 1x10
      - series: 'sitelog_cluster_survives_site_loss{job="sitelog", instance="m1"}'
        values: 1x4 0x5
      - series: 'sitelog_cluster_epoch{job="sitelog", instance="m2"}'
        values: 3x10
      - series: 'sitelog_member_reachable{job="sitelog", instance="m2", node="n1", site="main"}'
        values: 0x10
      - series: 'sitelog_cluster_survives_site_loss{job="sitelog", instance="m2"}'
        values: 0x4 1x5
      - series: 'sitelog_monitor_healthy{job="sitelog", instance="m2"}'
        values: 0x10
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="SitelogFailoverUnavailable"}', value: 1}
          - {labels: '{alertname="SitelogNoActiveMonitor"}', value: 1}
          - {labels: '{alertname="SitelogProcessUnhealthy"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="SitelogWritesStopped"}', value: 1}
          - {labels: '{alertname="SitelogSiteLossUnprotected"}', value: 1}
          - {labels: '{alertname="SitelogFailoverUnavailable"}', value: 1}
          - {labels: '{alertname="SitelogNoActiveMonitor"}', value: 1}
          - {labels: '{alertname="SitelogProcessUnhealthy"}', value: 1}

  # Conditions of one host. Each begins after 20 minutes.
  - interval: 1m
    input_series:
      - series: 'sitelog_cluster_differing_settings{job="sitelog", instance="m1"}'
        values: 0x19 1x20
      - series: 'sitelog_commit_latency_seconds_bucket{job="sitelog", instance="n1", le="0.03"}'
        values: 0+100x20 2098+98x19
      - series: 'sitelog_commit_latency_seconds_bucket{job="sitelog", instance="n1", le="0.04"}'
        values: 0+100x40
      - series: 'sitelog_commit_latency_seconds_bucket{job="sitelog", instance="n1", le="+Inf"}'
        values: 0+100x40
      - series: 'sitelog_node_disk_size_bytes{job="sitelog", instance="n1"}'
        values: 10000x40
      - series: 'sitelog_node_disk_usable_bytes{job="sitelog", instance="n1"}'
        values: 1001x19 999x20
      - series: 'sitelog_node_disk_size_bytes{job="sitelog", instance="n2"}'
        values: 10000x40
      - series: 'sitelog_node_disk_usable_bytes{job="sitelog", instance="n2"}'
        values: 9000x19 9000-200x20
      - series: 'sitelog_certificate_expiry_timestamp_seconds{job="sitelog", instance="n1", kind="process"}'
        values: 2593200x40
      - series: 'sitelog_dropped_log_lines_total{job="sitelog", instance="n1"}'
        values: 5x19 5+1x20
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 19m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 39m
        exp_samples:
          - {labels: '{alertname="SitelogSettingsDiffer"}', value: 1}
          - {labels: '{alertname="SitelogCommitLatencyHigh"}', value: 1}
          - {labels: '{alertname="SitelogDiskNearlyFull"}', value: 2}
          - {labels: '{alertname="SitelogCertificateExpiring"}', value: 1}
          - {labels: '{alertname="SitelogLogLinesDropped"}', value: 1}

  # The job has another name, and its only process stops after 5 minutes. The job of another program is down throughout.
  - interval: 1m
    input_series:
      - series: 'up{job="ledger", instance="n1"}'
        values: 1x4 0x20
      - series: 'sitelog_build_info{job="ledger", instance="n1"}'
        values: 1x4 stale
      - series: 'up{job="other", instance="x1"}'
        values: 0x25
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="SitelogWritesStopped", job="ledger"}', value: 1}
          - {labels: '{alertname="SitelogFailoverUnavailable", job="ledger"}', value: 1}
          - {labels: '{alertname="SitelogNoActiveMonitor", job="ledger"}', value: 1}
          - {labels: '{alertname="SitelogProcessUnhealthy", job="ledger"}', value: 1}

  # After 5 minutes, the only monitor left has the record of an older epoch than the nodes.
  - interval: 1m
    input_series:
      - series: 'up{job="sitelog", instance="m2"}'
        values: 1x15
      - series: 'sitelog_node_epoch{job="sitelog", instance="n1"}'
        values: 2x15
      - series: 'sitelog_monitor_active{job="sitelog", instance="m1"}'
        values: 1x4 stale
      - series: 'sitelog_cluster_epoch{job="sitelog", instance="m1"}'
        values: 2x4 stale
      - series: 'sitelog_cluster_rule_weakened{job="sitelog", instance="m1"}'
        values: 1x4 stale
      - series: 'sitelog_cluster_epoch{job="sitelog", instance="m2"}'
        values: 1x15
      - series: 'sitelog_member_reachable{job="sitelog", instance="m2", node="n1", site="main"}'
        values: 0x15
      - series: 'sitelog_cluster_rule_weakened{job="sitelog", instance="m2"}'
        values: 0x15
    promql_expr_test:
      - expr: count(ALERTS{alertname="SitelogRuleWeakened", alertstate="firing"})
        eval_time: 14m
        exp_samples: [{labels: '{}', value: 1}]

  # Job a: n2 has another cluster's epoch, and n1 is not scraped. Job b: n1 is not scraped from minute 5 to 7, and
  # m1 and n2 are cut off. Job c: no monitor runs, and the rule ends after 10 minutes, unknown to n2.
  - interval: 1m
    input_series:
      - {series: 'up{job="a", instance="m1"}', values: 1x15}
      - {series: 'sitelog_node_epoch{job="a", instance="n2"}', values: 5x15}
      - {series: 'sitelog_monitor_active{job="a", instance="m1"}', values: 1x15}
      - {series: 'sitelog_cluster_epoch{job="a", instance="m1"}', values: 1x2 2x12}
      - {series: 'sitelog_cluster_rule_weakened{job="a", instance="m1"}', values: 0x2 1x12}
      - {series: 'up{job="b", instance="m1"}', values: 1x15}
      - {series: 'sitelog_node_epoch{job="b", instance="n1"}', values: 2x4 stale _ _ 2x7}
      - {series: 'sitelog_node_writable{job="b", instance="n1"}', values: 1x4 stale _ _ 1x7}
      - {series: 'sitelog_node_rule_weakened{job="b", instance="n1"}', values: 1x4 stale _ _ 1x7}
      - {series: 'sitelog_node_epoch{job="b", instance="n2"}', values: 1x15}
      - {series: 'sitelog_node_writable{job="b", instance="n2"}', values: 0x15}
      - {series: 'sitelog_node_rule_weakened{job="b", instance="n2"}', values: 0x15}
      - {series: 'sitelog_cluster_epoch{job="b", instance="m1"}', values: 1x15}
      - {series: 'sitelog_member_reachable{job="b", instance="m1", node="n1", site="main"}', values: 0x15}
      - {series: 'sitelog_cluster_rule_weakened{job="b", instance="m1"}', values: 0x15}
      - {series: 'up{job="c", instance="n1"}', values: 1x15}
      - {series: 'sitelog_node_writable{job="c", instance="n1"}', values: 1x15}
      - {series: 'sitelog_node_rule_weakened{job="c", instance="n1"}', values: 1x9 0x5}
      - {series: 'sitelog_node_writable{job="c", instance="n2"}', values: 0x15}
      - {series: 'sitelog_node_rule_weakened{job="c", instance="n2"}', values: 1x15}
    promql_expr_test:
      - expr: count by (job) (ALERTS{alertname="SitelogRuleWeakened", alertstate="firing"})
        eval_time: 7m
        exp_samples: [{labels: '{job="a"}', value: 1}, {labels: '{job="b"}', value: 1}, {labels: '{job="c"}', value: 1}]
      - expr: count by (job) (ALERTS{alertname="SitelogRuleWeakened", alertstate="firing"})
        eval_time: 14m
        exp_samples: [{labels: '{job="a"}', value: 1}, {labels: '{job="b"}', value: 1}]

  # After 5 minutes, one stopped monitor sees two histories. No node has found a conflict.
  - interval: 1m
    input_series:
      - {series: 'sitelog_node_log_conflict{job="sitelog", instance="n1"}', values: 0x10}
      - {series: 'sitelog_cluster_histories_conflict{job="sitelog", instance="m1"}', values: 0x4 1x5}
      - {series: 'sitelog_cluster_histories_conflict{job="sitelog", instance="m2"}', values: 0x10}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="SitelogLogConflict"}', eval_time: 4m, exp_samples: []}
      - expr: count(ALERTS{alertname="SitelogLogConflict", alertstate="firing"})
        eval_time: 6m
        exp_samples: [{labels: '{}', value: 1}]

  # The monitor restarts without etcd after 3 minutes, and accepts etcd's record after 8.
  - interval: 1m
    input_series:
      - {series: 'up{job="sitelog", instance="m1"}', values: 1x10}
      - {series: 'sitelog_cluster_histories_conflict{job="sitelog", instance="m1"}', values: 1x2 0x7}
      - {series: 'sitelog_monitor_etcd_reachable{job="sitelog", instance="m1"}', values: 0x7 1x2}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SitelogLogConflict", alertstate="firing"})
        eval_time: 7m
        exp_samples: [{labels: '{}', value: 1}]
      - {expr: 'ALERTS{alertname="SitelogLogConflict"}', eval_time: 9m, exp_samples: []}

  # A node with a full disk restarts after 5 minutes, and one scrape fails.
  - interval: 1m
    input_series:
      - {series: 'sitelog_node_disk_size_bytes{job="sitelog", instance="n1"}', values: 10000x4 stale 10000x4}
      - {series: 'sitelog_node_disk_usable_bytes{job="sitelog", instance="n1"}', values: 0x4 stale 0x4}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SitelogDiskNearlyFull", alertstate="firing"})
        eval_time: 6m30s
        exp_samples: [{labels: '{}', value: 1}]

  # Job sitelog-a is writable at every second evaluation for 4 minutes, and then recovers. Job sitelog-b has one failover.
  - interval: 15s
    input_series:
      - series: 'up{job="sitelog-a", instance="n1"}'
        values: 1x24
      - series: 'sitelog_node_writable{job="sitelog-a", instance="n1"}'
        values: 0 1 0 1 0 1 0 1 0 1 0 1 0 1 0 1x9
      - series: 'sitelog_writes_stopped_seconds_total{job="sitelog-a", instance="n1"}'
        values: 0+13x14 195x9
      - series: 'up{job="sitelog-b", instance="n1"}'
        values: 1x24
      - series: 'sitelog_node_writable{job="sitelog-b", instance="n1"}'
        values: 1x7 0 1x15
      - series: 'sitelog_writes_stopped_seconds_total{job="sitelog-b", instance="n1"}'
        values: 0x8 14x15
    promql_expr_test:
      - expr: count by (job) (count_over_time(ALERTS{alertname="SitelogWritesStopped", alertstate="firing"}[119s]) == 8)
        eval_time: 3m30s
        exp_samples:
          - {labels: '{job="sitelog-a"}', value: 1}
      - expr: count_over_time(ALERTS{alertname="SitelogWritesStopped", alertstate="firing", job="sitelog-b"}[6m])
        eval_time: 6m
        exp_samples: []
      - expr: ALERTS{alertname="SitelogWritesStopped"}
        eval_time: 4m30s
        exp_samples: []

  # Three failovers in a row, each to another node, which is writable for one evaluation.
  - interval: 5s
    input_series:
      - series: 'up{job="sitelog", instance="n1"}'
        values: 1x60
      - series: 'sitelog_node_writable{job="sitelog", instance="n1"}'
        values: 1x11 0x48
      - series: 'sitelog_node_writable{job="sitelog", instance="n2"}'
        values: 0x14 1 0x44
      - series: 'sitelog_writes_stopped_seconds_total{job="sitelog", instance="n2"}'
        values: 0x14 15+5x4 35x40
      - series: 'sitelog_node_writable{job="sitelog", instance="n3"}'
        values: 0x20 1 0x38
      - series: 'sitelog_writes_stopped_seconds_total{job="sitelog", instance="n3"}'
        values: 0x20 5+5x4 25x34
      - series: 'sitelog_node_writable{job="sitelog", instance="n4"}'
        values: 0x26 1x33
      - series: 'sitelog_writes_stopped_seconds_total{job="sitelog", instance="n4"}'
        values: 0x26 5x33
    promql_expr_test:
      - expr: count(count_over_time(ALERTS{alertname="SitelogWritesStopped", alertstate="firing"}[5m]))
        eval_time: 5m
        exp_samples: [{labels: '{}', value: 1}]

  # An archive fails under the one-archive rule. A disk that would fill soon matters only from then on.
  - interval: 1m
    input_series:
      - series: 'sitelog_monitor_active{job="sitelog", instance="m1"}'
        values: 1x10
      - series: 'sitelog_archive_problems{job="sitelog", instance="m1"}'
        values: 0x4 1x5
      - series: 'sitelog_archive_disk_full_seconds{job="sitelog", instance="m1"}'
        values: 3600x10
      - series: 'sitelog_archive_rule_weakened{job="sitelog", instance="m1"}'
        values: 0x4 1x5
    promql_expr_test:
      - expr: ALERTS{alertname=~"SitelogArchive.*"}
        eval_time: 4m
        exp_samples: []
      - expr: count(ALERTS{alertname=~"SitelogArchive.*", alertstate="firing"})
        eval_time: 8m
        exp_samples: [{labels: '{}', value: 3}]
