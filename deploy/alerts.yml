# Prometheus alert rules. All gateways of a cell report the same shard series, hence each `max`.
groups:
  - name: plas
    rules:
      - alert: PlasGatewayDown
        expr: up{job="plas"} == 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: Gateway {{ $labels.instance }} does not answer.

      # A failover ends within 30 s, so only a longer outage pages.
      - alert: PlasShardUnavailable
        expr: max by (cell, shard) (plas_shard_up) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Shard {{ $labels.shard }} of cell {{ $labels.cell }} cannot serve; see `plas status`.

      - alert: PlasModelUnavailable
        expr: max by (model) (plas_model_engines) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No engine serves the model {{ $labels.model }}; see `plas status`.

      - alert: PlasShardTakenOver
        expr: max by (cell) (changes(plas_shard_epoch[10m])) > 0
        labels: {severity: info}
        annotations:
          summary: A scheduler of cell {{ $labels.cell }} failed or was restarted.

      - alert: PlasAttemptsLost
        # A takeover resets the counter, which `increase` allows for.
        expr: sum by (cell) (max by (cell, shard) (increase(plas_attempts_lost_total[10m]))) > 0
        labels: {severity: warning}
        annotations:
          summary: An engine of cell {{ $labels.cell }} failed while it ran calls.

      - alert: PlasEnginesMissing
        expr: max by (cell) (plas_missing_engines) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Cell {{ $labels.cell }} lacks {{ $value }} of its engines; see `plas status`.

      - alert: PlasOverloaded
        expr: max by (cell, reason) (rate(plas_rejections_total{reason!~"tenant_.*_limit|batch_capacity"}[1m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Cell {{ $labels.cell }} rejects programs or their calls ({{ $labels.reason }}); add engines.

      - alert: PlasSlowCommits
        expr: >
          sum by (cell) (rate(plas_commit_latency_seconds_sum[1m]))
          / sum by (cell) (rate(plas_commit_latency_seconds_count[1m])) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The store of cell {{ $labels.cell }} is slow, which delays every call.

      - alert: PlasStoreStandbyMissing
        # Only a store that has ever had a standby is expected to have two.
        expr: >
          max by (cell) (plas_store_standbys) < 2
          and max by (cell) (max_over_time(plas_store_standbys[1d])) > 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: The store of cell {{ $labels.cell }} would not survive another failure.

      - alert: PlasStoreDiskLow
        expr: min by (cell) (plas_store_disk_free_bytes / plas_store_disk_total_bytes) < 0.15
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The store's disk of cell {{ $labels.cell }} is almost full; set `retention_s`.
