# Prometheus alert rules for nodes scraped as job "keysweep". The durations suit the default 22 h interval.
groups:
  - name: keysweep
    rules:
      - alert: KeysweepDown
        expr: up{job="keysweep"} == 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer, so its records are not repaired."

      - alert: KeysweepNotKeepingUp
        expr: keysweep_keeping_up == 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not keeping up. `keysweep stats` names the limit."

      - alert: KeysweepCoverageLow
        expr: (keysweep_estimated_coverage_ratio >= 0) < 0.99 and keysweep_keys > 0
        for: 2h
        labels: {severity: critical}
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of the keys of {{ $labels.instance }} are findable."

      - alert: KeysweepRefusingKeys
        expr: increase(keysweep_refused_keys_total[5m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} answers provides with 429."

      - alert: KeysweepNearCapacity
        expr: keysweep_keys / (keysweep_capacity_keys >= 0) > 0.8
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of the keys that --max-bandwidth sustains."

      - alert: KeysweepDiskErrors
        expr: increase(keysweep_disk_errors_total[15m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} returns errors."
