# Every monitor reports its own view, and one that is cut off sees failures everywhere. So the cluster's alerts
# use the active monitor, or else the one with the newest epoch that hears the most members.
groups:
  - name: sitelog
    rules:
      # The targets of every job that has scraped a sitelog process. The name covers one that never has.
      - record: sitelog:up
        expr: up{job=~"sitelog.*"} or (up and on (job) (sitelog_build_info or sitelog:up))

      - record: sitelog:selected_monitor
        expr: >
          sitelog_monitor_active == 1
          or (topk by (job) (1, 100 * sitelog_cluster_epoch + sum without (node, site) (sitelog_member_reachable))
              unless on (job) sitelog_monitor_active == 1)

      # These keep their last values while no monitor reports them, so that their alerts do not resolve.
      # Only the writable primary and the active monitor are current, so another monitor can only raise this one.
      - record: sitelog:rule_weakened
        expr: >
          max by (job) (sitelog_node_rule_weakened and sitelog_node_writable == 1)
          or max by (job) (sitelog_cluster_rule_weakened and sitelog_monitor_active == 1)
          or max by (job) (sitelog_cluster_rule_weakened == 1 and sitelog:selected_monitor
                           unless sitelog_cluster_epoch < on (job) group_left max by (job) (sitelog_node_epoch))
          or (sitelog:rule_weakened and on (job) up)
      - record: sitelog:survives_site_loss
        expr: >
          min by (job) (sitelog_cluster_survives_site_loss and sitelog:selected_monitor)
          or (sitelog:survives_site_loss and on (job) up)
      - record: sitelog:record_fill_ratio
        expr: >
          max by (job) (sitelog_cluster_record_fill_ratio and sitelog:selected_monitor)
          or (sitelog:record_fill_ratio and on (job) up)

      # A monitor exports 0 if it has not read etcd, so only one that accepts etcd's record ends a conflict.
      - record: sitelog:histories_conflict
        expr: >
          max by (job) (sitelog_cluster_histories_conflict == 1)
          or max by (job) (sitelog_cluster_histories_conflict and sitelog_monitor_etcd_reachable == 1)
          or (sitelog:histories_conflict and on (job) up)

      - record: sitelog:writes_stopped
        expr: count by (job) (sitelog:up) unless count by (job) (sitelog_node_writable == 1)

      # Only the current primary counts, so neither a failed scrape nor a process that is cut off adds to this.
      # The subquery keeps increase() from extrapolating one outage over a long scrape_interval.
      - record: sitelog:writes_stopped_seconds:1m
        expr: sum by (job) (increase(sitelog_writes_stopped_seconds_total[1m:1s]))

      # The counter includes a pause or a failover only after its end, so the first term covers a long one.
      - alert: SitelogWritesStopped
        expr: sitelog:writes_stopped or sitelog:writes_stopped_seconds:1m > 20
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "No node accepts writes. sitelog status says why."}

      - alert: SitelogRuleWeakened
        expr: sitelog:rule_weakened == 1
        labels: {severity: critical}
        annotations: {summary: "site_loss_rule is in force, so another site loss can lose confirmed writes."}

      - alert: SitelogSiteLossUnprotected
        expr: sitelog:survives_site_loss == 0
        labels: {severity: critical}
        annotations: {summary: "The loss of one site can lose confirmed writes. sitelog status says why."}

      - alert: SitelogSettingsDiffer
        expr: max by (job) (sitelog_cluster_differing_settings) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The hosts' configuration files disagree. sitelog settings show lists the values."}
      - alert: SitelogLogConflict
        expr: sitelog_node_log_conflict == 1 or sitelog:histories_conflict == 1
        labels: {severity: critical}
        annotations: {summary: "A node holds committed writes that the cluster has lost. Do not wipe it. sitelog status names it."}

      - alert: SitelogIdentityMismatch
        expr: max by (job, node) (sitelog_member_identity_mismatch) == 1
        labels: {severity: warning}
        annotations: {summary: "The process at this member's address belongs to another cluster or node."}

      - alert: SitelogFailoverUnavailable
        expr: >
          count by (job) (sitelog:up)
          unless count by (job) (sitelog_cluster_failover_available == 1 and sitelog_monitor_active == 1)
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "The primary could not be replaced if it failed now."}

      - alert: SitelogNoActiveMonitor
        expr: >
          count by (job) (sitelog:up)
          unless count by (job) (sitelog_monitor_active == 1 and sitelog_monitor_etcd_reachable == 1)
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "No monitor is active and reaches etcd, so there is no failover."}

      - alert: SitelogLastRemoteStandby
        expr: min by (job) (sitelog_cluster_healthy_remote_standbys and sitelog:selected_monitor) <= 1
        for: 30s
        labels: {severity: warning}
        annotations: {summary: "At most one healthy standby is left outside the primary's site."}

      - alert: SitelogExpectedStallHigh
        expr: max by (job) (sitelog_cluster_expected_stall_seconds and sitelog:selected_monitor) > 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "One standby failure would stall commits for more than a second."}

      - alert: SitelogHistoryLong
        expr: sitelog:record_fill_ratio >= 0.5
        labels: {severity: warning}
        annotations: {summary: "The history fills half of the cluster record. Failover stops when it is full."}

      - alert: SitelogLogDamaged
        expr: sitelog_node_damaged_log_segments > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "No peer has supplied a copy of this node's damaged log."}

      - alert: SitelogStoreCorrupt
        expr: sitelog_node_store_corrupt > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "This node's store is corrupt, and no member has supplied a replacement yet."}

      - alert: SitelogArchiveProblem
        expr: max by (job) (sitelog_archive_problems and sitelog:selected_monitor) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "An archive fails or lags. sitelog archive status names the cause."}

      - alert: SitelogArchiveFillsDisks
        expr: >
          min by (job) (sitelog_archive_disk_full_seconds and sitelog_archive_problems > 0 and sitelog:selected_monitor)
          < 2 * 3600
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "An archive has a problem, and untrimmed log will fill a disk within 2 hours."}

      - alert: SitelogArchiveRuleWeakened
        expr: max by (job) (sitelog_archive_rule_weakened and sitelog:selected_monitor) == 1
        labels: {severity: warning}
        annotations: {summary: "The nodes trim log that only one site's archive holds."}

      - alert: SitelogCommitLatencyHigh
        expr: histogram_quantile(0.99, sum by (job, le) (rate(sitelog_commit_latency_seconds_bucket[2m]))) > 0.03
        for: 3m
        labels: {severity: warning}
        annotations: {summary: "The p99 commit latency is above 30 ms. sitelog status names the slow part."}

      # last_over_time spans the scrapes that fail while a node restarts.
      - alert: SitelogDiskNearlyFull
        expr: >
          last_over_time(sitelog_node_disk_usable_bytes[2m]) / last_over_time(sitelog_node_disk_size_bytes[2m]) < 0.1
          or predict_linear(sitelog_node_disk_usable_bytes[30m], 2 * 3600) < 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The disk of the data directory, log/ or store/ has under 10% left, or will be full within 2 hours."}

      # max_over_time spans a restart or a failover, after which the checkpoint's time is unknown for a moment.
      - alert: SitelogNoRecentBackup
        expr: >
          time() - max by (job) (max_over_time(sitelog_node_backup_timestamp_seconds[1h])) > 26 * 3600
          unless time() - max by (job) (max_over_time(sitelog_node_archive_checkpoint_timestamp_seconds[1h])) <= 26 * 3600
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "The cluster has neither a backup nor an archived checkpoint from the last 26 hours."}

      - alert: SitelogCertificateExpiring
        expr: sitelog_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "A certificate in use expires within 30 days. After that, new connections fail."}

      - alert: SitelogLogLinesDropped
        expr: increase(sitelog_dropped_log_lines_total[5m]) > 0
        labels: {severity: warning}
        annotations: {summary: "The process's standard error is blocked or failing."}

      - alert: SitelogProcessUnhealthy
        expr: sitelog:up == 0 or sitelog_node_healthy == 0 or sitelog_monitor_healthy == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The process is down or fails its /health check."}
