# Alert rules for one packlog fleet. Add the file to rule_files. docs/operations.md describes the metrics.
groups:
  - name: packlog
    rules:
      - alert: PacklogIsDown
        expr: absent(packlog_build_info)
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: No instance answers a scrape. The first lines of an instance's log say why it did not start.
      - alert: PacklogRequestsFail
        expr: |
          sum(rate(packlog_requests_total{status=~"5..", operation!="other"}[5m]))
            / sum(rate(packlog_requests_total{operation!="other"}[5m])) > 0.02
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: More than 2% of the requests get a 5xx status. The log lines of level error have the cause.
      - alert: PacklogStoreRequestsFail
        expr: |
          sum by (instance) (rate(packlog_store_requests_total{result="error"}[5m]))
            / sum by (instance) (rate(packlog_store_requests_total[5m])) > 0.05
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: More than 5% of the store requests of {{ $labels.instance }} fail. Run 'packlog doctor' on its host.
      - alert: PacklogCommitsAreSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(packlog_push_phase_duration_seconds_bucket{phase="commit"}[5m]))) > 2.5
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The p99 of uploading and committing a push exceeds 2.5 s. Compare it with the store's latency.
      - alert: PacklogIsOverloaded
        expr: min_over_time(packlog_admission_waiting[5m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Requests keep waiting in queue {{ $labels.queue }} of {{ $labels.instance }}. Add instances or memory.
      - alert: PacklogMaintenanceFails
        expr: sum(increase(packlog_maintenance_failures_total[1h])) > 0
        for: 2h
        labels: { severity: warning }
        annotations:
          summary: Compaction or collection fails repeatedly. The log has the repository and the cause.
      - alert: PacklogWebhooksFail
        expr: |
          sum(rate(packlog_webhook_attempts_total{result="failed"}[15m]))
            / sum(rate(packlog_webhook_attempts_total[15m])) > 0.1
        for: 20m
        labels: { severity: warning }
        annotations:
          summary: More than 10% of the webhook requests fail. Their events are sent again when the receiver is back.
      - alert: PacklogTokenKeysAreStale
        expr: increase(packlog_jwks_refresh_failures_total[5m]) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: Instance {{ $labels.instance }} cannot fetch --jwks-url, so it accepts removed keys and refuses new ones.
      - alert: PacklogClockIsWrong
        expr: abs(packlog_clock_skew_seconds) > 30
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The clock of {{ $labels.instance }} differs from the store's by {{ $value }} s. Check its time synchronization.
