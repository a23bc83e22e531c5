rule_files:
  - ../../../../deploy/alerts.yml
evaluation_interval: 10s
tests:
  - name: a healthy validator raises no alert
    interval: 10s
    input_series:
      - {series: 'up{job="wickerline", instance="v"}', values: 1x60}
      - {series: 'wickerline_commit_age_seconds{instance="v"}', values: 2x60}
      - {series: 'wickerline_signing{instance="v"}', values: 1x60}
      - {series: 'wickerline_stake{instance="v"}', values: 3x60}
      - {series: 'wickerline_spare_stake{instance="v"}', values: 0x60}
      - {series: 'wickerline_validator_voting{instance="v", firm="a", site="east"}', values: 1x60}
      - {series: 'wickerline_rounds_decided_total{instance="v"}', values: 0+101x60}
      - {series: 'wickerline_heights_decided_total{instance="v"}', values: 0+100x60}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 10m, exp_samples: []}
  - name: a waiting standby is not down while its validator answers
    interval: 10s
    input_series:
      - {series: 'up{job="wickerline", instance="active", standby_group="a"}', values: 1x12}
      - {series: 'up{job="wickerline", instance="waiting", standby_group="a"}', values: 0x12}
      - {series: 'up{job="wickerline", instance="failed", standby_group="b"}', values: 0x12}
      - {series: 'up{job="wickerline", instance="running"}', values: 1x12}
      - {series: 'up{job="wickerline", instance="stopped"}', values: 0x12}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{instance="failed"}', value: 1}
          - {labels: '{instance="stopped"}', value: 1}
  - name: the loss of a site that the quorum needs
    interval: 10s
    input_series:
      - {series: 'wickerline_commit_age_seconds{instance="v"}', values: 0+10x12}
      - {series: 'wickerline_stake{instance="v"}', values: 2x12}
      - {series: 'wickerline_spare_stake{instance="v"}', values: -1+0x12}
      - {series: 'wickerline_validator_voting{instance="v", firm="a", site="east"}', values: 1x12}
      - {series: 'wickerline_validator_voting{instance="v", firm="b", site="west"}', values: 0x12}
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="WickerlineStalled"}', value: 1}
          - {labels: '{alertname="WickerlineQuorumThin"}', value: 1}
          - {labels: '{alertname="WickerlineSiteDown", site="west"}', value: 1}
  - name: a binary that exits at an activation needs its upgrade until it has had it
    interval: 1m
    input_series:
      - {series: 'wickerline_pending_protocol_version{instance="v"}', values: 5 5 stale _x20 5}
      - {series: 'wickerline_supported_protocol_version{instance="v"}', values: 4 4 stale _x20 5}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="WickerlineProtocolScheduled"}', value: 1}
      - {expr: ALERTS, eval_time: 24m, exp_samples: []}
  - name: a crash loop alerts until it has ended, and an upgrade with a rollback does not
    interval: 10s
    input_series:
      - series: 'process_start_time_seconds{job="wickerline", instance="loop"}'
        values: 0 stale 15 stale 35 stale 55 stale 75x80
      - {series: 'process_start_time_seconds{job="wickerline", instance="rollback"}', values: 0 stale 15 stale 35x84}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 90s
        exp_samples:
          - {labels: '{alertname="WickerlineCrashLoop", instance="loop"}', value: 1}
      - {expr: ALERTS, eval_time: 12m, exp_samples: []}
  - name: a duplicate that has ended
    interval: 10s
    input_series:
      - {series: 'wickerline_duplicate_found{instance="v"}', values: 1x12}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="WickerlineDuplicateInstance"}', value: 1}
  - name: a repair that precedes the first scrape of a process alerts for an hour
    interval: 1m
    input_series:
      - {series: 'wickerline_damaged_files_total{instance="file"}', values: _x70 1x80}
      - {series: 'process_start_time_seconds{instance="file"}', values: _x70 4190x80}
      - {series: 'wickerline_repaired_blocks_total{instance="block"}', values: _x70 1x80}
      - {series: 'process_start_time_seconds{instance="block"}', values: _x70 4190x80}
      - {series: 'wickerline_damaged_files_total{instance="standby"}', values: _x70 1x80}
      - {series: 'process_start_time_seconds{instance="standby"}', values: 0x150}
      - {series: 'wickerline_damaged_files_total{instance="restarted"}', values: 1x150}
      - {series: 'process_start_time_seconds{instance="restarted"}', values: 0x69 4190x80}
      - {series: 'wickerline_damaged_files_total{instance="intact"}', values: _x70 0x80}
      - {series: 'process_start_time_seconds{instance="intact"}', values: _x70 4190x80}
      - {series: 'wickerline_damaged_files_total{instance="missed-scrapes"}', values: 1x74 stale _x10 1x65}
      - {series: 'process_start_time_seconds{instance="missed-scrapes"}', values: 0x74 stale _x10 0x65}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="WickerlineBlocksRepaired"})
        eval_time: 72m
        exp_samples:
          - {labels: '{instance="file"}', value: 1}
          - {labels: '{instance="block"}', value: 1}
          - {labels: '{instance="standby"}', value: 1}
          - {labels: '{instance="restarted"}', value: 1}
      - {expr: ALERTS, eval_time: 140m, exp_samples: []}
