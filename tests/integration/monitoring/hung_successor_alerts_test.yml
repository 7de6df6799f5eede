# For `promtool test rules`.
rule_files: [../../../examples/prometheus/alerts.yml]
evaluation_interval: 15s
tests:
  # A failover, and then a hang of the successor that ends. The successor counts both outages.
  - interval: 5s
    input_series:
      - series: 'up{job="sitelog", instance="m1"}'
        values: 1x60
      - series: 'sitelog_node_writable{job="sitelog", instance="n1"}'
        values: 1x12 stale
      - series: 'sitelog_node_writable{job="sitelog", instance="n2"}'
        values: 0x17 1 stale _ _ 1x38
      - series: 'sitelog_writes_stopped_seconds_total{job="sitelog", instance="n2"}'
        values: 0x17 18 stale _ _ 34x38
      - series: 'sitelog_cluster_writable{job="sitelog", instance="m1"}'
        values: 1x12 0x4 1 0x2 1x38
      - series: 'sitelog_monitor_active{job="sitelog", instance="m1"}'
        values: 1x60
    promql_expr_test:
      - expr: count(count_over_time(ALERTS{alertname="SitelogWritesStopped", alertstate="firing"}[5m]))
        eval_time: 5m
        exp_samples: [{labels: '{}', value: 1}]
