# Example Prometheus alert rules for one cluster, scraped under the job name "salvor". See docs/reference/monitoring.md.
groups:
  - name: salvor
    rules:
      - alert: SalvorPartitionsDead
        expr: salvor_partitions{state="dead"} > 0
        for: 10s
        labels: {severity: page}
        annotations: {summary: "{{ $value }} partitions serve nothing. Run: salvor diagnose"}
      - alert: SalvorPartitionsReadOnly
        expr: salvor_partitions{state="read_only"} > 0
        for: 10s
        labels: {severity: page}
        annotations: {summary: "{{ $value }} partitions have one usable copy and refuse writes. Run: salvor status"}
      - alert: SalvorNoMetadataLeader
        expr: absent(salvor_meta_leader == 1)
        for: 5s
        labels: {severity: page}
        annotations: {summary: "No metadata leader. Nodes stop serving after isolation_timeout. Start the members"}
      - alert: SalvorBlocksLost
        expr: salvor_partitions_with_lost_blocks > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} partitions need a block that no reachable copy has. Run: salvor diagnose"}
      - alert: SalvorAlarm
        expr: salvor_alarms_by_severity{severity="critical"} > 0
        labels: {severity: page}
        annotations: {summary: "The cluster has raised an alarm. Run: salvor status"}
      - alert: SalvorDisksStallWrites
        expr: count(rate(salvor_node_log_sync_seconds_total[30s]) / rate(salvor_node_log_syncs_total[30s]) > 1) >= 2
        for: 30s
        labels: {severity: page}
        annotations: {summary: "The log syncs of {{ $value }} nodes take over 1 s on average, so writes stall or fail. Check their storage"}
      - alert: SalvorWarning
        expr: salvor_alarms_by_severity{severity="warning"} > 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "The cluster has {{ $value }} warnings. Run: salvor status"}
      - alert: SalvorNoSpaceForRebuild
        expr: salvor_conditions{kind="rebuild_lacks_space"} > 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "The live nodes lack the space for the missing copies. Run: salvor rebuild estimate"}
      - alert: SalvorPartitionsDegraded
        expr: salvor_partitions{state="degraded"} > 0
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} partitions have had two copies for 30 minutes. Run: salvor status"}
      - alert: SalvorProcessDown
        expr: up{job="salvor"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} does not answer. It is not replaying: a replaying process answers"}
      - alert: SalvorProcessNotReady
        expr: salvor_process_state{state!="ready"} == 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has been {{ $labels.state }} for 5 minutes. Read its log"}
      - alert: SalvorDiskUnusable
        expr: salvor_node_disk_unusable == 1
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "The disk of {{ $labels.instance }} is full or stalled"}
      - alert: SalvorLogSyncsSlow
        expr: rate(salvor_node_log_sync_seconds_total[5m]) / rate(salvor_node_log_syncs_total[5m]) > 0.05
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "A log sync of {{ $labels.instance }} takes {{ $value | humanizeDuration }} on average"}
      - alert: SalvorRequestsRefused
        expr: sum(rate(salvor_node_requests_total{status!="ok"}[5m])) / sum(rate(salvor_node_requests_total[5m])) > 0.05
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Nodes refuse {{ $value | humanizePercentage }} of their requests"}
      - alert: SalvorCertificateExpires
        expr: salvor_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: ticket}
        annotations: {summary: "The certificate of {{ $labels.instance }} expires within 30 days. Run: salvor issue --replace, or salvor authority add if the authority expires too"}
