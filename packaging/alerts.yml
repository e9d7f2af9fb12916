# Prometheus alert rules for Interlock. They expect the scrape job of docs/monitoring.md.
groups:
  - name: interlock
    rules:
      - alert: InterlockNodeDown
        expr: up{job="interlock"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Its site stops if a second node fails."

      - alert: InterlockNodeNotServing
        expr: interlock_serving == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Site {{ $labels.site }} node {{ $labels.node }} runs, but does not serve. See its /health."

      - alert: InterlockSiteHasNoLeader
        expr: max by (site) (interlock_leader) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Site {{ $labels.site }} has no leader."

      - alert: InterlockSiteIsUnprotected
        expr: max by (site) (interlock_survival_required) > max by (site) (interlock_protected)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Site {{ $labels.site }} would not survive the loss of a region. The web page says why."

      - alert: InterlockOldInDoubtTransaction
        expr: max by (site) (interlock_oldest_in_doubt_seconds) > 30
        labels: {severity: critical}
        annotations:
          summary: "A transaction at site {{ $labels.site }} has been in doubt for {{ $value | humanizeDuration }}, and blocks its rows."

      - alert: InterlockOldRetry
        expr: max by (site) (interlock_oldest_retry_seconds) > 30
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A client of site {{ $labels.site }} has retried one transaction for {{ $value | humanizeDuration }}."

      - alert: InterlockMirrorLags
        expr: max by (site) (interlock_mirror_lag_seconds) > 5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A mirror at site {{ $labels.site }} is {{ $value | humanizeDuration }} behind, so statements go to its source."

      - alert: InterlockMirrorIsNotReady
        expr: max by (site) (interlock_unready_mirrors) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Site {{ $labels.site }} has not finished {{ $value }} mirrors."

      - alert: InterlockArchiveLags
        expr: max by (reader_id) (interlock_archive_lag_seconds) > 30
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Archive {{ $labels.reader_id }} is {{ $value | humanizeDuration }} behind. A restore would lose that much."

      - alert: InterlockChangeFeedLags
        expr: max by (reader_id) (interlock_change_feed_lag_seconds) > 60
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Change feed {{ $labels.reader_id }} is {{ $value | humanizeDuration }} behind. Resume it, or drop it."

      - alert: InterlockBackupIsOld
        expr: min(interlock_backup_age_seconds) > 26 * 3600
        labels: {severity: warning}
        annotations:
          summary: "The last complete backup is {{ $value | humanizeDuration }} old."

      - alert: InterlockHasNoBackup
        expr: absent(interlock_backup_age_seconds)
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "No backup has completed since the cluster was created, restored or upgraded."

      - alert: InterlockCertificateExpires
        expr: interlock_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of site {{ $labels.site }} node {{ $labels.node }}, or its authority's, expires in {{ $value | humanizeDuration }}."
