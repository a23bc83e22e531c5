# For a Prometheus server or agent on the validator's machine. For one elsewhere, change admin.listen_address and the target.
global:
  scrape_interval: 5s
  evaluation_interval: 5s
rule_files:
  - alerts.yml
scrape_configs:
  - job_name: wickerline
    static_configs:
      - targets: ["127.0.0.1:7402"]
