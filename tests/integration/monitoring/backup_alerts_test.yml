rule_files:
  - ../../../examples/prometheus/alerts.yml

evaluation_interval: 10m

tests:
  # After 30 hours, one cluster has a backup from hour 20, one has such a checkpoint, and two have neither.
  - interval: 5m
    input_series:
      - series: 'sitelog_node_backup_timestamp_seconds{job="backed-up"}'
        values: 0x240 72000x120
      - series: 'sitelog_node_backup_timestamp_seconds{job="archived"}'
        values: 0x360
      - series: 'sitelog_node_archive_checkpoint_timestamp_seconds{job="archived"}'
        values: 0x240 72000x115 0x4
      - series: 'sitelog_node_backup_timestamp_seconds{job="stale"}'
        values: 60x360
      - series: 'sitelog_node_archive_checkpoint_timestamp_seconds{job="stale"}'
        values: 60x360
      - series: 'sitelog_node_backup_timestamp_seconds{job="unprotected"}'
        values: 0x360
    promql_expr_test:
      - expr: count by (job) (ALERTS{alertname="SitelogNoRecentBackup", alertstate="firing"})
        eval_time: 30h
        exp_samples: [{labels: '{job="stale"}', value: 1}, {labels: '{job="unprotected"}', value: 1}]
