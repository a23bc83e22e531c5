groups:
  - name: wickerline
    rules:
      - alert: WickerlineDown
        # A waiting standby opens no port, so it suffices that one process of a standby_group answers.
        expr: up{job="wickerline"} == 0 unless on (standby_group) up{job="wickerline", standby_group!=""} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The validator does not answer. Read its log."
      - alert: WickerlineCrashLoop
        # Each restart resets the "for" of the other rules.
        expr: changes(process_start_time_seconds{job="wickerline"}[10m]) > 3
        labels: {severity: critical}
        annotations:
          summary: "The validator has restarted more than 3 times in 10 minutes. Read its log."
      - alert: WickerlineFork
        expr: wickerline_fork_detected == 1
        labels: {severity: critical}
        annotations:
          summary: "Two conflicting blocks are certified. Keep all data, and follow the runbook for forks."
      - alert: WickerlineStalled
        expr: wickerline_commit_age_seconds > 10
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "No block has committed for over 10 s. Run wickerline diagnose."
      - alert: WickerlineNotSigning
        expr: wickerline_signing == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The validator does not vote. Run wickerline diagnose."
      - alert: WickerlineSignerDown
        expr: wickerline_remote_signer_connected == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "The validator gets no signatures from its remote signer. Run wickerline diagnose."
      - alert: WickerlineSigningSlow
        expr: wickerline_signing_delay_seconds >= 0.05
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The validator's votes are late, because its signer or disk is slow. Run wickerline diagnose."
      - alert: WickerlineObserverStale
        expr: wickerline_observer == 1 and on (instance) wickerline_ready == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The observer is not current, and answers no reads. Run wickerline diagnose."
      - alert: WickerlineBehind
        expr: wickerline_network_height - wickerline_height > 100
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The validator is more than 100 blocks behind."
      - alert: WickerlineQuorumThin
        expr: wickerline_spare_stake / wickerline_stake < 0.05 and on (instance) min by (instance) (wickerline_validator_voting) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Less than 5% of stake can be spared. Postpone maintenance."
      - alert: WickerlineSiteDown
        expr: max by (instance, site) (wickerline_validator_voting) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "No validator in site {{ $labels.site }} votes."
      - alert: WickerlineSlowLink
        expr: wickerline_site_round_trip_seconds > 0.6
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The link from {{ $labels.source }} to {{ $labels.destination }} is slow or cut."
      - alert: WickerlineFailedRounds
        expr: rate(wickerline_rounds_decided_total[5m]) / rate(wickerline_heights_decided_total[5m]) > 1.2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Heights take more than 1.2 rounds on average."
      - alert: WickerlineSlowCommits
        expr: histogram_quantile(0.99, rate(wickerline_commit_latency_seconds_bucket[5m])) > 1.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 from proposal to commit is over 1.5 s."
      - alert: WickerlineClockOffset
        expr: abs(wickerline_clock_offset_seconds) > 0.5
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The local clock differs from the validators' median by over 0.5 s."
      - alert: WickerlineDuplicateInstance
        expr: increase(wickerline_refused_as_duplicate_total[5m]) > 0 or wickerline_duplicate_found == 1
        labels: {severity: critical}
        annotations:
          summary: "Another process runs, or has voted, with this validator's consensus key."
      - alert: WickerlineMemoryLow
        expr: wickerline_memory_available_bytes / wickerline_memory_size_bytes < 0.1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Under 10% of the machine's memory is available. The validator is killed when it runs out."
      - alert: WickerlineMemoryFilling
        expr: wickerline_memory_size_bytes > 0 and predict_linear(wickerline_memory_available_bytes[6h], 86400) < 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "At the rate of the last six hours, the machine's memory is used up within a day."
      - alert: WickerlineDiskLow
        expr: wickerline_disk_free_bytes / wickerline_disk_size_bytes < 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The data disk is over 90% full. The validator exits when it is full."
      - alert: WickerlineQuotaExhausted
        expr: wickerline_quota_used_ratio > 0.9
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.member }} is at its quota {{ $labels.quota }}."
      - alert: WickerlineDiskFilling
        expr: predict_linear(wickerline_disk_free_bytes[30m], 86400) < 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "At the rate of the last 30 minutes, the data disk is full within a day."
      - alert: WickerlineDiskFullSoon
        expr: wickerline_disk_free_bytes < 3600 * wickerline_block_log_growth_bytes_per_second
        labels: {severity: critical}
        annotations:
          summary: "The block log fills the data disk within an hour. The validator exits when it is full."
      - alert: WickerlineBlocksDamaged
        expr: wickerline_damaged_blocks > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Stored blocks are unreadable, and no peer has supplied them. Follow the runbook for damaged data."
      - alert: WickerlineBlocksRepaired
        # A repair at a start or takeover precedes the first scrape, so a new series or process needs no increase.
        expr: >-
          increase(wickerline_repaired_blocks_total[1h]) > 0 or increase(wickerline_damaged_files_total[1h]) > 0
          or (wickerline_repaired_blocks_total > 0 unless last_over_time(wickerline_repaired_blocks_total[1h] offset 1h))
          or (wickerline_damaged_files_total > 0 unless last_over_time(wickerline_damaged_files_total[1h] offset 1h))
          or ((wickerline_repaired_blocks_total > 0 or wickerline_damaged_files_total > 0)
          and time() - process_start_time_seconds < 3600)
        labels: {severity: warning}
        annotations:
          summary: "Damaged blocks or files were repaired. Check the disk."
      - alert: WickerlineHistoryAtRisk
        expr: >-
          wickerline_history_bytes > 0.8 * (wickerline_history_budget_bytes > 0) or wickerline_history_failing == 1
          or wickerline_history_gaps > 0 or wickerline_history_damaged_segments > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "A history is near its disk budget, cannot be saved, is damaged or has a gap."
      - alert: WickerlinePeerFlooding
        expr: wickerline_peer_rate_limited == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.firm }} exceeds its share of the consensus thread, and is slowed down."
      - alert: WickerlineProtocolScheduled
        # The last samples keep the alert firing after the binary has exited at the activation.
        expr: last_over_time(wickerline_pending_protocol_version[1d]) > last_over_time(wickerline_supported_protocol_version[1d])
        labels: {severity: critical}
        annotations:
          summary: "A scheduled protocol version needs a newer binary."
