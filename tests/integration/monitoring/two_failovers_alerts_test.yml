# For `promtool test rules`. Two outages of 20 s, with one writable scrape between them. A hung primary has no series.
rule_files: [../../../examples/prometheus/alerts.yml]
evaluation_interval: 15s
tests:
  - interval: 5s
    input_series:
      - series: 'up{job="sitelog", instance="n1"}'
        values: 1x60
      - series: 'sitelog_node_writable{job="sitelog", instance="n1"}'
        values: 1x12 stale
      - series: 'sitelog_node_writable{job="sitelog", instance="n2"}'
        values: 0x17 1 stale
      - series: 'sitelog_writes_stopped_seconds_total{job="sitelog", instance="n2"}'
        values: 0x17 20 stale
      - series: 'sitelog_node_writable{job="sitelog", instance="n3"}'
        values: 0x22 1x37
      - series: 'sitelog_writes_stopped_seconds_total{job="sitelog", instance="n3"}'
        values: 0x22 20x37
    promql_expr_test:
      - expr: count(count_over_time(ALERTS{alertname="SitelogWritesStopped", alertstate="firing"}[5m]))
        eval_time: 5m
        exp_samples: [{labels: '{}', value: 1}]

  # Neither job may fire. sitelog-a has two failovers of 10 s. Half of the scrapes of sitelog-b's primary fail.
  - interval: 5s
    input_series:
      - series: 'up{job="sitelog-a", instance="n1"}'
        values: 1x60
      - series: 'sitelog_node_writable{job="sitelog-a", instance="n1"}'
        values: 1x14 stale
      - series: 'sitelog_node_writable{job="sitelog-a", instance="n2"}'
        values: 0x16 1x3 stale
      - series: 'sitelog_writes_stopped_seconds_total{job="sitelog-a", instance="n2"}'
        values: 0x16 9.5x3 stale
      - series: 'sitelog_node_writable{job="sitelog-a", instance="n3"}'
        values: 0x22 1x37
      - series: 'sitelog_writes_stopped_seconds_total{job="sitelog-a", instance="n3"}'
        values: 0x22 9.5x37
      - series: 'sitelog_writes_stopped_seconds_total{job="sitelog-b", instance="n1"}'
        values: 100x11 stale _ _ 100x2 stale _ _ 100x2 stale _ _ 100x33
      - series: 'up{job="sitelog-b", instance="n2"}'
        values: 1x60
      - series: 'sitelog_node_writable{job="sitelog-b", instance="n1"}'
        values: 1x11 stale _ _ 1x2 stale _ _ 1x2 stale _ _ 1x33
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertname="SitelogWritesStopped", alertstate="firing"}[5m])
        eval_time: 5m
        exp_samples: []

  # Half of the scrapes of the primary fail, before and after one planned switchover.
  - interval: 5s
    input_series:
      - series: 'up{job="sitelog", instance="n3"}'
        values: 1x60
      - series: 'sitelog_node_writable{job="sitelog", instance="n1"}'
        values: 1x11 stale _ _ 1x2 stale _ _ 1 0x38
      - series: 'sitelog_node_writable{job="sitelog", instance="n2"}'
        values: 0x21 1x1 stale _ _ 1x2 stale _ _ 1x27
      - series: 'sitelog_writes_stopped_seconds_total{job="sitelog", instance="n2"}'
        values: 0x21 0.7x1 stale _ _ 0.7x2 stale _ _ 0.7x27
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertname="SitelogWritesStopped", alertstate="firing"}[5m])
        eval_time: 5m
        exp_samples: []

  # The links of the site with Prometheus flap, so its only monitor loses the primary whenever a scrape fails.
  - interval: 5s
    input_series:
      - series: 'up{job="sitelog", instance="m3"}'
        values: 1x60
      - series: 'sitelog_node_writable{job="sitelog", instance="n1"}'
        values: 1x11 stale _ _ 1x2 stale _ _ 1x2 stale _ _ 1x33
      - series: 'sitelog_cluster_writable{job="sitelog", instance="m3"}'
        values: 1x11 0x2 1x2 0x2 1x2 0x2 1x33
      - series: 'sitelog_monitor_active{job="sitelog", instance="m3"}'
        values: 1x60
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertname="SitelogWritesStopped", alertstate="firing"}[5m])
        eval_time: 5m
        exp_samples: []
