# Prometheus alert rules for one cluster. They need the job name "snapshard" and the labels that
# `snapshard cluster targets` writes.
groups:
  - name: snapshard
    rules:
      - alert: SnapshardGroupWithoutPrimary
        expr: >-
          count by (group) (up{job="snapshard", group!=""})
          unless sum by (group) (snapshard_node_is_primary) > 0
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "Group {{ $labels.group }} has no primary and serves nothing."}
      - alert: SnapshardNoCoordinatorReady
        expr: absent(snapshard_node_is_ready{role="coordinator"} == 1)
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "No coordinator can start a transaction."}
      - alert: SnapshardUnknownOutcomes
        expr: increase(snapshard_coordinator_unknown_outcomes_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} returned 08007: clients must call pg_xact_status()."
      - alert: SnapshardPreparedTransactionUnresolved
        expr: snapshard_data_oldest_prepared_age_seconds > 30
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.node }} holds a prepared transaction and its locks."}
      - alert: SnapshardDamagedMember
        expr: snapshard_replication_is_damaged == 1
        for: 15m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.node }} has damaged files, and has not repaired them."}
      - alert: SnapshardDamageDetected
        expr: increase(snapshard_replication_damage_detections_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} has found a damaged file: check its disk."}
      - alert: SnapshardScrubOverdue
        expr: snapshard_replication_scrub_age_seconds > 3 * 86400
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} has not verified its files for three days."}
      - alert: SnapshardLowDiskSpace
        expr: snapshard_store_disk_available_bytes < snapshard_store_table_file_bytes
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.node }} has no room to repair its store."}
      - alert: SnapshardStoreWritesStalled
        expr: avg_over_time(snapshard_store_is_write_stalled[10m]) > 0.1
        labels: {severity: warning}
        annotations: {summary: "The compactions of {{ $labels.node }} do not keep up with its writes."}
      - alert: SnapshardNodeDown
        expr: up{job="snapshard"} == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} does not answer."}
      - alert: SnapshardNodeNotReady
        expr: snapshard_node_is_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} has not recovered."}
      - alert: SnapshardReducedRedundancy
        expr: snapshard_replication_synchronous_standbys < 2 and snapshard_node_is_primary == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Group {{ $labels.group }} keeps two current copies, not three."}
      - alert: SnapshardFrequentElections
        expr: max by (group) (delta(snapshard_replication_term[10m])) > 4
        labels: {severity: warning}
        annotations: {summary: "Group {{ $labels.group }} keeps changing its primary."}
      - alert: SnapshardSlowLogFlush
        expr: histogram_quantile(0.99, rate(snapshard_replication_flush_seconds_bucket[5m])) > 0.02
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.node }} needs over 20 ms for a flush."}
      - alert: SnapshardSlowCommits
        expr: >-
          histogram_quantile(0.99, sum by (le) (rate(snapshard_coordinator_commit_seconds_bucket[5m])))
          > 0.05
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The 99th percentile of commits is above 50 ms."}
      - alert: SnapshardForwardedLinks
        expr: snapshard_node_forwarded_peers > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Two nodes reach each other only through a third host."}
      - alert: SnapshardOldSnapshot
        expr: max(snapshard_manager_oldest_snapshot_age_seconds) > 4 * 3600
        labels: {severity: warning}
        annotations: {summary: "A snapshot has retained row versions for over four hours."}
      - alert: SnapshardAuthenticationFailures
        expr: sum(rate(snapshard_coordinator_authentication_failures_total[5m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "More than one login per second fails."}
      - alert: SnapshardAuditLogFailures
        expr: increase(snapshard_coordinator_audit_write_failures_total[5m]) > 0
        labels: {severity: warning}
        annotations: {summary: "A coordinator cannot write its audit log."}
      - alert: SnapshardArchiveLag
        expr: max by (group) (snapshard_archive_lag_seconds) > 30
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "The archive lacks the recent commits of group {{ $labels.group }}."}
      - alert: SnapshardStandbyLag
        expr: max(snapshard_standby_lag_seconds) > 30
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "The standby cluster lacks the recent commits of its source."}
      - alert: SnapshardArchiveGap
        expr: increase(snapshard_archive_gaps_total[1h]) > 0
        labels: {severity: critical}
        annotations: {summary: "The archived log of group {{ $labels.group }} has a gap."}
      - alert: SnapshardArchiveFailures
        expr: increase(snapshard_archive_failures_total[10m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} keeps failing to use the archive."}
      - alert: SnapshardOldBaseBackup
        expr: max(snapshard_archive_base_backup_age_seconds) > 2 * 86400
        labels: {severity: warning}
        annotations: {summary: "The last complete base backup is over two days old."}
      - alert: SnapshardSlotLag
        expr: max(snapshard_manager_slot_lag_seconds) > 300
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The consumer of a replication slot is over 5 minutes behind."}
      - alert: SnapshardSlotBacklog
        expr: max by (group) (snapshard_data_slot_backlog_ratio) > 0.5
        labels: {severity: warning}
        annotations: {summary: "Group {{ $labels.group }} keeps over half of slot_backlog_mb for a replication slot."}
      - alert: SnapshardLostSlot
        expr: max(snapshard_manager_lost_slots) > 0
        labels: {severity: critical}
        annotations: {summary: "A replication slot has been invalidated."}
