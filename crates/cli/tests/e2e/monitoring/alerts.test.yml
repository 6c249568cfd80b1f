# For `promtool test rules`. Every alert fires for "failing". None fires for "healthy", which has
# one short incident of each kind.
rule_files: [../../../../../packaging/monitoring/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="snapdisk", instance="failing"}', values: "1 0x240" }
      - { series: 'up{job="snapdisk", instance="healthy"}', values: "1 0 1x240" }
      - { series: 'snapdisk_has_lease{instance="failing"}', values: "1 0x240" }
      - { series: 'snapdisk_has_lease{instance="healthy"}', values: "1 0 1x240" }
      - { series: 'snapdisk_commit_seconds_bucket{instance="failing", le="0.25"}', values: "0+95x240" }
      - { series: 'snapdisk_commit_seconds_bucket{instance="failing", le="0.5"}', values: "0+100x240" }
      - { series: 'snapdisk_commit_seconds_bucket{instance="failing", le="+Inf"}', values: "0+100x240" }
      - { series: 'snapdisk_commit_seconds_bucket{instance="healthy", le="0.25"}', values: "0 50+100x240" }
      - { series: 'snapdisk_commit_seconds_bucket{instance="healthy", le="0.5"}', values: "0+100x240" }
      - { series: 'snapdisk_commit_seconds_bucket{instance="healthy", le="+Inf"}', values: "0+100x240" }
      - { series: 'snapdisk_write_buffer_used_bytes{instance="failing"}', values: "73x240" }
      - { series: 'snapdisk_write_buffer_used_bytes{instance="healthy"}', values: "100x5 50x240" }
      - { series: 'snapdisk_write_buffer_capacity_bytes{instance="failing"}', values: "100x240" }
      - { series: 'snapdisk_write_buffer_capacity_bytes{instance="healthy"}', values: "100x240" }
      - { series: 'snapdisk_store_errors_total{instance="failing", operation="put"}', values: "0+10x240" }
      - { series: 'snapdisk_store_errors_total{instance="healthy", operation="put"}', values: "0 10x240" }
      - { series: 'snapdisk_store_requests_total{instance="failing", operation="put"}', values: "0+100x240" }
      - { series: 'snapdisk_store_requests_total{instance="healthy", operation="put"}', values: "0+100x240" }
      - { series: 'snapdisk_events_total{instance="failing", event="server_rejoined"}', values: "0x40 1 2x200" }
      - { series: 'snapdisk_events_total{instance="healthy", event="server_rejoined"}', values: "0 1x240" }
      - { series: 'snapdisk_events_total{instance="failing", event="stored_bytes_failed_verification"}', values: "0 1x240" }
      - { series: 'snapdisk_events_total{instance="healthy", event="stored_bytes_failed_verification"}', values: "0x240" }
      - { series: 'snapdisk_events_total{instance="failing", event="volume_background_operation_failed"}', values: "0+1x240" }
      - { series: 'snapdisk_events_total{instance="healthy", event="volume_background_operation_failed"}', values: "0 3x240" }
      - { series: 'snapdisk_events_total{instance="failing", event="background_collection_failed"}', values: "0+1x240" }
      - { series: 'snapdisk_events_total{instance="healthy", event="background_collection_failed"}', values: "0 3x240" }
      - { series: 'snapdisk_overdue_snapshots{instance="failing"}', values: "0 2x240" }
      - { series: 'snapdisk_overdue_snapshots{instance="healthy"}', values: "0 5x10 0x240" }
      - { series: 'snapdisk_replicated_volumes{instance="failing"}', values: "3x240" }
      - { series: 'snapdisk_replicated_volumes{instance="healthy"}', values: "3x240" }
      - { series: 'snapdisk_has_replica_set{instance="failing"}', values: "0x60 1x180" }
      - { series: 'snapdisk_has_replica_set{instance="healthy"}', values: "0x3 1x240" }
      - { series: 'snapdisk_replicated_commits_total{instance="failing", path="store"}', values: "0+10x240" }
      - { series: 'snapdisk_replicated_commits_total{instance="healthy", path="store"}', values: "0 100x240" }
      - { series: 'snapdisk_replicated_commits_total{instance="failing", path="replicas"}', values: "0+100x240" }
      - { series: 'snapdisk_replicated_commits_total{instance="healthy", path="replicas"}', values: "0+100x240" }
      - { series: 'snapdisk_unstored_age_seconds{instance="failing"}', values: "0+60x240" }
      - { series: 'snapdisk_unstored_age_seconds{instance="healthy"}', values: "0 30 0x240" }
      - { series: 'snapdisk_replica_disk_used_bytes{instance="failing"}', values: "80x240" }
      - { series: 'snapdisk_replica_disk_used_bytes{instance="healthy"}', values: "80x2 1x240" }
      - { series: 'snapdisk_replica_disk_capacity_bytes{instance="failing"}', values: "100x240" }
      - { series: 'snapdisk_replica_disk_capacity_bytes{instance="healthy"}', values: "100x240" }
      - { series: 'snapdisk_events_total{instance="failing", event="replica_awaited"}', values: "0+9x240" }
      - { series: 'snapdisk_events_total{instance="healthy", event="replica_awaited"}', values: "0 3x240" }
      - { series: 'snapdisk_gateway_up{instance="failing"}', values: "1 0x240" }
      - { series: 'snapdisk_gateway_up{instance="healthy"}', values: "1 0 1x240" }
      - { series: 'snapdisk_gateway_current_stall_seconds{instance="failing"}', values: "0 60x240" }
      - { series: 'snapdisk_gateway_current_stall_seconds{instance="healthy"}', values: "0 5 0x240" }
      - { series: 'snapdisk_gateway_certificate_expiry_timestamp_seconds{instance="failing"}', values: "86400x240" }
      - { series: 'snapdisk_gateway_certificate_expiry_timestamp_seconds{instance="healthy"}', values: "31536000x240" }
    promql_expr_test:
      - expr: group by (instance, alertname) (max_over_time(ALERTS{alertstate="firing"}[4h]))
        eval_time: 4h
        exp_samples:
          - { labels: '{instance="failing", alertname="SnapdiskServerDown"}', value: 1 }
          - { labels: '{instance="failing", alertname="SnapdiskServerWithoutLease"}', value: 1 }
          - { labels: '{instance="failing", alertname="SnapdiskCommitLatencyHigh"}', value: 1 }
          - { labels: '{instance="failing", alertname="SnapdiskWriteBufferFull"}', value: 1 }
          - { labels: '{instance="failing", alertname="SnapdiskStoreErrors"}', value: 1 }
          - { labels: '{instance="failing", alertname="SnapdiskRepeatedlyFenced"}', value: 1 }
          - { labels: '{instance="failing", alertname="SnapdiskChecksumMismatch"}', value: 1 }
          - { labels: '{instance="failing", alertname="SnapdiskCheckpointFailing"}', value: 1 }
          - { labels: '{instance="failing", alertname="SnapdiskCollectionFailing"}', value: 1 }
          - { labels: '{instance="failing", alertname="SnapdiskSnapshotsOverdue"}', value: 1 }
          - { labels: '{instance="failing", alertname="SnapdiskNoReplicaSet"}', value: 1 }
          - { labels: '{instance="failing", alertname="SnapdiskCommitsFallBack"}', value: 1 }
          - { labels: '{instance="failing", alertname="SnapdiskWritesNotInStore"}', value: 1 }
          - { labels: '{instance="failing", alertname="SnapdiskReplicaDiskFull"}', value: 1 }
          - { labels: '{instance="failing", alertname="SnapdiskVolumesAwaitReplica"}', value: 1 }
          - { labels: '{instance="failing", alertname="SnapdiskGatewayDown"}', value: 1 }
          - { labels: '{instance="failing", alertname="SnapdiskGatewayStalled"}', value: 1 }
          - { labels: '{instance="failing", alertname="SnapdiskGatewayCertificateExpiring"}', value: 1 }
