# promtool test rules alerts.test.yml: a healthy fleet raises nothing, and each fault raises its alert.
rule_files: [alerts.yml]
tests:
  - name: healthy
    interval: 1m
    input_series:
      - { series: 'up{job="blindnotary"}', values: 1x30 }
      - { series: blindnotary_notary_ready, values: 1x30 }
      - { series: blindnotary_notary_foreign_keys_total, values: 0x30 }
      - { series: blindnotary_notary_admitted_total, values: 0+600x30 }
      - { series: 'blindnotary_notary_refused_total{reason="busy"}', values: 0+6x30 }
      - { series: blindnotary_log_margin, values: 2 2 0 0 2x26 }
      - { series: blindnotary_log_leader, values: 1x30 }
      # A replica that starts while it is cut off waits, and the log doesn't.
      - { series: 'blindnotary_log_waiting_for{seat="4"}', values: 1x30 }
      - { series: blindnotary_log_keeps_lost_entries, values: 0x30 }
      - { series: blindnotary_log_recovery_conflicts_total, values: 0x30 }
      - { series: blindnotary_log_clock_offset_seconds, values: 1x30 }
      - { series: blindnotary_log_disk_left_seconds, values: 34560000x30 }
      - { series: blindnotary_log_disk_free_bytes, values: 1e11x30 }
      - { series: 'blindnotary_monitor_finding{kind="fork"}', values: 0x30 }
      - { series: 'blindnotary_monitor_witness_failing{witness="w"}', values: 0 1 1 0x27 }
      - { series: blindnotary_monitor_archive_lag_seconds, values: 1x30 }
      - { series: blindnotary_archive_age_seconds, values: 1x30 }
      - { series: blindnotary_monitor_log_age_seconds, values: 1x30 }
      # A first audit is under way.
      - { series: blindnotary_monitor_audit_age_seconds, values: 0+60x30 }
      - { series: blindnotary_monitor_audited_entries, values: 0+9000000x30 }
      - { series: blindnotary_monitor_entries, values: 1e9+120000x30 }
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS{alertstate="firing"}[30m])', eval_time: 30m, exp_samples: [] }
  - name: sick
    interval: 1m
    input_series:
      - { series: 'up{job="blindnotary"}', values: 0x1500 }
      - { series: 'blindnotary_notary_ready{instance="n"}', values: 0x1500 }
      - { series: blindnotary_notary_foreign_keys_total, values: 1x1500 }
      - { series: 'blindnotary_notary_aborted_total{by="borrower",reason="check_failed"}', values: 0x1490 1x9 }
      - { series: blindnotary_notary_admitted_total, values: 0+600x1500 }
      - { series: 'blindnotary_notary_refused_total{reason="busy"}', values: 0+90x1500 }
      - { series: blindnotary_log_margin, values: 0x1500 }
      - { series: blindnotary_log_disk_left_seconds, values: 172800x1500 }
      - { series: blindnotary_log_set_aside, values: 1x1500 }
      - { series: blindnotary_log_keeps_lost_entries, values: 1x1500 }
      - { series: blindnotary_log_recovery_conflicts_total, values: 1x1500 }
      - { series: 'blindnotary_log_waiting_for{seat="4"}', values: 1x1500 }
      - { series: blindnotary_log_clock_offset_seconds, values: -60x1500 }
      - { series: blindnotary_relay_connections, values: 4000x1500 }
      - { series: blindnotary_relay_max_connections, values: 4096x1500 }
      - { series: 'blindnotary_monitor_finding{kind="fork"}', values: 1x1500 }
      - { series: 'blindnotary_monitor_witness_failing{witness="w"}', values: 1x1500 }
      - { series: blindnotary_monitor_archive_lag_seconds, values: 6x1500 }
      - { series: blindnotary_archive_damage_total, values: 0x1490 1x9 }
      - { series: blindnotary_monitor_log_age_seconds, values: 0+60x1500 }
      - { series: blindnotary_monitor_audit_age_seconds, values: 0+60x1500 }
      - { series: blindnotary_monitor_audited_entries, values: 9x1500 }
      - { series: blindnotary_monitor_entries, values: 9x1500 }
      - { series: 'blindnotary_build_info{version="0.1.0"}', values: 1x1500 }
      - { series: 'blindnotary_build_info{version="0.2.0"}', values: 1x1500 }
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 1500m
        exp_samples: [{ labels: "{}", value: 22 }]
  - name: a queue that refuses nobody
    interval: 1m
    input_series:
      - { series: blindnotary_notary_admitted_total, values: 0+600x30 }
      - { series: 'blindnotary_notary_refused_total{reason="busy"}', values: 0x30 }
      - { series: blindnotary_notary_queue_seconds_sum, values: 0+600x30 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="NotariesAreFull", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{ labels: "{}", value: 1 }]
  - name: a rebuild that is over between two scrapes
    interval: 1m
    input_series:
      - { series: blindnotary_log_set_aside, values: 0x30 }
      - { series: 'blindnotary_log_repairs_total{reason="Damaged"}', values: 0x10 1x19 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="ReplicaIsDamaged", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{ labels: "{}", value: 1 }]
  - name: time left
    interval: 1m
    input_series:
      - { series: blindnotary_log_disk_left_seconds, values: 864000x90 }
    alert_rule_test:
      - alertname: LogDiskFillsThisMonth
        eval_time: 90m
        exp_alerts:
          - exp_labels: { severity: ticket }
            exp_annotations: { summary: The log fills this disk in 10d 0h 0m 0s. Enlarge it. }
