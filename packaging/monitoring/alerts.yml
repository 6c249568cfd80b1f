# Prometheus alert rules. They expect the scrape job to be named "snapdisk".
groups:
  - name: snapdisk
    rules:
      - alert: SnapdiskServerDown
        expr: up{job="snapdisk"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is down. Other servers take its volumes over."
      - alert: SnapdiskServerWithoutLease
        expr: snapdisk_has_lease == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot renew its lease in the store, so its I/O is stalled."
      - alert: SnapdiskCommitLatencyHigh
        expr: histogram_quantile(0.99, rate(snapdisk_commit_seconds_bucket[5m])) > 0.25
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The p99 commit latency of {{ $labels.instance }} is {{ $value | humanizeDuration }}."
      # One volume waits once its next write would take it past three quarters of the buffer.
      - alert: SnapdiskWriteBufferFull
        expr: snapdisk_write_buffer_used_bytes / snapdisk_write_buffer_capacity_bytes > 0.6
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Writers on {{ $labels.instance }} wait for uploads to the store."
      - alert: SnapdiskStoreErrors
        expr: >-
          sum by (instance) (rate(snapdisk_store_errors_total[5m]))
          / sum by (instance) (rate(snapdisk_store_requests_total[5m])) > 0.05
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the store requests of {{ $labels.instance }} fail."
      - alert: SnapdiskRepeatedlyFenced
        expr: increase(snapdisk_events_total{event="server_rejoined"}[30m]) >= 2
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps losing its volumes. Look for pauses or a partition."
      - alert: SnapdiskChecksumMismatch
        expr: increase(snapdisk_events_total{event="stored_bytes_failed_verification"}[1h]) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} read corrupt data from its cache or the store. Run `snapdisk check`."
      - alert: SnapdiskVolumesAwaitReplica
        expr: increase(snapdisk_events_total{event="replica_awaited"}[1m]) > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Replicated volumes are unavailable until a stopped server returns. `snapdisk status` names it."
      - alert: SnapdiskVolumesAwaitPeer
        expr: increase(snapdisk_events_total{event="fence_awaited"}[1m]) > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Volumes are unavailable until a peer of their failed server answers. `snapdisk status` names the peers."
      - alert: SnapdiskCheckpointFailing
        expr: increase(snapdisk_events_total{event="volume_background_operation_failed"}[5m]) > 0
        for: 15m
        labels: { severity: critical }
        annotations:
          summary: "A volume on {{ $labels.instance }} keeps failing to checkpoint. The server's log names it."
      - alert: SnapdiskCollectionFailing
        expr: increase(snapdisk_events_total{event="background_collection_failed"}[1h]) > 0
        for: 3h
        labels: { severity: warning }
        annotations:
          summary: "Garbage collection keeps failing on {{ $labels.instance }}. `snapdisk gc` names the volumes."
      - alert: SnapdiskSnapshotsOverdue
        expr: snapdisk_overdue_snapshots > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} volumes lack a scheduled snapshot. The servers' logs name them, and `snapdisk snapshot run-schedules` takes the snapshots or shows the cause."
      - alert: SnapdiskBackupOverdue
        expr: snapdisk_backup_age_seconds > 2 * (snapdisk_backup_interval_seconds > 0)
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The last backup of all volumes is {{ $value | humanizeDuration }} old. `snapdisk backup create` takes one or shows the cause."
      - alert: SnapdiskNoReplicaSet
        expr: snapdisk_replicated_volumes > 0 and snapdisk_has_replica_set == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The replicated volumes of {{ $labels.instance }} commit through the store. A set needs replica directories in three failure domains."
      - alert: SnapdiskCommitsFallBack
        expr: >-
          sum by (instance) (rate(snapdisk_replicated_commits_total{path="store"}[5m]))
          / sum by (instance) (rate(snapdisk_replicated_commits_total[5m])) > 0.05
          and on (instance) snapdisk_has_replica_set == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the replicated commits of {{ $labels.instance }} wait for the store. A member of its set is slow or full."
      - alert: SnapdiskWritesNotInStore
        expr: snapdisk_unstored_age_seconds > 10
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Saved writes of {{ $labels.instance }} have been only on replica disks for {{ $value | humanizeDuration }}."
      - alert: SnapdiskReplicaDiskFull
        expr: snapdisk_replica_disk_used_bytes / snapdisk_replica_disk_capacity_bytes > 0.5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The replica file of {{ $labels.instance }} is {{ $value | humanizePercentage }} full."
      - alert: SnapdiskGatewayDown
        expr: snapdisk_gateway_up == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The gateway of {{ $labels.volume }} on {{ $labels.instance }} is dead. Run its `attach` again, or `snapdisk host free`."
      - alert: SnapdiskGatewayStalled
        expr: snapdisk_gateway_current_stall_seconds > 30
        labels: { severity: critical }
        annotations:
          summary: "I/O of {{ $labels.volume }} on {{ $labels.instance }} is stalled, and fails at the stall timeout."
      - alert: SnapdiskGatewayCertificateExpiring
        expr: min by (instance) (snapdisk_gateway_certificate_expiry_timestamp_seconds) - time() < 14 * 86400
        labels: { severity: warning }
        annotations:
          summary: "A gateway's certificate on {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
