# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: a healthy cluster fires no alert
    interval: 1m
    input_series:
      - { series: 'up{job="waterline", instance="a"}', values: 1x10 }
      - { series: 'waterline_node_info{instance="a", role="log"}', values: 1x10 }
      - { series: 'waterline_node_ready{instance="a"}', values: 1x10 }
      - { series: 'waterline_node_leader{instance="a"}', values: 1x10 }
      - { series: 'waterline_node_disk_used_bytes{instance="a"}', values: 1x10 }
      - { series: 'waterline_node_disk_budget_bytes{instance="a"}', values: 100x10 }
      - { series: 'waterline_certificate_expiry_timestamp_seconds{instance="a"}', values: 9000000x10 }
      - { series: 'waterline_node_info{instance="b", role="pageserver"}', values: 1x10 }
      - { series: 'waterline_node_disk_used_bytes{instance="b"}', values: 90x10 }
      - { series: 'waterline_node_disk_budget_bytes{instance="b"}', values: 100x10 }
      - { series: 'waterline_analytics_lag_seconds{instance="c"}', values: 2x10 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 10m, exp_samples: [] }
  - name: every alert can fire
    interval: 1m
    input_series:
      - { series: 'waterline_node_info{instance="a", role="log"}', values: 1x10 }
      - { series: 'waterline_node_ready{instance="a"}', values: 0x10 }
      - { series: 'waterline_node_leader{instance="a"}', values: 0x10 }
      - { series: 'waterline_node_problem{instance="a"}', values: 1x10 }
      - { series: 'waterline_log_degraded_links{instance="a"}', values: 1x10 }
      - { series: 'waterline_log_invalidated_slots{instance="a"}', values: 1x10 }
      - { series: 'waterline_node_disk_used_bytes{instance="a"}', values: 50x10 }
      - { series: 'waterline_node_disk_budget_bytes{instance="a"}', values: 100x10 }
      - { series: 'waterline_log_commit_seconds{instance="a", quantile="0.99"}', values: 1x10 }
      - { series: 'process_anonymous_memory_bytes{instance="a"}', values: 200x10 }
      - { series: 'waterline_node_memory_budget_bytes{instance="a"}', values: 100x10 }
      - { series: 'waterline_certificate_expiry_timestamp_seconds{instance="a"}', values: 9000x10 }
      - { series: 'waterline_node_info{instance="b", role="metadata"}', values: 1x10 }
      - { series: 'waterline_node_leader{instance="b"}', values: 1x10 }
      - { series: 'waterline_analytics_lag_seconds{instance="b"}', values: 45x10 }
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 10m
        exp_samples: [{ labels: "{}", value: 10 }]
