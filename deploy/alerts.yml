# Example Prometheus alert rules. They expect the scrape job "froe" to cover all processes.
groups:
  - name: froe
    rules:
      - alert: FroeProcessDown
        expr: up{job="froe"} == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer"}
      - alert: FroeNoActiveCoordinator
        expr: absent(froe_coordinator_active == 1)
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "No coordinator is active: failed servers are not recovered"}
      - alert: FroeRangesUnavailable
        expr: max(froe_coordinator_ranges_unavailable) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} ranges do not serve; see `froe admin recoveries`"}
      - alert: FroeWorkIsolated
        expr: max(froe_coordinator_ranges_isolated) > 0
        labels: {severity: critical}
        annotations: {summary: "Work that was running when successive servers died is isolated; see `froe admin check`"}
      - alert: FroeRecoveryBlocked
        expr: max(froe_coordinator_recoveries_blocked) > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "A log cannot be sealed or read; see `froe admin recoveries`"}
      - alert: FroeServerOverloaded
        expr: avg_over_time(froe_server_overloaded[5m]) > 0.2
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} refuses writes"}
      - alert: FroeSlowLogSyncs
        expr: rate(froe_log_sync_seconds_sum[5m]) / rate(froe_log_sync_seconds_count[5m]) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Log syncs on {{ $labels.instance }} average over 100 ms"}
      - alert: FroeReplicaDeficit
        expr: max(froe_coordinator_replica_deficit_age_seconds) > 300
        labels: {severity: warning}
        annotations: {summary: "A file has lacked a replica for {{ $value }} s; see `froe admin check`"}
      - alert: FroeLastReplica
        expr: max(froe_coordinator_replica_deficit_largest) >= 2
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "A file has one replica or none: stop no DataNode; see `froe admin check`"}
      - alert: FroeReplicaScanStale
        expr: max(froe_coordinator_replica_scan_age_seconds) > 900
        labels: {severity: warning}
        annotations: {summary: "The coordinator cannot count replicas"}
