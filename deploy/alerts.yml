# Prometheus alert rules. docs/runbook.md says what to do about them.
groups:
  - name: tributary
    rules:
      - alert: TributaryNodeDown
        expr: up{job="tributary", role!="cache"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Restart no other node until it is back or replaced."

      # The other critical alerts need a node that can report on the cluster.
      - alert: TributaryClusterDown
        expr: count by (job) (up{job="tributary"}) unless count by (job) (tributary_cut_off)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No node reports on the cluster. Each is down, is waiting to join the others, or refuses Prometheus."

      - alert: TributaryShardWithoutMajority
        expr: max by (job) (tributary_shards_without_majority) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards refuse writes, since their replicas are down or wait for one that is. Start the nodes that `tributary status` names, or run `tributary resume`."

      - alert: TributarySequencerStopped
        expr: min by (job) (tributary_cut_off) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No node hears the sequencer, so all writes and reads are refused. Start the missing nodes, or run `tributary resume`."

      - alert: TributaryStale
        expr: tributary_lag_seconds > 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is {{ $value | humanizeDuration }} behind: it is cut off or overloaded, or the sequencer has no majority."

      - alert: TributaryRefusing
        expr: sum by (job) (rate(tributary_sql_errors_total{kind="refusal"}[5m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanize }} statements a second end with 40001 or 40003."

      - alert: TributarySlotGrowing
        expr: max by (job) (tributary_follow_slot_bytes) > 2^30 and deriv(max by (job) (tributary_follow_slot_bytes)[10m:]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "PostgreSQL keeps {{ $value | humanize1024 }}B of its log for Tributary's slot, and more each minute."

      - alert: TributaryBehindPostgres
        expr: tributary_follow_lag_seconds > 5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is {{ $value | humanizeDuration }} behind PostgreSQL, which gets all its reads and keeps its log meanwhile."

      - alert: TributaryAwaitsFailover
        expr: tributary_follow_awaits_operator == 1
        labels: {severity: critical}
        annotations:
          summary: "PostgreSQL cannot be followed, and another of its hosts has been promoted. Tributary moves there only when told."

      - alert: TributaryTableUnwritable
        expr: tributary_follow_unwritable_tables > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "PostgreSQL refuses updates to a published table that has lost its key, and Tributary cannot unpublish it."

      - alert: TributaryTableNotFollowed
        expr: tributary_follow_table{state="upstream"} == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The caches of {{ $labels.table }} are out of use. SHOW tributary.tables says why."

      - alert: TributaryWritesSetAside
        expr: tributary_set_aside_files > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} had writes that its shard may have gone on without. They are in raft/set-aside."

      - alert: TributaryDiskFilling
        expr: tributary_disk_free_bytes / tributary_disk_size_bytes < 0.2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk left. A node with a full disk stops."

      - alert: TributaryDiskSlow
        expr: histogram_quantile(0.99, rate(tributary_raft_sync_seconds_bucket[5m])) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} takes {{ $value | humanizeDuration }} to sync its log."

      - alert: TributaryCertificateExpiring
        expr: tributary_certificate_expiry_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} ends in {{ $value | humanizeDuration }}. Its peers will then refuse it."

      - alert: TributaryPasswordGuessing
        expr: sum by (job) (rate(tributary_failed_logins_total[5m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanize }} logins a second fail."
