# For a Prometheus server on the validator's machine. For one elsewhere, change admin.listen_address and the target.
# An agent evaluates no rules: remove rule_files, and load alerts.yml on the server to which it writes.
global:
  scrape_interval: 5s
  evaluation_interval: 5s
rule_files:
  - alerts.yml
scrape_configs:
  - job_name: wickerline
    static_configs:
      - targets: ["127.0.0.1:7402"]
        # With a standby, list both machines as targets, and add:
        # labels: {standby_group: acme}
