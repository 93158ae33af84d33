# An entry without exp_alerts asserts that the alert does not fire.
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: a database is unprotected, then far ahead, then detached; a deposed primary still reports it attached
    interval: 1m
    input_series:
      - {series: 'epochlog_term{job="epochlog",instance="main-1"}', values: 3x20}
      - {series: 'epochlog_term{job="epochlog",instance="main-3"}', values: 2x20}
      - {series: 'epochlog_postgres_attached{job="epochlog",instance="main-1"}', values: 1x14 0x5}
      - {series: 'epochlog_postgres_attached{job="epochlog",instance="main-3"}', values: _x15 1x5}
      - {series: 'epochlog_postgres_synchronous{job="epochlog",instance="main-1"}', values: 0x3 1x10 NaN NaN NaN NaN}
      - {series: 'epochlog_postgres_pinned{job="epochlog",instance="main-1"}', values: 0x7 1x6 NaN NaN NaN NaN}
      - {series: 'epochlog_postgres_ahead_bytes{job="epochlog",instance="main-1"}', values: 0x3 2147483648x10 NaN NaN NaN NaN}
      - {series: 'epochlog_postgres_login_failed{job="epochlog",instance="main-2"}', values: 1x20}
    alert_rule_test:
      - eval_time: 2m
        alertname: EpochlogDatabaseNotSynchronous
        exp_alerts:
          - exp_labels: {job: epochlog, severity: critical}
            exp_annotations:
              summary: "The database's commits do not wait for the log; epochlog status names the setting"
      - eval_time: 10m
        alertname: EpochlogDatabaseAhead
        exp_alerts:
          - exp_labels: {job: epochlog, severity: warning}
            exp_annotations:
              summary: "The database has 2GiB of WAL that the log lacks"
      - eval_time: 10m
        alertname: EpochlogDatabaseLoginFailed
        exp_alerts:
          - exp_labels: {job: epochlog, instance: main-2, severity: warning}
            exp_annotations:
              summary: "main-2 cannot log in to the database, so a failover of the log to it would stop commits"
      - eval_time: 6m
        alertname: EpochlogDatabaseNotPinned
        exp_alerts:
          - exp_labels: {job: epochlog, severity: warning}
            exp_annotations:
              summary: "The database is not pinned, so a failover would be refused; epochlog check says why"
      - {eval_time: 10m, alertname: EpochlogDatabaseNotPinned}
      - {eval_time: 10m, alertname: EpochlogDatabaseDetached}
      - {eval_time: 17m, alertname: EpochlogDatabaseNotSynchronous}
      - {eval_time: 17m, alertname: EpochlogDatabaseAhead}
      - eval_time: 17m
        alertname: EpochlogDatabaseDetached
        exp_alerts:
          - exp_labels: {job: epochlog, severity: critical}
            exp_annotations:
              summary: "No receiver streams from the database, so its commits wait or are not saved; epochlog status says why"

  - name: a departed standby alerts until it is removed; a healthy or joining one never does
    interval: 1m
    input_series:
      - {series: 'epochlog_term{job="epochlog",instance="main-1"}', values: 2x40}
      - {series: 'epochlog_standby_held_bytes{job="epochlog",instance="main-1",member="east-1"}', values: 0+2147483648x30 stale}
      - {series: 'epochlog_standby_held_bytes{job="epochlog",instance="main-1",member="east-2"}', values: 1000000+1000x40}
      - {series: 'epochlog_standby_held_bytes{job="epochlog",instance="main-1",member="east-3"}', values: 107374182400-2147483648x40}
    alert_rule_test:
      - {eval_time: 10m, alertname: EpochlogRetentionLeak}
      - eval_time: 20m
        alertname: EpochlogRetentionLeak
        exp_alerts:
          - exp_labels: {job: epochlog, member: east-1, severity: warning}
            exp_annotations:
              summary: "east-1 holds 40GiB of log on every node, and the hold grows"
              action: "Restore it, or if it has left for good: epochlog standby remove east-1"
      - {eval_time: 31m, alertname: EpochlogRetentionLeak}
      - {eval_time: 31m, alertname: EpochlogHoldNearLimit}

  - name: a failover does not restart the leak's timer, and the deposed primary's view is ignored
    interval: 1m
    input_series:
      - {series: 'epochlog_term{job="epochlog",instance="main-1"}', values: 2x40}
      - {series: 'epochlog_term{job="epochlog",instance="main-2"}', values: 2x9 3x30}
      - {series: 'epochlog_standby_held_bytes{job="epochlog",instance="main-1",member="east-1"}', values: 0+2147483648x40}
      - {series: 'epochlog_standby_held_bytes{job="epochlog",instance="main-2",member="east-1"}', values: _x10 21474836480+2147483648x15 stale}
    alert_rule_test:
      - eval_time: 17m
        alertname: EpochlogRetentionLeak
        exp_alerts:
          - exp_labels: {job: epochlog, member: east-1, severity: warning}
            exp_annotations:
              summary: "east-1 holds 34GiB of log on every node, and the hold grows"
              action: "Restore it, or if it has left for good: epochlog standby remove east-1"
      - {eval_time: 26m, alertname: EpochlogRetentionLeak}
      - {eval_time: 5m, alertname: EpochlogPrimaryChanged}
      - eval_time: 11m
        alertname: EpochlogPrimaryChanged
        exp_alerts:
          - exp_labels: {job: epochlog, severity: info}
            exp_annotations:
              summary: "A primary was appointed in epoch 3; epochlog history says why"
      - {eval_time: 25m, alertname: EpochlogPrimaryChanged}

  - name: a hold approaches the fullest member's disk; a removed node's disk does not count
    interval: 1m
    input_series:
      - {series: 'epochlog_term{job="epochlog",instance="main-1"}', values: 2x60}
      - {series: 'epochlog_standby_held_bytes{job="epochlog",instance="main-1",member="east-1"}', values: 0+2147483648x60}
      - {series: 'epochlog_max_hold_bytes{job="epochlog",instance="main-1"}', values: 0x60}
      - {series: 'epochlog_node_free_bytes{job="epochlog",instance="main-2"}', values: 214748364800-2147483648x60}
      - {series: 'epochlog_node_removed{job="epochlog",instance="main-2"}', values: 0x60}
      - {series: 'epochlog_node_free_bytes{job="epochlog",instance="west-1"}', values: 0x60}
      - {series: 'epochlog_node_removed{job="epochlog",instance="west-1"}', values: 1x60}
    alert_rule_test:
      - {eval_time: 35m, alertname: EpochlogHoldNearLimit}
      - eval_time: 50m
        alertname: EpochlogHoldNearLimit
        exp_alerts:
          - exp_labels: {job: epochlog, member: east-1, severity: critical}
            exp_annotations:
              summary: "The log held for east-1 fills a disk or passes max_hold_bytes within an hour"
              action: "Restore or remove east-1. Otherwise its hold is dropped and it needs a resync."
      - {eval_time: 5m, alertname: EpochlogDiskFilling}
      - eval_time: 20m
        alertname: EpochlogDiskFilling
        exp_alerts:
          - exp_labels: {job: epochlog, instance: main-2, severity: warning}
            exp_annotations:
              summary: "main-2 has no space left for log, or will have none within 4 hours"

  - name: a hold approaches max_hold_bytes
    interval: 1m
    input_series:
      - {series: 'epochlog_term{job="epochlog",instance="main-1"}', values: 2x60}
      - {series: 'epochlog_standby_held_bytes{job="epochlog",instance="main-1",member="east-1"}', values: 0+2147483648x60}
      - {series: 'epochlog_max_hold_bytes{job="epochlog",instance="main-1"}', values: 214748364800x60}
    alert_rule_test:
      - {eval_time: 35m, alertname: EpochlogHoldNearLimit}
      - eval_time: 50m
        alertname: EpochlogHoldNearLimit
        exp_alerts:
          - exp_labels: {job: epochlog, member: east-1, severity: critical}
            exp_annotations:
              summary: "The log held for east-1 fills a disk or passes max_hold_bytes within an hour"
              action: "Restore or remove east-1. Otherwise its hold is dropped and it needs a resync."

  - name: a deposed primary that claims to be writable does not hide an outage
    interval: 1m
    input_series:
      - {series: 'up{job="epochlog",instance="main-1"}', values: 1x20}
      - {series: 'epochlog_term{job="epochlog",instance="main-1"}', values: 2x20}
      - {series: 'epochlog_primary_writable{job="epochlog",instance="main-1"}', values: 1x20}
      - {series: 'epochlog_term{job="epochlog",instance="main-2"}', values: 2x9 3x10}
      - {series: 'epochlog_primary_writable{job="epochlog",instance="main-2"}', values: _x10 0x4 1x5}
    alert_rule_test:
      - {eval_time: 8m, alertname: EpochlogNotWritable}
      - eval_time: 12m
        alertname: EpochlogNotWritable
        exp_alerts:
          - exp_labels: {job: epochlog, severity: critical}
            exp_annotations:
              summary: "No primary accepts appends; epochlog status says why"
      - {eval_time: 16m, alertname: EpochlogNotWritable}

  - name: one witness stops, and later the majority
    interval: 1m
    input_series:
      - {series: 'up{job="epochlog",instance="witness-1"}', values: 1x30}
      - {series: 'up{job="epochlog",instance="witness-3"}', values: 1x4 0x25}
      - {series: 'epochlog_witness_leader{job="epochlog",instance="witness-1"}', values: 1x19 0x10}
      - {series: 'epochlog_witness_configured_voters{job="epochlog",instance="witness-1"}', values: 3x30}
      - {series: 'epochlog_witness_voting{job="epochlog",instance="witness-1"}', values: 1x19 0x10}
      - {series: 'epochlog_witness_voting{job="epochlog",instance="witness-2"}', values: 1x19 stale}
      - {series: 'epochlog_witness_voting{job="epochlog",instance="witness-3"}', values: 1x4 stale}
    alert_rule_test:
      - {eval_time: 8m, alertname: EpochlogProcessDown}
      - eval_time: 11m
        alertname: EpochlogProcessDown
        exp_alerts:
          - exp_labels: {job: epochlog, instance: witness-3, severity: warning}
            exp_annotations:
              summary: "witness-3 does not answer"
      - {eval_time: 11m, alertname: EpochlogWitnessNotVoting}
      - eval_time: 16m
        alertname: EpochlogWitnessNotVoting
        exp_alerts:
          - exp_labels: {job: epochlog, severity: warning}
            exp_annotations:
              summary: "1 of the witnesses cannot vote"
      - {eval_time: 16m, alertname: EpochlogNoWitnessMajority}
      - eval_time: 22m
        alertname: EpochlogNoWitnessMajority
        exp_alerts:
          - exp_labels: {job: epochlog, severity: critical}
            exp_annotations:
              summary: "The witnesses have no leader, so failover and changes are impossible"

  - name: standbys that are disconnected, lag or need a resync
    interval: 1m
    input_series:
      - {series: 'epochlog_member_info{job="epochlog",instance="main-1",member="east-1",role="async"}', values: 1x20}
      - {series: 'epochlog_member_info{job="epochlog",instance="main-1",member="east-2",role="joining"}', values: 1x20}
      - {series: 'epochlog_member_info{job="epochlog",instance="main-1",member="east-3",role="needs_resync"}', values: 1x20}
      - {series: 'epochlog_standby_connected{job="epochlog",instance="main-1",member="east-1"}', values: 0x20}
      - {series: 'epochlog_standby_connected{job="epochlog",instance="main-1",member="east-2"}', values: 1x20}
      - {series: 'epochlog_standby_lag_seconds{job="epochlog",instance="main-1",member="east-1"}', values: 0+60x20}
      - {series: 'epochlog_standby_lag_seconds{job="epochlog",instance="main-1",member="east-2"}', values: 9000x20}
    alert_rule_test:
      - {eval_time: 8m, alertname: EpochlogStandbyLagging}
      - eval_time: 12m
        alertname: EpochlogStandbyLagging
        exp_alerts:
          - exp_labels: {job: epochlog, member: east-1, severity: warning}
            exp_annotations:
              summary: "east-1 lags by more than 5 minutes"
      - eval_time: 6m
        alertname: EpochlogStandbyDisconnected
        exp_alerts:
          - exp_labels: {job: epochlog, member: east-1, severity: warning}
            exp_annotations:
              summary: "The primary ships no log to east-1"
      - eval_time: 6m
        alertname: EpochlogStandbyNeedsResync
        exp_alerts:
          - exp_labels: {job: epochlog, member: east-3, severity: warning}
            exp_annotations:
              summary: "east-3 needs a resync, and no log is held for it"

  - name: slow commits, lasting damage and an expiring certificate
    interval: 1m
    input_series:
      - {series: 'epochlog_commit_duration_seconds_bucket{job="epochlog",instance="main-1",le="0.01"}', values: 0+1000x15 15000x20}
      - {series: 'epochlog_commit_duration_seconds_bucket{job="epochlog",instance="main-1",le="1"}', values: 0+1000x36}
      - {series: 'epochlog_commit_duration_seconds_bucket{job="epochlog",instance="main-1",le="+Inf"}', values: 0+1000x36}
      - {series: 'epochlog_node_damaged{job="epochlog",instance="main-1"}', values: 0 1 0x10}
      - {series: 'epochlog_node_damaged{job="epochlog",instance="main-2"}', values: 1x10}
      - {series: 'epochlog_certificate_expiry_timestamp_seconds{job="epochlog",instance="main-1"}', values: 86400x5}
      - {series: 'epochlog_certificate_expiry_timestamp_seconds{job="epochlog",instance="main-2"}', values: 8640000x5}
    alert_rule_test:
      - {eval_time: 14m, alertname: EpochlogSlowCommits}
      - eval_time: 30m
        alertname: EpochlogSlowCommits
        exp_alerts:
          - exp_labels: {job: epochlog, severity: warning}
            exp_annotations:
              summary: "The p99 commit latency is above 200 ms"
      - eval_time: 6m
        alertname: EpochlogLogDamaged
        exp_alerts:
          - exp_labels: {job: epochlog, instance: main-2, severity: critical}
            exp_annotations:
              summary: "main-2 has damaged log that no peer has repaired"
      - eval_time: 1m
        alertname: EpochlogCertificateExpiring
        exp_alerts:
          - exp_labels: {job: epochlog, instance: main-1, severity: warning}
            exp_annotations:
              summary: "The certificate of main-1 expires within 30 days"
  - name: the archive fails in every way
    interval: 1m
    input_series:
      - {series: 'epochlog_archive_failure{job="epochlog",instance="main-1",fault="full"}', values: 0 0 1x10}
      - {series: 'epochlog_archive_failure{job="epochlog",instance="main-1",fault="damaged"}', values: 0 0 1x10}
      - {series: 'epochlog_archive_lag_seconds{job="epochlog",instance="main-1"}', values: 60 60 200x10}
      - {series: 'epochlog_archive_lag_limit_seconds{job="epochlog",instance="main-1"}', values: 130x12}
      - {series: 'epochlog_archive_second_uploader{job="epochlog",instance="main-1"}', values: 0 0 1x10}
      - {series: 'epochlog_archive_gap_timestamp_seconds{job="epochlog",instance="main-1"}', values: 0 0 120x10}
      - {series: 'epochlog_archive_fork_timestamp_seconds{job="epochlog",instance="main-1"}', values: 0 0 120x10}
    alert_rule_test:
      - {eval_time: 1m, alertname: EpochlogArchiveFailing}
      - eval_time: 6m
        alertname: EpochlogArchiveFailing
        exp_alerts:
          - exp_labels: {job: epochlog, instance: main-1, fault: full, severity: warning}
            exp_annotations:
              summary: "main-1 cannot use the archive: full"
      - {eval_time: 1m, alertname: EpochlogArchiveDamaged}
      - eval_time: 6m
        alertname: EpochlogArchiveDamaged
        exp_alerts:
          - exp_labels: {job: epochlog, instance: main-1, fault: damaged, severity: critical}
            exp_annotations:
              summary: "main-1 found a damaged or missing object in the archive; run epochlog verify"
      - {eval_time: 1m, alertname: EpochlogArchiveSlow}
      - eval_time: 6m
        alertname: EpochlogArchiveSlow
        exp_alerts:
          - exp_labels: {job: epochlog, instance: main-1, severity: warning}
            exp_annotations:
              summary: "The archive is behind, and the nodes hold its log"
      - {eval_time: 1m, alertname: EpochlogArchiveSecondUploader}
      - eval_time: 6m
        alertname: EpochlogArchiveSecondUploader
        exp_alerts:
          - exp_labels: {job: epochlog, instance: main-1, severity: info}
            exp_annotations:
              summary: "Two nodes have uploaded the same segments"
      - {eval_time: 1m, alertname: EpochlogArchiveGap}
      - eval_time: 6m
        alertname: EpochlogArchiveGap
        exp_alerts:
          - exp_labels: {job: epochlog, instance: main-1, severity: critical}
            exp_annotations:
              summary: "The archive has a new gap; take a base backup"
      - {eval_time: 1m, alertname: EpochlogArchiveFork}
      - eval_time: 6m
        alertname: EpochlogArchiveFork
        exp_alerts:
          - exp_labels: {job: epochlog, instance: main-1, severity: warning}
            exp_annotations:
              summary: "An override gave up archived log; take a base backup"

  - name: the recovery window of a database breaks
    interval: 1m
    input_series:
      - {series: 'epochlog_backup_problem{job="epochlog",instance="east-1",problem="backup_window_broken",severity="critical"}', values: 0 0 1x10}
      - {series: 'epochlog_backup_problem{job="epochlog",instance="east-1",problem="no_backup",severity="warning"}', values: 0x12}
    alert_rule_test:
      - {eval_time: 4m, alertname: EpochlogBackupProblem}
      - eval_time: 8m
        alertname: EpochlogBackupProblem
        exp_alerts:
          - exp_labels: {job: epochlog, problem: backup_window_broken, severity: critical}
            exp_annotations:
              summary: "The backups of the database in the log default have the problem backup_window_broken; run epochlog check"

  - name: one member makes commits slow
    interval: 1m
    input_series:
      - {series: 'epochlog_primary_bottleneck_outlier{job="epochlog",instance="main-1",member="main-1",resource="disk"}', values: 0 0 1x10}
    alert_rule_test:
      - {eval_time: 4m, alertname: EpochlogSlowMember}
      - eval_time: 8m
        alertname: EpochlogSlowMember
        exp_alerts:
          - exp_labels: {job: epochlog, instance: main-1, member: main-1, resource: disk, severity: warning}
            exp_annotations:
              summary: "The disk of main-1 sets the commit latency; `epochlog status` has the command that helps"

  - name: history is unavailable, then lost, and then recorded as lost
    interval: 1m
    input_series:
      - {series: 'epochlog_history_unavailable_bytes{job="epochlog",instance="main-1"}', values: 0 4096x8 0x1500}
      - {series: 'epochlog_history_lost_bytes{job="epochlog",instance="main-1"}', values: 0x9 4096 4096 0x1500}
      - {series: 'epochlog_history_loss_timestamp_seconds{job="epochlog",instance="main-1"}', values: 0x11 720x1500}
    alert_rule_test:
      - {eval_time: 3m, alertname: EpochlogHistoryUnavailable}
      - eval_time: 8m
        alertname: EpochlogHistoryUnavailable
        exp_alerts:
          - exp_labels: {job: epochlog, instance: main-1, severity: warning}
            exp_annotations:
              summary: "No reachable holder has some log that a history window covers; `epochlog status` has the offsets"
      - {eval_time: 8m, alertname: EpochlogHistoryLost}
      - eval_time: 10m
        alertname: EpochlogHistoryLost
        exp_alerts: &history_lost
          - exp_labels: {job: epochlog, instance: main-1, severity: critical}
            exp_annotations:
              summary: "Log that a history window covered has lost its last copy; take a base backup"
      - {eval_time: 23h, alertname: EpochlogHistoryLost, exp_alerts: *history_lost}
      - {eval_time: 25h, alertname: EpochlogHistoryLost}

  - name: halted witnesses and a hung disk
    interval: 1m
    input_series:
      - {series: 'epochlog_witness_needs_operator{job="epochlog",instance="witness-1"}', values: 0 0 1x3}
      - {series: 'epochlog_witness_needs_operator{job="epochlog",instance="witness-2"}', values: 0x5}
      - {series: 'epochlog_node_flush_stalled{job="epochlog",instance="east-1"}', values: 0 0 1x3}
    alert_rule_test:
      - {eval_time: 1m, alertname: EpochlogWitnessNeedsOperator}
      - {eval_time: 1m, alertname: EpochlogFlushStalled}
      - eval_time: 4m
        alertname: EpochlogWitnessNeedsOperator
        exp_alerts:
          - exp_labels: {job: epochlog, severity: critical}
            exp_annotations:
              summary: "Changes and failover wait for a command; epochlog status names it"
      - eval_time: 4m
        alertname: EpochlogFlushStalled
        exp_alerts:
          - exp_labels: {job: epochlog, instance: east-1, severity: warning}
            exp_annotations:
              summary: "A write to the disk of east-1 does not complete"

  - name: other logs alert by name, also across a failover; a node that is down does not alert for each of its logs
    interval: 1m
    input_series:
      - {series: 'epochlog_log_problem{job="epochlog",instance="main-1",log="ward",problem="database_detached",severity="critical"}', values: 1x4 stale}
      - {series: 'epochlog_log_problem{job="epochlog",instance="main-2",log="ward",problem="database_detached",severity="critical"}', values: _x5 1x3 stale}
      - {series: 'epochlog_log_problem{job="epochlog",instance="main-1",log="lab",member="east-1",problem="standby_disconnected",severity="warning"}', values: 1x20}
      - {series: 'epochlog_log_problem{job="epochlog",instance="main-1",log="lab",member="east-2",problem="standby_disconnected",severity="warning"}', values: 1x20}
      - {series: 'epochlog_standby_connected{job="epochlog",instance="main-1",member="east-1"}', values: 0x20}
      - {series: 'epochlog_standby_connected{job="epochlog",instance="main-1",member="east-2"}', values: 1x20}
      - {series: 'epochlog_log_problems_omitted{job="epochlog",instance="main-1",problem="not_writable",severity="critical"}', values: 7x20}
      - {series: 'epochlog_log_problems_omitted{job="epochlog",instance="main-1",problem="damaged",severity="critical"}', values: 0x20}
      - {series: 'epochlog_log_term{job="epochlog",instance="main-1",log="ward"}', values: 1x4 stale}
      - {series: 'epochlog_log_term{job="epochlog",instance="main-2",log="ward"}', values: _x5 2x15}
      - {series: 'epochlog_logs_held_bytes{job="epochlog",instance="main-1",member="east-1"}', values: 0+536870912x20}
      - {series: 'epochlog_logs_held_bytes{job="epochlog",instance="main-2",member="east-1"}', values: 0+536870912x20}
      - {series: 'epochlog_logs_held_bytes{job="epochlog",instance="main-1",member="east-2"}', values: 5000+10x20}
    alert_rule_test:
      - eval_time: 5m
        alertname: EpochlogLogCritical
        exp_alerts:
          - exp_labels: {job: epochlog, log: ward, problem: database_detached, severity: critical}
            exp_annotations:
              summary: "The log ward has the problem database_detached; run epochlog check --log ward"
      - {eval_time: 12m, alertname: EpochlogLogCritical}
      - eval_time: 6m
        alertname: EpochlogLogWarning
        exp_alerts:
          - exp_labels: {job: epochlog, log: lab, member: east-2, problem: standby_disconnected, severity: warning}
            exp_annotations:
              summary: "The log lab has the problem standby_disconnected; run epochlog check --log lab"
      - eval_time: 6m
        alertname: EpochlogLogProblemsOmitted
        exp_alerts:
          - exp_labels: {job: epochlog, problem: not_writable, severity: critical}
            exp_annotations:
              summary: "7 further cases of not_writable have no alert of their own; epochlog check --json names the logs"
      - eval_time: 11m
        alertname: EpochlogLogPrimaryChanged
        exp_alerts:
          - exp_labels: {job: epochlog, severity: info}
            exp_annotations:
              summary: "At least 1 logs have a new primary; epochlog history --log NAME says why"
      - {eval_time: 19m, alertname: EpochlogLogPrimaryChanged}
      - eval_time: 20m
        alertname: EpochlogLogsRetentionLeak
        exp_alerts:
          - exp_labels: {job: epochlog, member: east-1, severity: warning}
            exp_annotations:
              summary: "The logs other than default hold 20GiB for east-1, and the hold grows"
              action: "Restore it, or if it has left for good: epochlog standby remove east-1"

  - name: consumers
    interval: 1m
    input_series:
      - {series: 'epochlog_consumer_lag_records{job="epochlog",instance="main-1",log="ward",consumer="billing"}', values: 900x30}
      - {series: 'epochlog_consumer_next_offset{job="epochlog",instance="main-1",log="ward",consumer="billing"}', values: 100x30}
      - {series: 'epochlog_consumer_held_bytes{job="epochlog",instance="main-1",log="ward",consumer="billing"}', values: 2147483648x30}
      - {series: 'epochlog_consumer_lag_records{job="epochlog",instance="main-1",log="ward",consumer="report"}', values: 50x30}
      - {series: 'epochlog_consumer_next_offset{job="epochlog",instance="main-1",log="ward",consumer="report"}', values: 0+100x30}
      - {series: 'epochlog_consumer_held_bytes{job="epochlog",instance="main-1",log="ward",consumer="report"}', values: 0x30}
      - {series: 'epochlog_consumers_hold_dropped{job="epochlog",instance="main-1",log="ward"}', values: 0x9 1x20}
      - {series: 'epochlog_consumers_diverged{job="epochlog",instance="main-1",log="ward"}', values: 0x9 1x20}
    alert_rule_test:
      - {eval_time: 10m, alertname: EpochlogConsumerStalled}
      - eval_time: 20m
        alertname: EpochlogConsumerStalled
        exp_alerts:
          - exp_labels: {job: epochlog, log: ward, consumer: billing, severity: warning}
            exp_annotations:
              summary: "The consumer billing of the log ward is 900 records behind, and commits nothing"
              action: "Start it, or if it has left for good: epochlog consumer delete billing --log ward"
      - eval_time: 20m
        alertname: EpochlogConsumerHold
        exp_alerts:
          - exp_labels: {job: epochlog, log: ward, consumer: billing, severity: warning}
            exp_annotations:
              summary: "The consumer billing of the log ward holds 2GiB on every node"
      - {eval_time: 9m, alertname: EpochlogConsumerNeedsReset}
      - eval_time: 20m
        alertname: EpochlogConsumerNeedsReset
        exp_alerts:
          - exp_labels: {job: epochlog, log: ward, severity: warning}
            exp_annotations:
              summary: "2 consumers have lost their hold or diverged; epochlog consumer list --log ward names them"
