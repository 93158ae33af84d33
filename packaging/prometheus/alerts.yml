# Alert rules for epochlog. Each cluster is one job whose name starts with "epochlog".
# alerts_test.yml has a scenario for each alert: promtool test rules alerts_test.yml
groups:
  - name: epochlog-retention
    rules:
      # Only the primary exports a standby's series. Dropping the instance label keeps one
      # series, and so a pending alert, across a failover.
      - record: member:epochlog_standby_held_bytes:max
        expr: max by (job, member) (epochlog_standby_held_bytes and on (job, instance) (epochlog_term == on (job) group_left max by (job) (epochlog_term)))
      - record: member:epochlog_standby_held_bytes:deriv10m
        expr: deriv(member:epochlog_standby_held_bytes:max[10m]) and member:epochlog_standby_held_bytes:max
      - record: job:epochlog_node_free_bytes:min
        expr: min by (job) (epochlog_node_free_bytes unless epochlog_node_removed == 1)

      - alert: EpochlogRetentionLeak
        expr: member:epochlog_standby_held_bytes:max > 1024 ^ 3 and member:epochlog_standby_held_bytes:deriv10m > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.member }} holds {{ $value | humanize1024 }}B of log on every node, and the hold grows"
          action: "Restore it, or if it has left for good: epochlog standby remove {{ $labels.member }}"
      - alert: EpochlogHoldNearLimit
        expr: |
          member:epochlog_standby_held_bytes:deriv10m > 0 and (
            member:epochlog_standby_held_bytes:deriv10m * 3600 > on (job) group_left job:epochlog_node_free_bytes:min
            or
            member:epochlog_standby_held_bytes:max + member:epochlog_standby_held_bytes:deriv10m * 3600
              > on (job) group_left max by (job) (epochlog_max_hold_bytes > 0)
          )
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The log held for {{ $labels.member }} fills a disk or passes max_hold_bytes within an hour"
          action: "Restore or remove {{ $labels.member }}. Otherwise its hold is dropped and it needs a resync."
      - alert: EpochlogStandbyNeedsResync
        expr: max by (job, member) (epochlog_member_info{role="needs_resync"})
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.member }} needs a resync, and no log is held for it"
      - alert: EpochlogDiskFilling
        expr: (epochlog_node_free_bytes <= 0 or predict_linear(epochlog_node_free_bytes[30m], 4 * 3600) < 0) and epochlog_node_removed == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no space left for log, or will have none within 4 hours"

  - name: epochlog-postgres
    rules:
      # A deposed primary may still export these series. Its term is old.
      - alert: EpochlogDatabaseDetached
        expr: max by (job) (epochlog_postgres_attached and on (job, instance) (epochlog_term == on (job) group_left max by (job) (epochlog_term))) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No receiver streams from the database, so its commits wait or are not saved; epochlog status says why"
      - alert: EpochlogDatabaseNotSynchronous
        expr: max by (job) (epochlog_postgres_synchronous == 0)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The database's commits do not wait for the log; epochlog status names the setting"
      - alert: EpochlogDatabaseNotPinned
        expr: max by (job) (epochlog_postgres_pinned == 0)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The database is not pinned, so a failover would be refused; epochlog check says why"
      - alert: EpochlogDatabaseAhead
        expr: max by (job) (epochlog_postgres_ahead_bytes > 1024 ^ 3)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The database has {{ $value | humanize1024 }}B of WAL that the log lacks"
      - alert: EpochlogDatabaseLoginFailed
        expr: epochlog_postgres_login_failed == 1 and on (job) epochlog_postgres_attached == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot log in to the database, so a failover of the log to it would stop commits"

  - name: epochlog-availability
    rules:
      # A deposed primary that is cut off may still report itself writable. Its term is old.
      - alert: EpochlogNotWritable
        expr: |
          group by (job) (up{job=~"epochlog.*"}) unless on (job) (
            epochlog_primary_writable == 1 and on (job, instance) (epochlog_term == on (job) group_left max by (job) (epochlog_term))
          )
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No primary accepts appends; epochlog status says why"
      - alert: EpochlogNoWitnessMajority
        expr: group by (job) (up{job=~"epochlog.*"}) unless on (job) (epochlog_witness_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The witnesses have no leader, so failover and changes are impossible"
      - alert: EpochlogWitnessNotVoting
        expr: max by (job) (epochlog_witness_configured_voters and epochlog_witness_leader == 1) - sum by (job) (epochlog_witness_voting) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} of the witnesses cannot vote"
      - alert: EpochlogWitnessNeedsOperator
        expr: max by (job) (epochlog_witness_needs_operator) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Changes and failover wait for a command; epochlog status names it"
      - alert: EpochlogFlushStalled
        expr: epochlog_node_flush_stalled == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A write to the disk of {{ $labels.instance }} does not complete"
      - alert: EpochlogProcessDown
        expr: up{job=~"epochlog.*"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
      - alert: EpochlogPrimaryChanged
        expr: max by (job) (epochlog_term) > max by (job) (epochlog_term offset 10m > 0)
        labels: {severity: info}
        annotations:
          summary: "A primary was appointed in epoch {{ $value }}; epochlog history says why"
      - alert: EpochlogStandbyDisconnected
        expr: max by (job, member) (epochlog_standby_connected) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The primary ships no log to {{ $labels.member }}"
      - alert: EpochlogStandbyLagging
        expr: min by (job, member) (epochlog_standby_lag_seconds) > 300 and on (job, member) epochlog_member_info{role="async"}
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.member }} lags by more than 5 minutes"
      - alert: EpochlogSlowCommits
        expr: histogram_quantile(0.99, sum by (job, le) (rate(epochlog_commit_duration_seconds_bucket[5m]))) > 0.2
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 commit latency is above 200 ms"
      - alert: EpochlogSlowMember
        expr: epochlog_primary_bottleneck_outlier == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.resource }} of {{ $labels.member }} sets the commit latency; `epochlog status` has the command that helps"
      - alert: EpochlogLogDamaged
        expr: epochlog_node_damaged == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has damaged log that no peer has repaired"
      - alert: EpochlogHistoryUnavailable
        expr: epochlog_history_unavailable_bytes > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "No reachable holder has some log that a history window covers; `epochlog status` has the offsets"
      - alert: EpochlogHistoryLost
        expr: epochlog_history_lost_bytes > 0 or time() - (epochlog_history_loss_timestamp_seconds > 0) < 86400
        labels: {severity: critical}
        annotations:
          summary: "Log that a history window covered has lost its last copy; take a base backup"
      - alert: EpochlogCertificateExpiring
        expr: epochlog_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days"
      - alert: EpochlogArchiveFailing
        expr: epochlog_archive_failure{fault!~"damaged|log_missing"} == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot use the archive: {{ $labels.fault }}"
      - alert: EpochlogArchiveDamaged
        expr: epochlog_archive_failure{fault=~"damaged|log_missing"} == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} found a damaged or missing object in the archive; run epochlog verify"
      - alert: EpochlogArchiveSlow
        expr: epochlog_archive_lag_seconds > epochlog_archive_lag_limit_seconds
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The archive is behind, and the nodes hold its log"
      - alert: EpochlogArchiveSecondUploader
        expr: epochlog_archive_second_uploader == 1
        labels: {severity: info}
        annotations:
          summary: "Two nodes have uploaded the same segments"
      - alert: EpochlogArchiveGap
        expr: time() - (epochlog_archive_gap_timestamp_seconds > 0) < 86400
        labels: {severity: critical}
        annotations:
          summary: "The archive has a new gap; take a base backup"
      - alert: EpochlogBackupProblem
        expr: group by (job, problem, severity) (epochlog_backup_problem == 1)
        for: 5m
        annotations:
          summary: "The backups of the database in the log default have the problem {{ $labels.problem }}; run epochlog check"
      - alert: EpochlogArchiveFork
        expr: time() - (epochlog_archive_fork_timestamp_seconds > 0) < 86400
        labels: {severity: warning}
        annotations:
          summary: "An override gave up archived log; take a base backup"

  # The rules above concern the processes and the log "default". These concern all other logs.
  - name: epochlog-logs
    rules:
      # Dropping the instance label keeps a pending alert across a failover.
      - alert: EpochlogLogCritical
        expr: group by (job, log, problem, member) (epochlog_log_problem{severity="critical"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The log {{ $labels.log }} has the problem {{ $labels.problem }}; run epochlog check --log {{ $labels.log }}"
      # A node that is down is one alert, EpochlogStandbyDisconnected, and not one for each of its logs.
      - alert: EpochlogLogWarning
        expr: |
          group by (job, log, problem, member) (
            epochlog_log_problem{severity="warning"} unless (
              epochlog_log_problem{problem="standby_disconnected"} and on (job, member) max by (job, member) (epochlog_standby_connected) == 0
            )
          )
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The log {{ $labels.log }} has the problem {{ $labels.problem }}; run epochlog check --log {{ $labels.log }}"
      - alert: EpochlogLogProblemsOmitted
        expr: sum by (job, problem, severity) (epochlog_log_problems_omitted) > 0
        for: 5m
        annotations:
          summary: "{{ $value }} further cases of {{ $labels.problem }} have no alert of their own; epochlog check --json names the logs"
      - alert: EpochlogLogPrimaryChanged
        expr: count by (job) (max by (job, log) (epochlog_log_term) > max by (job, log) (epochlog_log_term offset 10m))
        labels: {severity: info}
        annotations:
          summary: "At least {{ $value }} logs have a new primary; epochlog history --log NAME says why"
      - record: member:epochlog_logs_held_bytes:sum
        expr: sum by (job, member) (epochlog_logs_held_bytes)
      - alert: EpochlogLogsRetentionLeak
        expr: member:epochlog_logs_held_bytes:sum > 1024 ^ 3 and deriv(member:epochlog_logs_held_bytes:sum[10m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The logs other than default hold {{ $value | humanize1024 }}B for {{ $labels.member }}, and the hold grows"
          action: "Restore it, or if it has left for good: epochlog standby remove {{ $labels.member }}"

  - name: epochlog-consumers
    rules:
      - record: consumer:epochlog_consumer_lag_records:min
        expr: min by (job, log, consumer) (epochlog_consumer_lag_records)
      - record: consumer:epochlog_consumer_next_offset:max
        expr: max by (job, log, consumer) (epochlog_consumer_next_offset)
      - alert: EpochlogConsumerStalled
        expr: consumer:epochlog_consumer_lag_records:min > 0 and changes(consumer:epochlog_consumer_next_offset:max[5m]) == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The consumer {{ $labels.consumer }} of the log {{ $labels.log }} is {{ $value }} records behind, and commits nothing"
          action: "Start it, or if it has left for good: epochlog consumer delete {{ $labels.consumer }} --log {{ $labels.log }}"
      - alert: EpochlogConsumerHold
        expr: min by (job, log, consumer) (epochlog_consumer_held_bytes) > 1024 ^ 3
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The consumer {{ $labels.consumer }} of the log {{ $labels.log }} holds {{ $value | humanize1024 }}B on every node"
      - alert: EpochlogConsumerNeedsReset
        expr: max by (job, log) (epochlog_consumers_hold_dropped + epochlog_consumers_diverged) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} consumers have lost their hold or diverged; epochlog consumer list --log {{ $labels.log }} names them"
