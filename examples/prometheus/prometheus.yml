# Scrapes the hosts of ../config/three-sites.toml. docs/monitoring.md describes the metrics.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  # The alerts expect one job for each cluster, with a name that starts with "sitelog".
  - job_name: sitelog
    scheme: https
    tls_config:
      ca_file: /etc/prometheus/sitelog-ca.crt
    static_configs:
      - targets:
          - main1.example.net:7402
          - main2.example.net:7402
          - main3.example.net:7402
          - main4.example.net:7402
          - dr1.example.net:7402
          - dr2.example.net:7402
          - main2.example.net:7412
          - dr1.example.net:7412
          - witness1.example.net:7412
