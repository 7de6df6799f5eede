# For `promtool test rules`. With a scrape and an evaluation every 30 s, one scrape falls into a failover.
rule_files: [../../../examples/prometheus/alerts.yml]
evaluation_interval: 30s
tests:
  - interval: 30s
    input_series:
      - series: 'up{job="sitelog", instance="n1"}'
        values: 1x12
      - series: 'sitelog_node_writable{job="sitelog", instance="n1"}'
        values: 1x3 0 1x7
      - series: 'sitelog_writes_stopped_seconds_total{job="sitelog", instance="n1"}'
        values: 0x4 14x7
    promql_expr_test:
      - expr: count by (alertstate) (count_over_time(ALERTS{alertname="SitelogWritesStopped"}[6m]))
        eval_time: 6m
        exp_samples: [{labels: '{alertstate="pending"}', value: 1}]
