# Alert rules for a scrape job named "quorate" that covers every node, router and coordinator.
groups:
  - name: quorate
    rules:
      - alert: QuorateGroupNotWritable
        expr: max by (group) (quorate_node_primary or quorate_group_writable) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: Group {{ $labels.group }} has no primary and refuses writes.
          command: quorate status {{ $labels.group }} --problems
      - alert: QuorateGroupToleratesNoFailure
        expr: max by (group) (quorate_group_failures_tolerated) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: One more node failure stops writes in group {{ $labels.group }}.
          command: quorate status {{ $labels.group }} --problems
      - alert: QuorateProcessDown
        expr: up{job="quorate"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The process at {{ $labels.instance }} does not answer.
      - alert: QuorateNodeNotServing
        expr: quorate_node_serving == 0 or quorate_node_verified == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.node }} has not rejoined its group.
          command: quorate status {{ $labels.group }} --problems
      - alert: QuorateReplicaLagging
        expr: quorate_apply_lag_seconds > 5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.node }} applies writes {{ $value | humanizeDuration }} late.
      - alert: QuorateNodeSlow
        expr: quorate_node_slow > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.node }} is far slower than its peers in {{ $labels.resource }}.
          command: quorate status {{ $labels.group }} --problems
      - alert: QuorateNodeOverloaded
        expr: sum by (instance) (rate(quorate_sql_overload_refusals_total[2m])) > 0
        labels: {severity: warning}
        annotations:
          summary: The node at {{ $labels.instance }} refuses {{ $value | humanize }} statements a second.
          command: quorate status --problems
      - alert: QuorateFrequentPromotions
        expr: max by (group) (delta(quorate_epoch[15m])) > 5
        labels: {severity: warning}
        annotations:
          summary: Group {{ $labels.group }} keeps changing its primary.
          command: quorate events {{ $labels.group }}
      - alert: QuorateDataInconsistent
        expr: max by (group) (quorate_check_open_findings) > 0
        labels: {severity: critical}
        annotations:
          summary: Group {{ $labels.group }} has inconsistent data that it cannot repair by itself.
          command: quorate status {{ $labels.group }} --problems
      - alert: QuorateNodeQuarantined
        expr: quorate_node_quarantined > 0
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.node }} has damaged tables and serves nothing until they are repaired.
          command: quorate events {{ $labels.group }}
      - alert: QuorateNodeAlert
        expr: quorate_node_alerts > 0
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.node }} reports a condition that needs an operator.
          command: quorate status {{ $labels.group }} --problems
      - alert: QuorateDiskSpaceLow
        expr: quorate_disk_free_bytes / quorate_disk_size_bytes < 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.node }} has {{ $value | humanizePercentage }} free disk space.
      - alert: QuorateArchiveFailing
        expr: quorate_archive_errors > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The primary {{ $labels.instance }} cannot archive the log or renew the base backup.
          command: quorate archive status
      - alert: QuorateCertificateExpiring
        expr: quorate_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: The certificate of {{ $labels.instance }} expires within 30 days.
          command: quorate certificate rotate
      - alert: QuorateRolloutNeedsOperator
        expr: max by (id) (quorate_rollout_halted) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Rollout {{ $labels.id }} has a blocked group, or has stopped after a rollback.
          command: quorate migration show {{ $labels.id }}
      - alert: QuorateMigrationStalled
        # The progress excludes row numbering and the check of foreign keys. The other reasons are an operator's choice.
        expr: >-
          max by (group, id) (changes(quorate_migration_progress_ratio[5m])) == 0
          and on (group, id)
          quorate_migration_status{reason!~"queue|pause|postponement|row_numbering|foreign_keys"}
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Migration {{ $labels.id }} in group {{ $labels.group }} makes no progress.
          command: quorate migration show {{ $labels.id }} --groups {{ $labels.group }}
      - alert: QuorateImportStalled
        expr: >-
          max by (group, id) (changes(quorate_import_progress_ratio[5m]) + changes(quorate_import_copied_rows[5m])
          + changes(quorate_import_verified_rows[5m])) == 0
          and on (group, id)
          (quorate_import_status{state!="following"} or quorate_import_status{reason!="none"})
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Import {{ $labels.id }} in group {{ $labels.group }} makes no progress.
          command: quorate import show {{ $labels.id }}
      - alert: QuorateImportLagging
        expr: max by (group, id) (quorate_import_lag_seconds) > 300
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Import {{ $labels.id }} is {{ $value | humanizeDuration }} behind its source.
          command: quorate import show {{ $labels.id }}
