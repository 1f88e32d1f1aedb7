# An example for Prometheus. The targets are the nodes' admin_address values.
rule_files: [alerts.yml]
scrape_configs:
  - job_name: waterline
    scrape_interval: 10s
    scheme: https
    tls_config: { ca_file: /etc/waterline/tls/ca.pem }
    # This file holds the value of credentials.monitoring_token.
    authorization: { credentials_file: /etc/prometheus/waterline-token }
    static_configs:
      - targets: ["db1.example.com:6550", "db1.example.com:6552", "db1.example.com:6553", "db1.example.com:6554"]
