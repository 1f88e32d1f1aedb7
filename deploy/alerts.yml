# Prometheus alerting rules for one cluster, scraped as the job "waterline" (see prometheus.yml).
groups:
  - name: waterline
    rules:
      - alert: WaterlineLogHasNoLeader
        expr: absent(waterline_node_leader == 1 and on (instance) waterline_node_info{role="log"})
        for: 30s
        labels: { severity: page }
        annotations: { summary: "The log has no leader, so transactions wait. Run `waterline status`." }
      - alert: WaterlineAnalyticsLag
        expr: min(waterline_analytics_lag_seconds) > 30 or absent(waterline_analytics_lag_seconds)
        for: 1m
        labels: { severity: page }
        annotations: { summary: "Tiering is behind. The catalog refuses requests at 60 s of lag." }
      - alert: WaterlineDiskBudget
        expr: >
          waterline_node_disk_used_bytes / waterline_node_disk_budget_bytes > 0.35
          and on (instance) waterline_node_info{role="log"}
        for: 1m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} is filling its disk budget. Writes slow down, then fail." }
      - alert: WaterlineNodeDown
        expr: up{job="waterline"} == 0 or waterline_node_ready == 0
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} is down or has not caught up." }
      - alert: WaterlineNodeProblem
        expr: waterline_node_problem == 1
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} reports a problem. `waterline status` describes it." }
      - alert: WaterlineSlowCommits
        expr: waterline_log_commit_seconds{quantile="0.99"} > 0.02
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "The log's p99 is above 20 ms. Check the log nodes' disks and network." }
      - alert: WaterlineDegradedLink
        expr: waterline_log_degraded_links > 0
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "A node is slow or unreachable from others. `waterline status` names the links." }
      - alert: WaterlineInvalidatedSlot
        expr: max(waterline_log_invalidated_slots) > 0
        labels: { severity: critical }
        annotations: { summary: "A replication slot is invalidated, so its consumer gets no changes. See pg_replication_slots." }
      - alert: WaterlineMemoryBudget
        expr: >
          process_anonymous_memory_bytes > waterline_node_memory_budget_bytes
          unless on (instance) waterline_node_info{role="compute"}
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} uses more than its memory budget." }
      - alert: WaterlineCertificateExpiry
        expr: min(waterline_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: { severity: warning }
        annotations: { summary: "A node certificate expires within 30 days. Run `waterline config certificates`." }
