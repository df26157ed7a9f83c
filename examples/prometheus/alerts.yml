# Alert rules for a fleet. They expect every node's `http` address to be scraped under the job `blindnotary`.
groups:
  - name: blindnotary
    rules:
      - alert: IssuanceStopped
        expr: max(blindnotary_notary_ready) == 0 or absent(blindnotary_notary_ready)
        for: 1m
        labels: { severity: page }
        annotations:
          summary: No notary can start a session. Run `blindnotary status`.
      - alert: LogHasNoMargin
        expr: max(blindnotary_log_margin) < 1
        for: 5m
        labels: { severity: page }
        annotations:
          summary: One more failure of a replica stops issuance. Restart nothing.
      - alert: LogWaitsForSeat
        expr: max by (seat) (blindnotary_log_waiting_for) == 1 unless on () max(blindnotary_log_leader) == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: >-
            The log waits for seat {{ $labels.seat }}. Bring its host back with its data folder. If that is lost, run
            `blindnotary log declare-gone --dir FLEET --root-key FILE --seat {{ $labels.seat }}`.
      - alert: ReplicaKeepsLostEntries
        expr: blindnotary_log_keeps_lost_entries == 1
        labels: { severity: page }
        annotations:
          summary: >-
            The replica keeps entries that the log may have lost, in lost/, forked/ or damaged/. Log them again with
            `blindnotary log recover`, and then move that away. If it has only their checkpoint, its /readyz says what to do.
      - alert: LostEntryConflicts
        expr: blindnotary_log_recovery_conflicts_total > 0
        labels: { severity: page }
        annotations:
          summary: A notary has signed twice for one session, as `log recover` has shown. Revoke it as compromised.
      - alert: LogIsNotInOrder
        expr: blindnotary_monitor_finding == 1
        labels: { severity: page }
        annotations:
          summary: >-
            The log's monitor has a finding of the kind {{ $labels.kind }}. Read findings/{{ $labels.kind }}.txt in its
            folder, and move that away once you have dealt with it.
      - alert: ArchiveStalled
        expr: blindnotary_monitor_archive_lag_seconds > 5 or blindnotary_archive_age_seconds > 30
        labels: { severity: ticket }
        annotations:
          summary: The archive is behind the log, so losing every replica would lose more than seconds. Read the archiver's log.
      - alert: ArchiveWasDamaged
        expr: increase(blindnotary_archive_damage_total[1h]) > 0
        labels: { severity: ticket }
        annotations:
          summary: The store has lost or changed part of the archive. Read and mend all of it with `blindnotary log backup --check`.
      - alert: MonitorIsBlind
        expr: blindnotary_monitor_log_age_seconds > 60
        labels: { severity: ticket }
        annotations:
          summary: No quorum of replicas answers the log's monitor, which would so miss a rollback.
      - alert: AuditIsBehind
        # A first audit that makes headway is no trouble.
        expr: >
          blindnotary_monitor_audit_age_seconds > 600
          and delta(blindnotary_monitor_audited_entries[10m]) <= delta(blindnotary_monitor_entries[10m])
        labels: { severity: ticket }
        annotations:
          summary: The monitor's audit has stopped, or is slower than the log grows.
      - alert: WitnessDoesNotSign
        expr: blindnotary_monitor_witness_failing == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.witness }} doesn't sign the log's checkpoints, and the monitor's log says why. A new origin must be registered with it."
      - alert: IdentityUsedTwice
        expr: blindnotary_notary_foreign_keys_total > 0 or blindnotary_log_twins > 0
        labels: { severity: page }
        annotations:
          summary: Two processes hold one notary's identity. If that is no mistake, revoke it as compromised.
      - alert: NotaryAccused
        expr: increase(blindnotary_notary_aborted_total{by="borrower",reason="check_failed"}[15m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: A borrower says that this notary cheated.
      - alert: NodeDown
        expr: up{job="blindnotary"} == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: The node doesn't answer.
      - alert: NodeNotReady
        expr: blindnotary_log_ready == 0 or blindnotary_notary_ready == 0 or blindnotary_relay_ready == 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: The node runs but doesn't serve. Its /readyz says why.
      - alert: ReplicaIsDamaged
        expr: >
          blindnotary_log_set_aside == 1 or blindnotary_log_repair_due == 1
          or increase(blindnotary_log_mended_segments_total[1d]) > 0
          or sum without (reason) (increase(blindnotary_log_repairs_total[1d])) > 0
        labels: { severity: ticket }
        annotations:
          summary: Its store was damaged or forked. Check the disk, and give any folder that stays aside to log recover.
      - alert: LogDiskFillsThisMonth
        expr: blindnotary_log_disk_left_seconds < 30 * 86400
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: 'The log fills this disk in {{ $value | humanizeDuration }}. Enlarge it.'
      - alert: LogDiskIsNearlyFull
        expr: blindnotary_log_disk_left_seconds < 3 * 86400 or blindnotary_log_disk_free_bytes < 2^30
        for: 5m
        labels: { severity: page }
        annotations:
          summary: Under three days or a gigabyte are left. A replica with a full disk stops, and all of them grow alike.
      - alert: ClockIsOff
        expr: abs(blindnotary_log_clock_offset_seconds) > 30
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: This replica's clock and log time differ by over 30 s.
      - alert: NotariesAreFull
        expr: >
          sum(rate(blindnotary_notary_refused_total{reason="busy"}[5m]))
          > 0.1 * sum(rate(blindnotary_notary_admitted_total[5m]))
          or sum(rate(blindnotary_notary_queue_seconds_sum[5m]))
          > 0.5 * sum(rate(blindnotary_notary_admitted_total[5m]))
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: Borrowers are being turned away, or wait over half a second in line on average. Add notaries.
      - alert: RelayIsFull
        expr: blindnotary_relay_connections > 0.8 * blindnotary_relay_max_connections
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: The relay is near its limit on connections. Add relays.
      - alert: ReleasesAreMixed
        expr: count(count by (version) (blindnotary_build_info)) > 1
        for: 1d
        labels: { severity: ticket }
        annotations:
          summary: An upgrade was left unfinished.
