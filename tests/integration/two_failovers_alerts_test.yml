# For `promtool test rules`. Two outages of 20 s, with one writable scrape between them. A hung primary has no series.
rule_files: [../../examples/prometheus/alerts.yml]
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
      - series: 'sitelog_node_writable{job="sitelog", instance="n3"}'
        values: 0x22 1x37
    promql_expr_test:
      - expr: count(count_over_time(ALERTS{alertname="SitelogWritesStopped", alertstate="firing"}[5m]))
        eval_time: 5m
        exp_samples: [{labels: '{}', value: 1}]
