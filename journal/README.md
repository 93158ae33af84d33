# Journal

Each entry records one design decision: the problem, the options, their numbers and the wrong guesses. An entry
describes the code, with its paths and test names, as it was then, and many of its figures come from a machine under background load, so compare
them only within a table. [docs/](../docs) describes the current product, and [performance](../docs/reference/performance.md)
has the current figures.

An entry whose design has been replaced, in whole or in part, is marked here. It starts with a note that names its successor.

| Entry | Question |
|---|---|
| **Replication** | |
| [replication-state-machine](replication-state-machine.md) (partly replaced) | Why is a data node one state machine? |
| [host-and-replica](host-and-replica.md) (partly replaced) | How does a replica run without I/O, under a host? |
| [disk-id](disk-id.md) | How do the witnesses tell an emptied disk from an intact one? |
| [overview-of-logs](overview-of-logs.md) | How do status, check and the alerts cover thousands of logs? |
| [host-store](host-store.md) (partly replaced) | How do the logs of a host share a journal, a cache, free space and one committer? |
| [many-logs-interfaces](many-logs-interfaces.md) | How are the cluster's record, a log's record and a node's metadata kept apart, and what remains for many logs? |
| [host-state-machine](host-state-machine.md) | Who speaks to the witnesses for a node's logs, and when is a replica created, stopped or deleted? |
| [drain](drain.md) | How does a node leave all its roles before a stop, and when does it give up? |
| [automatic-switchover](automatic-switchover.md) | How does a primary that cannot work give up its role, and how does it know that the fault is its own? |
| [quiescence](quiescence.md) | What does an idle log cost, and how does it stay fresh without messages? |
| [control-plane-throughput](control-plane-throughput.md) | How many changes can the witnesses commit in a second? |
| [cold-start](cold-start.md) (partly replaced) | Why does a cluster collapse when thousands of logs wake at once? |
| [archive-encryption](archive-encryption.md) | How is the archive encrypted, so that ranged reads work and a wrong key destroys nothing? |
| [certificates-in-use](certificates-in-use.md) | How does the cluster know which certificates its clients have, and change its authority or start on empty volumes safely? |
| [log-quotas](log-quotas.md) (partly replaced) | How do `max_write_rate` and `max_bytes` limit one log, and what counts against them? |
| [overload](overload.md) | How is overload bounded in time, and who is refused? |
| [disk-shares](disk-shares.md) | Which log stops, and which hold is dropped, when a disk that several logs share fills? |
| [many-logs-commands](many-logs-commands.md) | How does a command or an HTTP request reach one log of many, and never the wrong one? |
| [site-recovery](site-recovery.md) | How are thousands of logs overridden by one plan, and how is the loss of a site predicted? |
| [sync-sites](sync-sites.md) | How does a log survive the loss of a site, and why did writes take twice the timeout to resume? |
| [placement](placement.md) | Which nodes get a log, and how does a move survive a new leader and keep the last copies? |
| [commit-path](commit-path.md) | What did one polling committer, a journal and reserved cores each gain, and what is left? |
| [write-path](write-path.md) (replaced) | What did pollers, inline sends and spinning each gain? |
| [event-loops](event-loops.md) (replaced) | Which thread should read, flush and reply, and when does busy-polling pay? |
| [pollers](pollers.md) (partly replaced) | How do the node and the Go client serve many connections with few wake-ups? |
| [polling-bound](polling-bound.md) | When does polling cost latency, and how can a node tell? |
| [bulk-throughput](bulk-throughput.md) | What bounds batched appends, large records and fast links? |
| [checkpoints-in-the-log](checkpoints-in-the-log.md) | How do deduplication state and term history outlive released log? |
| [wan-compression](wan-compression.md) | Which codec, and how do senders share one compression? |
| [peer-connections](peer-connections.md) | Why does each peer get one connection? |
| [relay](relay.md) | How does a site get one copy of the log without a new safety rule? |
| [shared-journal](shared-journal.md) | How does one flush serve hundreds of active logs? |
| [seeding](seeding.md) (partly replaced) | What limits the copy of a log from a quiet primary? |
| [backfill](backfill.md) (partly replaced) | How does a member follow the log first, and copy its history later? |
| [one-fetcher](one-fetcher.md) | How do repair, catch-up and history share one fetcher, and when is a gap skipped? |
| [one account of history](one-account-of-history.md) (partly replaced) | How does one function decide who keeps, fetches and has lost which log? |
| [remaining-exemptions](remaining-exemptions.md) | What do the history checks still exempt, and why? |
| [history-baseline](history-baseline.md) (partly replaced) | How does any primary notice a loss, whatever became of the other disks? |
| [window-changes](window-changes.md) | When does a change of a window apply to a member that is silent? |
| [retention](retention.md) (partly replaced) | How do holds survive a change of primary, and which changes keep the last copy? |
| [catch-up-pacing](catch-up-pacing.md) (replaced) | How did fixed pacers keep seeding and cold reads from delaying writes? |
| [queue-prediction](queue-prediction.md) | How is our own queue told from jitter, and when does a link need more connections? |
| [headroom](headroom.md) | How much of a full interface is left unused, and how often is more tried? |
| [traffic-classes](traffic-classes.md) (partly replaced) | How does other traffic yield a full network or disk to commits? |
| [slow-members](slow-members.md) (replaced) | When is a slow synchronous standby replaced? |
| [commit-set-estimate](commit-set-estimate.md) | How does one estimate decide every optional swap, and name the bottleneck? |
| [tail-readers](tail-readers.md) | How do 1,000 readers follow one node without its mutex? |
| [stalled-readers](stalled-readers.md) | How does a reader that takes no data give up its memory? |
| [memory-bounds](memory-bounds.md) (partly replaced) | Which memory did the budgets miss? |
| [link-credit](link-credit.md) | How does a standby with a full disk stop the log, and still hear what it may release? |
| [idle-cpu](idle-cpu.md) | What does a cluster without clients spend CPU time on? |
| [coverage](coverage.md) | Which log must be kept, who has it, and how does every guard and prediction read one account? |
| [release-order](release-order.md) | How does a trim or a consumer's commit wait for the log that justified it? |
| [readiness](readiness.md) | Who decides whether a standby could lead or be synchronous now? |
| **Storage** | |
| [flush-path](flush-path.md) (partly replaced) | Which system calls, write sizes and file preparation give the fastest flush? |
| [log-recovery](log-recovery.md) | How does recovery tell a torn tail from damage? |
| [torn-writes](torn-writes.md) | How does a saved record survive the destruction of the sector being written? |
| [journal-safety](journal-safety.md) (partly replaced) | What could the redo journal have lost, and which tests would notice? |
| [lost-storage](lost-storage.md) | How does a node notice storage that is gone, foreign or unreadable? |
| [remembered-damage](remembered-damage.md) | How does known damage outlast a restart, and how is a segment replaced? |
| [archive](archive.md) (partly replaced) | How is the log archived in parallel, without a hole or an overwrite, and how does the archive repair itself? |
| [archive-of-many-logs](archive-of-many-logs.md) | How do logs share a store, how does it name them, and what bounds the requests of idle ones? |
| [archive-facts](archive-facts.md) | Where are released log, suspected objects and the archive's ID recorded, so that no crash or full store loses them? |
| [verify](verify.md) | How are replicas compared while the log moves, without delaying writes? |
| **Witnesses** | |
| [witness-decisions](witness-decisions.md) (partly replaced) | Who decides a change, and how long does a failover take? |
| [witnesses-and-many-logs](witnesses-and-many-logs.md) | How do witnesses watch, change and announce thousands of logs at the cost of a few? |
| [witness-restart](witness-restart.md) (partly replaced) | How does a witness rejoin when its disk may be an old copy? |
| [removed-witnesses](removed-witnesses.md) | What keeps removed witnesses with old disks from committing an epoch? |
| [witness-recovery](witness-recovery.md) | How do witnesses recover without any disk, or over a slow link? |
| [witness-recovery-of-many-logs](witness-recovery-of-many-logs.md) | How do witnesses that have lost epochs get back logs that were changed, moved, created or deleted? |
| [log-identity](log-identity.md) | How does a name belong to one log, and a deleted log stay deleted? |
| **Connections** | |
| [tls](tls.md) | What do 3,000 simultaneous handshakes cost, and what goes ahead of them? |
| [grants](grants.md) | Which logs does a certificate reach, and what does it learn of the others? |
| [audit-trail](audit-trail.md) | Who read, fenced or trimmed a log, and who was refused? |
| [learned-revocations](learned-revocations.md) | How do clients learn of revocations, and when must an authority not sign? |
| [certificates](certificates.md) (partly replaced) | Where does an identity live, and how is it renewed and revoked? |
| [authority](authority.md) | Who may speak for the cluster? |
| [protocol-version-2](protocol-version-2.md) | How are bytes checked from the client on, and how can the protocol grow? |
| [dialing](dialing.md) | How does a dial survive a slow nameserver, and reach the link emulator? |
| [control-connections](control-connections.md) | How are a killed process and a healed partition detected quickly? |
| **Clients** | |
| [writer-fence](writer-fence.md) | How does a writer take a log over, and why is the fence not in the log? |
| [named-consumers](named-consumers.md) | Where is a consumer's cursor, what does its hold keep, and what does a commit cost the writers? |
| [conditional-append-cursors](conditional-append-cursors.md) | What does a condition mean once offsets were reused? |
| [client-producer](client-producer.md) (partly replaced) | How does the Go client pipeline, retry, and tell refused from unknown? |
| [failover-time](failover-time.md) | Where does a change of primary spend its time? |
| [client-failover](client-failover.md) | How do 3,000 clients follow a failover? |
| [client-session](client-session.md) | How does a shared client keep one writer, and its rate with a full buffer? |
| [client-handles](client-handles.md) | How do thousands of logs share a client's connections, and how does a name find its log? |
| [http-appends](http-appends.md) | How is a retry made safe without a client library? |
| [http-overload](http-overload.md) | How does HTTP degrade under overload? |
| [late-requests](late-requests.md) | Why does a late copy of a request change nothing? |
| **PostgreSQL** | |
| [postgres-bridge](postgres-bridge.md) (partly replaced) | How is PostgreSQL's WAL stored and restored, and at what cost? |
| [postgres-kind-and-fence](postgres-kind-and-fence.md) (partly replaced) | How does a log of WAL refuse other writers, and lose no commit in a promotion? |
| [postgres-receiver](postgres-receiver.md) | Which server does the receiver follow, and how does it notice its loss? |
| [postgres-connections](postgres-connections.md) | How does a connection to PostgreSQL log in as libpq would? |
| [postgres-timelines](postgres-timelines.md) (partly replaced) | Which WAL does a restore get after forks, and which server may continue the log? |
| [postgres-setup](postgres-setup.md) | How is a stock database configured without ever blocking its commits? |
| [postgres-latency](postgres-latency.md) | How are the database's commit latency and a reporting replica's lag measured? |
| [postgres-attach](postgres-attach.md) | What does a receiver inside the log's primary gain? |
| [postgres-patroni](postgres-patroni.md) | What did failovers under Patroni find? |
| [postgres-restore](postgres-restore.md) | How does a restore avoid an inherited target, and a standby outlast the log without an unsafe promotion? |
| [postgres-commit-checks](postgres-commit-checks.md) (partly replaced) | Which settings let a `COMMIT` bypass the log, and how do `status` and the fence find them? |
| [postgres-fence-proof](postgres-fence-proof.md) (partly replaced) | What proves that the commits of a server that does not answer wait for the log? |
| [postgres-lineage](postgres-lineage.md) (partly replaced) | What proves that a server continues the log? |
| [postgres-retained-commit](postgres-retained-commit.md) | How does a restarted database keep that proof? |
| [postgres-many-logs](postgres-many-logs.md) | What keeps the databases of several logs apart? |
| [postgres-trim](postgres-trim.md) | How is a backup proved restorable before a trim? |
| [postgres-backups](postgres-backups.md) | How are base backups stored, and when does one count? |
| [recovery-window](recovery-window.md) | Which backups and WAL may expire, and who deletes them? |
| [postgres-serve](postgres-serve.md) | How is the log served to PostgreSQL standbys? |
| [postgres-fence-fails-closed](postgres-fence-fails-closed.md) | What does the fence do when evidence is missing, and what is an outage of the log? |
| [backup-identity](backup-identity.md) | How does a backup name its WAL, and a restore choose its source once? |
| **Operations** | |
| [status-and-guards](status-and-guards.md) | How does `status` work without a majority, and which changes are refused? |
| [diagnoses-need-evidence](diagnoses-need-evidence.md) | When may `status` name a cause? |
| [monitoring](monitoring.md) | Why do the probes, gauges and dashboard work as they do? |
| **Testing and measurement** | |
| [independent-check-of-0.5](independent-check-of-0.5.md) | What did the testers of 0.4.0 and of its fixes find, and what did the fixes cost? |
| [narrower-excuses](narrower-excuses.md) | Which losses did the simulator excuse too widely, and what did the narrower checks find? |
| [tests-measure-the-host](tests-measure-the-host.md) | When may a test excuse a delay, and which planted faults does each check catch? |
| [review-of-changed-tests](review-of-changed-tests.md) | Did a model that read the changed tests find them as strict as before? |
| [sweeps-after-the-redesigns](sweeps-after-the-redesigns.md) | What did 16,000 new seeds and the independent testers find in the redesigns? |
| [where-the-time-goes](where-the-time-goes.md) | How far is each phase of the main job from the hardware's limit, and why? |
| [estate-throughput](estate-throughput.md) | What limits 1,200 active logs? |
| [scale-out](scale-out.md) | Does throughput grow with the machines? |
| [many-logs-at-scale](many-logs-at-scale.md) | How far are 500 and 3,000 logs from their targets? |
| [retirement-readers](retirement-readers.md) | Who reads the log of a retiring member, and how fast? |
| [ci-runner](ci-runner.md) | How does CI use all cores without starving a cluster, and what bounds its time? |
| [simulator](simulator.md) | How does the simulator work, and which bugs did it find? |
| [simulator-many-logs](simulator-many-logs.md) | How does it check several logs, and which planted errors does it find? |
| [simulator-streams](simulator-streams.md) | How does a seed keep its faults when the code changes? |
| [simulator-cpu-time](simulator-cpu-time.md) | Where does the simulator spend its CPU time, and what made it cheaper? |
| [simulator-mutations](simulator-mutations.md) | Does it detect each broken safety rule? |
| [history-ledger](history-ledger.md) | How does it check every holder's window, and what did that find? |
| [history-sweep](history-sweep.md) | What did 100,000 seeds find in the account of history? |
| [seeded-operator](seeded-operator.md) | What do careless commands between faults lose, on real processes? |
| [history-checker](history-checker.md) | How are the histories of real processes checked in bounded memory? |
| [many-logs-harness](many-logs-harness.md) | How do the fault harness and the load generator check many logs? |
| [mixed-fault-harness](mixed-fault-harness.md) | How does the fault harness mix sizes, share clients and vary retention? |
| [exceptions-to-promises](exceptions-to-promises.md) | Which qualifications in the guarantees narrowed a promise, and which only define it? |
| [independent-check](independent-check.md) | Do the promises hold for Go, HTTP and PostgreSQL clients, and over a soak? |
| [dependency-audit](dependency-audit.md) | Does the code match the documented behaviour of what it relies on? |
| [link-emulator](link-emulator.md) | How do three sites run on one machine without root? |
| [dev-limit](dev-limit.md) | How are slow disks and full interfaces emulated? |
| [cluster-versions](cluster-versions.md) | How do two releases run together, and what stops a change of an encoding without a gate? |
| [baseline](baseline.md) | What did the first version measure? |
| [earlier-measurements](earlier-measurements.md) | What did earlier builds measure, where the current one was not measured again? |
| [release-measurements](release-measurements.md) | Which runs are behind the performance page? |
| [load-generator](load-generator.md) | How does `bench` keep its schedule and check every record? |
| [peers](peers.md) | How are PostgreSQL, NATS and etcd driven for a fair comparison? |
| [separate-machines](separate-machines.md) | What do separate machines and real power losses show? |
| [scale](scale.md) (partly replaced) | How was catching up first paced, and how far do standbys, connections and readers scale? |
| [one-log-after-many](one-log-after-many.md) | What did the work on many logs cost a single log? |

## Bugs

Each entry says who found a bug, how it showed, its cause, the fix with its cost, and the test.

- [The primary of an abandoned override kept saving after the sites met](bugs/bug-abandoned-primary-keeps-saving.md)
- [One receiver's accepted exception hid another receiver's](bugs/bug-accepted-exception-hides-another.md)
- [One sample let the admission window grow to two seconds of log](bugs/bug-admission-window-spikes.md)
- [An adoption added a witness that conflicted with a removed one](bugs/bug-adoption-adds-conflicting-witness.md)
- [An adoption gave a removed witness its vote back](bugs/bug-adoption-restores-removed-witness.md)
- [An advancing download timed out](bugs/bug-advancing-download-times-out.md)
- [Ambiguous HTTP appends were saved with other bytes](bugs/bug-ambiguous-http-append.md)
- [The right `append` could end a PostgreSQL fence](bugs/bug-append-right-ends-a-fence.md)
- [The right `append` could set or lift a PostgreSQL fence](bugs/bug-append-right-writes-a-fence.md)
- [An appointee with a full disk retried its discard without a delay](bugs/bug-appointee-retries-a-discard-without-delay.md)
- [A shorter `archive_age` needed no confirmation while no primary answered](bugs/bug-archive-age-without-confirmation.md)
- [A change of `archive_url` gave up the archive's own window](bugs/bug-archive-change-drops-its-window.md)
- [A pending change of `archive_url` filled the disks](bugs/bug-archive-change-fills-disks.md)
- [A change of `archive_url` trusted an unverified copy](bugs/bug-archive-change-unverified.md)
- [The archive gained keys without a new version](bugs/bug-archive-changed-without-its-version.md)
- [One node's long window made the archive fill the other disks](bugs/bug-archive-followed-longest-window.md)
- [The archive's lag fell without an upload](bugs/bug-archive-lag-restarts.md)
- [The archive never caught up after an outage](bugs/bug-archive-never-caught-up.md)
- [A bad object or an outage pinned log past every limit](bugs/bug-archive-pinned-uncharged-log.md)
- [The archive stopped expiring](bugs/bug-archive-stopped-expiring.md)
- [A change of archive_url invalidated inherited cursors](bugs/bug-archive-url-drops-ancestors.md)
- [`check` was OK although only one node could write the archive](bugs/bug-archive-write-denial-unreported.md)
- [An atomic append took memory for each record](bugs/bug-atomic-append-memory.md)
- [`postgres attach` to another database stopped the first one's commits](bugs/bug-attach-displaces-database.md)
- [A repeated attach reset the settings that it omitted](bugs/bug-attach-resets-settings.md)
- [`attach --wait` took the previous receiver for the new one](bugs/bug-attach-wait-reports-old-receiver.md)
- [A backlog hid a default between two changes](bugs/bug-backlog-hides-default.md)
- [`check` advised giving up a backlog](bugs/bug-backlog-reported-as-critical.md)
- [`backup delete` removed the last backup that the archive alone could restore](bugs/bug-backup-deleted-before-replacement-is-archived.md)
- [`backup create` dropped the warning of a skipped directory](bugs/bug-backup-hides-skipped-directory.md)
- [A running backup ignored a new `archive_url` or `archive_key`](bugs/bug-backup-ignores-policy-change.md)
- [`backup list` gave an abandoned period to the new timeline](bugs/bug-backup-list-omits-abandoned-timeline.md)
- [A backup without its empty directories passed the trim, and did not restore](bugs/bug-backup-without-empty-directories.md)
- [The first baseline hid a damaged last copy](bugs/bug-baseline-hides-damage.md)
- [One batch made a segment of 27 times segment_bytes](bugs/bug-batch-exceeds-small-segment.md)
- [A log that refused writes, but kept its primary, was no outage](bugs/bug-blocked-log-is-no-outage.md)
- [A removal that needed an operator looked like one in progress](bugs/bug-blocked-removal-looks-like-progress.md)
- [`bootstrap` took a node without metadata for empty](bugs/bug-bootstrap-ignores-log-without-metadata.md)
- [One busy log stopped the scrub of all others](bugs/bug-busy-log-starves-the-scrub.md)
- [Busy machines cause a needless swap (open)](bugs/bug-busy-machines-cause-a-swap.md)
- [A byte order mark turned the check of revocations off](bugs/bug-byte-order-mark-hides-revocation.md)
- [A canceled append spread the refusal of an oversized one](bugs/bug-cancellation-spreads-refusal.md)
- [`cert list` omitted certificates, and did not mark revoked ones](bugs/bug-certificate-list-is-incomplete.md)
- [A change after an override of the witnesses' disks reused a lost epoch](bugs/bug-change-reuses-a-lost-epoch.md)
- [`check` was critical during a switchover of an attached log](bugs/bug-check-critical-while-receiver-moves.md)
- [`check` gave wrong advice for a slow primary disk, and for a connected standby](bugs/bug-check-gives-wrong-advice.md)
- [The simulator's check ignored a permission to lose the log of a rejoined member](bugs/bug-check-ignores-permission-for-rejoined-log.md)
- [`check` was OK while a standby's disk hung, or its lag was unknown](bugs/bug-check-misses-a-hung-disk.md)
- [`check` was critical during routine changes, and passed a pattern whose log was down](bugs/bug-check-of-many-logs.md)
- [`check` proposed to delete the only backup of the time before a start-over](bugs/bug-check-proposes-deleting-backup-before-start-over.md)
- [A store that did not answer delayed `check` for every 16 databases](bugs/bug-check-waits-for-each-databases-backups.md)
- [Three seeds with consumers failed in the checks, not in the product](bugs/bug-checks-of-consumers-holds.md)
- [One chunked upload took all memory for large bodies](bugs/bug-chunked-upload-takes-all-memory.md)
- [The client's HTTP requests accepted any server of the cluster](bugs/bug-client-http-skips-server-name.md)
- [A client kept the epoch of an abandoned site that it no longer reached](bugs/bug-client-keeps-abandoned-epoch.md)
- [A running reader stopped following the members](bugs/bug-client-loses-contact.md)
- [A client returned to an override that it had left](bugs/bug-client-returns-to-abandoned-override.md)
- [Clocks decided between two overrides at separate sites](bugs/bug-clocks-order-separate-overrides.md)
- [Clones held more connections than documented](bugs/bug-clones-exceed-connection-limit.md)
- [A Client stopped following the members once its only used handle was closed](bugs/bug-closed-handle-loses-the-cluster.md)
- [A command that started during a renewal failed](bugs/bug-command-starts-during-a-renewal.md)
- [Four commands and a runbook considered only `default`](bugs/bug-commands-consider-only-default.md)
- [The commands kept the configuration of a revoked server](bugs/bug-commands-keep-a-revoked-configuration.md)
- [A large commit inflated the measured capacity](bugs/bug-commit-confirms-its-own-bytes.md)
- [Commits waited behind a frame of the lowest standby class](bugs/bug-commits-wait-behind-a-paced-frame.md)
- [The committer could block in `statx`](bugs/bug-committer-calls-statx.md)
- [A restored cluster was complete before it had copied its ancestor's older log](bugs/bug-complete-before-older-log-is-copied.md)
- [A complete recovery without `wal_keep_size` was refused](bugs/bug-complete-recovery-cannot-prove.md)
- [Two `authority rotate trust` at once corrupted the cluster directory](bugs/bug-concurrent-rotations-corrupt-authority.md)
- [A condition, and some hints, reached another log](bugs/bug-condition-and-hints-reach-another-log.md)
- [A conditional append passed after an override had replaced the records](bugs/bug-condition-passes-after-override.md)
- [A corrected default hid the connections that still had it](bugs/bug-connection-keeps-async-default.md)
- [`read --consumer` committed half an append](bugs/bug-consumer-commits-half-an-append.md)
- [The deletion of a consumer ignored its body](bugs/bug-consumer-deletion-ignores-its-body.md)
- [A consumer started after records that were retained](bugs/bug-consumer-starts-after-retained-records.md)
- [Consumers of an empty log could fill a disk](bugs/bug-consumers-of-an-empty-log.md)
- [A stored append matched ErrRefused](bugs/bug-context-cause-matches-as-outcome.md)
- [PostgreSQL 19's `pg_control` was misread](bugs/bug-control-file-of-postgres-19.md)
- [A slot with the receiver's name admitted a diverged copy](bugs/bug-copied-slot-admits-copy.md)
- [A corrected setting counted before the server's processes had applied it](bugs/bug-correction-counts-before-it-applies.md)
- [A crash during a receiver's first check made the fence refuse](bugs/bug-crash-during-first-check.md)
- [A committed creation was reported as refused](bugs/bug-created-log-reported-as-refused.md)
- [One partly cut witness blocked failover](bugs/bug-cut-leader-blocks-failover.md)
- [A log that was cut at its damage won over an intact one, or without one](bugs/bug-cut-log-is-trusted-too-much.md)
- [Recovery cut off damaged log although a later flush proved it durable](bugs/bug-damage-before-later-flush.md)
- [Damage found on a full volume was forgotten at a restart](bugs/bug-damage-forgotten-on-full-volume.md)
- [Recovery cut off a damaged last record without a word](bugs/bug-damage-taken-for-torn-tail.md)
- [A commit set whose disks all had damage needed an override](bugs/bug-damaged-commit-set.md)
- [One flipped bit made a whole segment `released`](bugs/bug-damaged-last-copy-is-released.md)
- [Damage to unsaved log disqualified the only log with every saved record](bugs/bug-damaged-log-is-skipped-whole.md)
- [The page of all logs misled](bugs/bug-dashboard-with-many-logs.md)
- [`default` could take the standby name of a log that was created later](bugs/bug-default-takes-name-of-later-log.md)
- [A deferred expiry stopped the release of an idle log](bugs/bug-deferred-expiry-stops-the-release.md)
- [The primary understated a standby's lag by the delay of its acknowledgement](bugs/bug-delayed-ack-hides-lag.md)
- [`backup delete` guarded only a `restorable` backup](bugs/bug-delete-takes-a-needed-backup.md)
- [A log acknowledged appends after its deletion had returned](bugs/bug-deleted-log-acknowledges.md)
- [A deleted suspect marker made a damaged object count as intact](bugs/bug-deleted-marker-ends-failure.md)
- [A moment without free file descriptors could stop a node](bugs/bug-descriptor-shortage.md)
- [A destroyed page of the shared journal was reported for the wrong logs](bugs/bug-destroyed-page-names-wrong-logs.md)
- [A detached receiver's outdated exception makes the fence refuse](bugs/bug-detached-receiver-keeps-corrected-exception.md)
- [`disk_filling` alternated with OK](bugs/bug-disk-forecast-alternates.md)
- [`disk_full` named a command that frees nothing](bugs/bug-disk-full-omits-the-archives-hold.md)
- [The disk of a remote standby was blamed for its distance](bugs/bug-distance-is-blamed-on-the-disk.md)
- [`doctor` counted the receiver twice](bugs/bug-doctor-counts-receiver-twice.md)
- [`doctor` passed a standby that would not wait](bugs/bug-doctor-passes-standby-that-would-not-wait.md)
- [Documented steps for keys and pgBackRest failed](bugs/bug-documented-backup-steps-failed.md)
- [The doublewrite file could keep a small volume full](bugs/bug-doublewrite-growth.md)
- [The status of a drain named a log that the certificate does not reach](bugs/bug-drain-names-hidden-log.md)
- [A draining primary waited for a successor that had failed](bugs/bug-drain-waits-for-failed-successor.md)
- [A drain waited for the next periodic plan](bugs/bug-drain-waits-for-periodic-plan.md)
- [A log whose primary was draining got no replacement for a lost replica](bugs/bug-draining-primary-blocks-a-move.md)
- [A drill left its decrypted copy of the database after SIGHUP](bugs/bug-drill-leaves-its-copy.md)
- [A dropped or renamed role hid connections with an asynchronous default](bugs/bug-dropped-or-renamed-role-hides-connections.md)
- [The scan for damage accepted a batch inside a record](bugs/bug-embedded-batch.md)
- [A member with an emptied disk counted as an intact copy beside a damaged log](bugs/bug-emptied-disk-replaces-damaged-log.md)
- [A restarted node took an emptied store for the wrong one](bugs/bug-emptied-store-refused.md)
- [A member that had stayed empty passed for one that had lost its disk](bugs/bug-empty-account-passes-for-a-lost-disk.md)
- [A log without segments refused its store after a loss of documents](bugs/bug-empty-log-refuses-its-store.md)
- [`status` advised retiring a node that needed only a current list of witnesses](bugs/bug-empty-node-gets-wrong-advice.md)
- [An equal checkpoint admitted a diverged copy](bugs/bug-equal-checkpoint-admits-copy.md)
- [Two gaps in the evidence for a removal](bugs/bug-evidence-for-a-removal.md)
- [An exception ended before the log had its commits](bugs/bug-exception-ends-before-catch-up.md)
- [A new receiver forgot the exceptions beyond the limit](bugs/bug-excess-exceptions-are-forgotten.md)
- [One expired node certificate failed appends while the other nodes were down](bugs/bug-expired-node-fails-appends.md)
- [`verify` missed the hole after an ancestor's objects](bugs/bug-expiry-after-an-ancestor.md)
- [Expired objects were taken for lost, and lost ones for expired](bugs/bug-expiry-and-loss-confused.md)
- [`check` ignored the expiry of a certificate's issuers](bugs/bug-expiry-ignores-issuers.md)
- [With an external authority, `cert renew` kept the key of a revoked serial number](bugs/bug-external-renewal-keeps-revoked-key.md)
- [A healthy primary was deposed for a creation that had failed once](bugs/bug-failed-creation-deposes-primary.md)
- [A failed read of the primary's log accepted any standby's log as a prefix](bugs/bug-failed-read-accepts-standby.md)
- [A store that refused writes hid a deleted object](bugs/bug-failing-writes-hide-deleted-object.md)
- [A failover appoints a standby that cannot take writes (open)](bugs/bug-failover-ignores-readiness.md)
- [A failover of the log voided a fence without `--dsn`](bugs/bug-failover-voids-fence.md)
- [`faults run` blamed a deletion for an HTTP append to another log's former primary](bugs/bug-fault-run-sends-to-a-former-primary.md)
- [The fence's own check cleared exceptions, or stored a false one](bugs/bug-fence-clears-exceptions.md)
- [A fence without `--dsn` compared its host's clock with the server's](bugs/bug-fence-compares-two-clocks.md)
- [The fence exited with 3 although it was saved](bugs/bug-fence-exits-3-although-fenced.md)
- [The fence forgot the last commit check with its receiver](bugs/bug-fence-forgets-commit-check.md)
- [The fence judged a replica by the default name](bugs/bug-fence-ignores-attached-name.md)
- [The fence trusted an old check of a primary that it could reach](bugs/bug-fence-ignores-reachable-primary.md)
- [Settings of the fence's own connection changed its answer](bugs/bug-fence-inherits-session-settings.md)
- [The fence missed a default that was set and reset while it waited](bugs/bug-fence-misses-default-during-its-wait.md)
- [The fence missed a default that was set and reset without the log](bugs/bug-fence-misses-default-in-unsaved-wal.md)
- [No receiver noticed a restart without the options during an outage of the log](bugs/bug-fence-misses-restart-during-outage.md)
- [The fence took a server that was restarted twice for unchanged](bugs/bug-fence-misses-two-restarts.md)
- [The fence passed if its second scan failed](bugs/bug-fence-passes-after-failed-second-scan.md)
- [The fence passed a running server that was not pinned](bugs/bug-fence-passes-unpinned-server.md)
- [The fence skipped the WAL of a promoted server](bugs/bug-fence-skips-wal-of-promoted-server.md)
- [The fence kept a replica from catching up](bugs/bug-fence-starves-walreceiver.md)
- [The fence took a crash recovery for a shutdown](bugs/bug-fence-takes-crash-recovery-for-shutdown.md)
- [The fence took the replica for the old primary after their address had moved](bugs/bug-fence-takes-replica-for-ended-primary.md)
- [The fence took a replica for the old primary](bugs/bug-fence-takes-replica-for-old-primary.md)
- [The fence took a TLS alert for a lost primary](bugs/bug-fence-takes-tls-alert-for-silence.md)
- [A fence's timestamp was read on the clock of a later primary](bugs/bug-fence-time-of-earlier-primary.md)
- [The fence trusted a check across a time in which nothing was checked](bugs/bug-fence-trusts-check-across-a-gap.md)
- [The fence trusted a shutdown checkpoint of a server that was known to run again](bugs/bug-fence-trusts-outdated-shutdown.md)
- [The fence trusted a pin across an outage of the log](bugs/bug-fence-trusts-pin-across-outage.md)
- [The fence trusted the pin of a server that was starting](bugs/bug-fence-trusts-pin-of-starting-server.md)
- [The fence passed for an asynchronous primary that answered the receiver](bugs/bug-fenced-primary-is-half-checked.md)
- [Repeated writer fences blocked the override](bugs/bug-fences-starve-the-override.md)
- [An object that was damaged on its way to a directory counted as a copy](bugs/bug-file-store-trusts-its-writes.md)
- [The first append to a wholly trimmed log missed an override](bugs/bug-first-append-to-trimmed-log.md)
- [The first appointment of a restored cluster recorded disks without the inherited log](bugs/bug-first-appointment-records-disk-without-inherited-log.md)
- [The first attach refused the server whose WAL it had stored](bugs/bug-first-attach-refuses-own-server.md)
- [An image from before a node's first flush started the log again](bugs/bug-first-image-starts-log-again.md)
- [The first append of a PostgreSQL writer had no term](bugs/bug-first-postgres-append-has-no-term.md)
- [A restore or a lost epoch dropped a log's first writer fence](bugs/bug-first-writer-fence-is-not-durable.md)
- [The flush limit depended on the marker](bugs/bug-flush-limit-depends-on-the-marker.md)
- [A following read by time returned earlier records](bugs/bug-follower-by-time-starts-early.md)
- [A follower stayed on a deposed primary](bugs/bug-follower-stays-on-deposed-primary.md)
- [A forced term forgot the saved offset](bugs/bug-forced-term-forgets-the-saved-offset.md)
- [`check` was critical for a slow standby whose hold the archive takes](bugs/bug-forecast-for-a-slow-standby-with-an-archive.md)
- [`check` was critical for a hold that was in the archive](bugs/bug-forecast-for-an-archived-hold.md)
- [A node's old disk halted the witnesses and revived a log, 10,000 deletions later](bugs/bug-forgotten-deletion-revives-log.md)
- [A former primary that was not rewound replayed the later timeline](bugs/bug-former-primary-replays-later-timeline.md)
- [A read through another node never got a large append over a slow link](bugs/bug-forwarded-large-record-times-out.md)
- [A forwarded read of a named log asked for `default`](bugs/bug-forwarded-read-asks-for-default.md)
- [`status` did not name the full disk of an appointee](bugs/bug-full-disk-of-appointee.md)
- [A log that had filled its share stopped the other logs of a standby](bugs/bug-full-standby-gets-the-rest-of-a-log.md)
- [A full volume hung writes, stopped every read, or stopped a start](bugs/bug-full-volume.md)
- [A log's first records were given up with no finding, no alert and an intact `verify`](bugs/bug-gap-at-the-start-is-not-reported.md)
- [A gap after an abandoned timeline made intact backups count as useless](bugs/bug-gap-hides-abandoned-timeline.md)
- [The golden encodings missed changes of values](bugs/bug-golden-encodings-miss-values.md)
- [A shorter window gave up a damaged last copy without a refusal](bugs/bug-guard-misses-damaged-copy.md)
- [An idle handle never learned that its log was deleted](bugs/bug-handle-misses-deletion.md)
- [Every new primary repeated a finished handover](bugs/bug-handover-repeats.md)
- [Five ways to give up a copy before another was verified](bugs/bug-handover-skips-verification.md)
- [`faults run` blamed a standby change for a wait that began before it](bugs/bug-harness-blames-change-for-earlier-wait.md)
- [HELD omitted archived log in an outage of the store](bugs/bug-held-bytes-in-a-store-outage.md)
- [Concurrent changes of defaults delayed all commits by a second](bugs/bug-held-commits-wait-for-backoff.md)
- [A standby skipped the log that was held for it](bugs/bug-held-log-is-skipped.md)
- [`check` called readable records lost](bugs/bug-hidden-records-stay-lost.md)
- [A new primary released damaged log that a standby still needed](bugs/bug-hold-omits-damaged-log.md)
- [A node that could not upload a lost object kept all later log](bugs/bug-hole-pins-node-without-access.md)
- [A process listened on loopback without a message](bugs/bug-host-name-binds-loopback.md)
- [A stall of the host failed tests on real processes](bugs/bug-host-stalls-fail-cluster-tests.md)
- [A hung archive mount used up the primary's connections](bugs/bug-hung-archive-mount-keeps-connections.md)
- [The nodes released the last archived segment while its object hung](bugs/bug-hung-last-object-is-released.md)
- [An object whose reads hung was never stored again](bugs/bug-hung-object-taken-for-outage.md)
- [A hung S3 fault blocked a test's cleanup](bugs/bug-hung-s3-fault-blocks-the-test-cleanup.md)
- [A node on a full volume could not store an epoch, and nothing said so](bugs/bug-identity-on-full-volume.md)
- [Nodes released an idle log on a stale listing](bugs/bug-idle-log-released-on-a-stale-listing.md)
- [A writer without a grant could fence out the others, and delete their consumers](bugs/bug-implicit-grant-acts-against-others.md)
- [An ineligible primary stayed after `sync_standbys` became 0](bugs/bug-ineligible-primary-loses-its-successor.md)
- [A node with `sync_eligible = false` was the primary](bugs/bug-ineligible-primary.md)
- [A restored cluster took the lost cluster's backups for its own](bugs/bug-inherited-backup-counted-as-own.md)
- [The simulator took a fetch of inherited log for a violation](bugs/bug-inherited-log-fails-the-supply-check.md)
- [`check` omitted `archive_inherited` for a log without a primary](bugs/bug-inherited-warning-needs-primary.md)
- [Two inputs were accepted and ignored](bugs/bug-inputs-that-were-ignored.md)
- [`inspect --records .` in a named log's directory omitted saved records](bugs/bug-inspect-of-a-relative-path-omits-the-journal.md)
- [`inspect` skipped detached log](bugs/bug-inspect-skips-detached-log.md)
- [An interrupted creation or deletion left files for good](bugs/bug-interrupted-creation-leaves-files.md)
- [The journal's replay ended before an acknowledged record](bugs/bug-journal-generation-reused.md)
- [`policy set archive_key` succeeded before the nodes knew the key](bugs/bug-key-confirmed-before-nodes-know-it.md)
- [The kvstore example fenced another application's log](bugs/bug-kvstore-fences-another-log.md)
- [The kvstore example changed invalid UTF-8](bugs/bug-kvstore-invalid-utf8.md)
- [No fence completed while the log was overloaded](bugs/bug-lagging-stream-refuses-the-fence.md)
- [The copy of a large batch timed out although its source was sending](bugs/bug-large-batch-times-out.md)
- [One large WAL record stopped a replica on a slow link](bugs/bug-large-wal-record-disconnects-replica.md)
- [A node released the last copy after a read of its object had failed](bugs/bug-last-copy-released-after-failed-read.md)
- [A late acknowledgement failed every test of a fast link](bugs/bug-late-acknowledgement-fails-link-test.md)
- [A late copy of a request was applied again](bugs/bug-late-request-is-applied-again.md)
- [A primary whose ticks were all late never noticed a silent standby](bugs/bug-late-ticks-hide-silence.md)
- [`recovery_target_timeline=latest` on the command line disabled the check of a recovery's end](bugs/bug-latest-timeline-skips-end-check.md)
- [Live producers left the deduplication window early](bugs/bug-live-producers-expire-early.md)
- [A new log could never use the archive](bugs/bug-logs-share-archive-identity.md)
- [A log with `sync_standbys` 0 never reached its home site](bugs/bug-lone-primary-never-moves.md)
- [A primary without synchronous standbys underuses a full interface (open)](bugs/bug-lone-primary-underuses-its-interface.md)
- [A long WAL record made the fence refuse a healthy database](bugs/bug-long-record-refuses-the-fence.md)
- [Three faults in finding a log while the witnesses had no quorum](bugs/bug-lookups-without-a-quorum.md)
- [The recorded loss of a wiped holder ended too early](bugs/bug-loss-after-an-old-account.md)
- [A lost object before the archive's start offset was neither held nor recorded](bugs/bug-loss-before-archive-start.md)
- [A loss of history was not recorded](bugs/bug-loss-is-not-recorded.md)
- [The loss of a consumer's records was not reported, or was `unavailable` for ever](bugs/bug-loss-of-held-log-unreported.md)
- [A lost manifest turned gaps into damage, and a corrupt `node.json` stopped the start](bugs/bug-lost-metadata-files.md)
- [A lost S3 response was reported as a second uploader](bugs/bug-lost-response-reports-second-uploader.md)
- [Pending connections crashed a primary with a low file limit](bugs/bug-low-file-limit.md)
- [A lowered record limit refused valid appends](bugs/bug-lowered-record-limit.md)
- [A `sync_standbys` that a site's recovery had lowered was forgotten](bugs/bug-lowered-sync-standbys-is-forgotten.md)
- [A new primary accepted another max_bytes](bugs/bug-max-bytes-restarts-after-failover.md)
- [A bad sector was never repaired, and kept the node from starting](bugs/bug-medium-error.md)
- [Lagging nodes used up the timeout of a read with MinOffset (partly open)](bugs/bug-min-offset-spends-timeout-on-lagging-nodes.md)
- [A certificate was issued that the primary rejected](bugs/bug-minority-has-retired-the-authority.md)
- [Three misleading reports of lost or cold log](bugs/bug-misleading-archive-reports.md)
- [A rolling upgrade could stop an attached database](bugs/bug-mixed-releases-stop-the-database.md)
- [A receiver that moved forgot the stored exceptions](bugs/bug-moved-receiver-forgets-exceptions.md)
- [Moves fill a node, or leave a log with a copy less (open)](bugs/bug-moves-ignore-shared-space.md)
- [Without witnesses, a new client read a deleted log](bugs/bug-new-client-reads-deleted-log.md)
- [A new log whose first primary had a hung disk never accepted a write](bugs/bug-new-log-on-a-hung-disk-never-fails-over.md)
- [A first primary that had stored nothing counts as emptied](bugs/bug-new-node-counts-as-emptied.md)
- [A new site cost each log its spare while another site was down](bugs/bug-new-site-removes-spare.md)
- [A log's directory that was restored alone served records that were never saved](bugs/bug-newer-journal-vouches-for-old-directory.md)
- [A node of a test cluster stalled at its start](bugs/bug-node-stalls-at-its-start.md)
- [A name that is not UTF-8 lost its exception with a new receiver](bugs/bug-non-utf8-name-loses-its-exception.md)
- [An object with a read error was never replaced, and a denied one was recorded as lost](bugs/bug-object-read-error-taken-for-outage.md)
- [An exception that the receiver had read was not stored](bugs/bug-observed-exception-is-not-stored.md)
- [A cluster from old images archives beside a later branch (open)](bugs/bug-old-images-archive-beside-later-branch.md)
- [An old loss excused a new one](bugs/bug-old-loss-excuses-a-new-one.md)
- [`restore-wal` misjudged a target without a manifest](bugs/bug-old-target-without-manifest.md)
- [Witnesses of the old build adopted a record of the next cluster version](bugs/bug-old-witness-adopts-later-record.md)
- [An older copy of a disk replaced a damaged log](bugs/bug-older-disk-replaces-damaged-log.md)
- [A stall of 1 s failed a command that changes the cluster](bugs/bug-one-stall-fails-a-change.md)
- [Ordinary input was misread or refused, and some messages misled](bugs/bug-ordinary-input-misread.md)
- [A catalog lock can delay commits after an outage of the log](bugs/bug-outage-check-waits-for-catalog-lock.md)
- [An outdated witness hid that a disk was emptied](bugs/bug-outdated-witness-hides-emptied-disk.md)
- [An overridden primary replaced a deleted archive identity](bugs/bug-overridden-primary-replaces-archive-identity.md)
- [An override after an unnoticed rollback reused a term](bugs/bug-override-after-rollback-reuses-term.md)
- [An override that was confirmed as a recovery appointed a primary](bugs/bug-override-appoints-without-a-plan.md)
- [An override committed another appointment than the confirmed one](bugs/bug-override-commits-another-plan.md)
- [An override discarded the log that a standby had just detached](bugs/bug-override-discards-detached-log.md)
- [An override made lost objects pass for expired log](bugs/bug-override-forgets-archive-start.md)
- [The node that an override appointed exited if the old primary returned just then](bugs/bug-override-halts-its-appointee.md)
- [An override ignored `offset` without `name`](bugs/bug-override-ignores-offset.md)
- [An override did not cut what a restored cluster counts as inherited](bugs/bug-override-keeps-inherited-ends.md)
- [The plan of an override omitted its second step](bugs/bug-override-plan-omits-appointment.md)
- [The plan of an override named offsets as missing that it kept](bugs/bug-override-plan-omits-its-appointee.md)
- [An override preferred an empty log to one of a lost term](bugs/bug-override-prefers-an-empty-log.md)
- [A node released a damaged segment that was not archived](bugs/bug-override-releases-damaged-segment.md)
- [An override kept losses at positions that it reused](bugs/bug-override-reuses-lost-positions.md)
- [One flipped bit made an override give up intact records](bugs/bug-override-skips-damaged-log.md)
- [After an override, a lagging standby served no reads](bugs/bug-override-stops-reads-of-a-lagging-standby.md)
- [An override failed, or ended early, if a process was late](bugs/bug-override-takes-late-for-lost.md)
- [Damage that a flush had overwritten was recorded as lost history](bugs/bug-overwritten-damage-is-recorded-as-loss.md)
- [A directory with only `owner.json` kept its disk ID](bugs/bug-owner-file-outlives-its-log.md)
- [A partial copy was appointed after every disk of the commit set was emptied](bugs/bug-partial-copy-replaces-emptied-commit-set.md)
- [A partitioned witness revoked a certificate in use](bugs/bug-partitioned-witness-revokes-certificate-in-use.md)
- [A restart cut off a last flush that ended in zeros](bugs/bug-patch-ending-in-zeros-is-dropped.md)
- [Password file lines that name a database were ignored](bugs/bug-pgpass-database-ignored.md)
- [A read of one node failed if that node had been the primary](bugs/bug-pinned-read-needs-primary.md)
- [A pipeline continued after a record of another stream](bugs/bug-pipeline-borrows-a-cursor.md)
- [A pipeline's callbacks came out of order](bugs/bug-pipeline-callbacks-out-of-order.md)
- [`log place` with a pattern filled the new nodes' disks](bugs/bug-placement-of-several-logs-fills-a-node.md)
- [Unencrypted objects were accepted in place of encrypted ones](bugs/bug-plaintext-replaces-encrypted-objects.md)
- [Planned steps stopped writes, because a running member counted as able to serve](bugs/bug-planned-steps-stop-writes.md)
- [Plans ignored consumers](bugs/bug-plans-ignore-consumers.md)
- [The recovery plan and `check --assume-lost` overlooked missing history](bugs/bug-plans-ignore-missing-history.md)
- [A polling reader never left a frozen node](bugs/bug-polling-reader-stays-on-frozen-node.md)
- [PostgreSQL tests waited for warnings of a slow member](bugs/bug-postgres-tests-wait-for-slow-member-warnings.md)
- [`sslmode=prefer` streamed WAL without TLS where `psql` used it](bugs/bug-prefer-falls-back-to-plaintext.md)
- [A primary that was short of processor time held its standbys back without limit](bugs/bug-processor-shortage-starves-standbys.md)
- [A test restore displaced the database after one more promotion](bugs/bug-promoted-test-restore-attaches.md)
- [A promotion without a fence missed commits of the log](bugs/bug-promotion-within-restored-file.md)
- [Without witnesses, a past stall made writes depend on an async standby](bugs/bug-proposal-without-witnesses.md)
- [The protocol changed without its version](bugs/bug-protocol-changed-without-its-version.md)
- [A proxy that changes Accept-Encoding broke every S3 request](bugs/bug-proxy-breaks-s3-signature.md)
- [A purge could delete the objects of a live log](bugs/bug-purge-follows-outdated-plan.md)
- [`archive purge` deleted a log that `init` had restored](bugs/bug-purge-ignores-unstarted-cluster.md)
- [A node whose `log/` was on another file system could not start after an override](bugs/bug-quarantine-across-file-systems.md)
- [A quarantine on another file system filled it, and the node could not start](bugs/bug-quarantine-fills-volume.md)
- [A queue on a nearly full interface is taken for jitter (open)](bugs/bug-queue-is-taken-for-jitter.md)
- [The scheduler took its own queue for jitter](bugs/bug-queue-taken-for-jitter.md)
- [Commits waited for a grant that was queued in a lower class](bugs/bug-queued-grant-is-not-promoted.md)
- [Logs stayed with an uploader whose store had hung](bugs/bug-queued-uploader-hides-stall.md)
- [Tests on real processes timed out on a preempted virtual machine](bugs/bug-race-detector-starves-test-clusters.md)
- [A raised `sync_standbys` was not enforced](bugs/bug-raised-sync-standbys.md)
- [The random test of the witnesses exceeded its fault model](bugs/bug-random-witness-faults-exceed-the-model.md)
- [A default read returned records that an override had removed](bugs/bug-read-continues-on-node-without-override.md)
- [Read errors during a start made recovery delete an intact log](bugs/bug-read-errors-delete-the-log.md)
- [Two failed reads had the wrong error code](bugs/bug-read-errors-have-the-wrong-code.md)
- [A read of a fully detached log returned no record](bugs/bug-read-of-a-detached-log-is-empty.md)
- [A read without a start began inside the log before a gap](bugs/bug-read-starts-at-a-lower-bound.md)
- [A read's timeout hid the node's answer](bugs/bug-read-timeout-hides-answer.md)
- [A node that was removed and added again counted as confirming a deletion](bugs/bug-readded-node-confirms-deletion.md)
- [A read stayed on a node whose archive connection hung](bugs/bug-reader-stays-on-hung-store.md)
- [The receiver never resumed a bulk load over a slow link](bugs/bug-reattach-on-slow-link.md)
- [The receiver never resumed over a slow, buffered link](bugs/bug-reattach-times-out-while-draining.md)
- [A rebalance ended before it knew of the new node](bugs/bug-rebalance-ends-before-the-first-probe.md)
- [A rebalance ended with a node short of a replica, or did not end](bugs/bug-rebalance-ends-unevenly.md)
- [The receiver needed the log's oldest record](bugs/bug-receiver-needs-oldest-record.md)
- [The receiver's setup could fail forever](bugs/bug-receiver-setup-timeout.md)
- [Receivers with different roles count as duplicate standbys](bugs/bug-receivers-with-different-roles.md)
- [A `max_record_bytes` below 128 KiB stopped every COMMIT](bugs/bug-record-limit-stops-commits.md)
- [The automatic recovery gave up consumers' saved changes](bugs/bug-recovery-ignores-consumers.md)
- [A recovery recycled the WAL that proves its lineage](bugs/bug-recovery-recycles-its-proof.md)
- [Recycling could starve the deletion of released segments](bugs/bug-recycling-starves-deletion.md)
- [A refused `bootstrap` started the cluster](bugs/bug-refused-bootstrap-starts-the-cluster.md)
- [`backup register` accepted another database's label](bugs/bug-register-accepts-foreign-label.md)
- [A cluster that was installed again took the former cluster's archive for its own](bugs/bug-reinstalled-cluster-takes-former-archive.md)
- [A rejected certificate waited for a silent node](bugs/bug-rejection-waits-for-silent-node.md)
- [Intact copies were released before the only longer window's copy was read](bugs/bug-release-before-verification.md)
- [A release gave up other log than the archive lacked](bugs/bug-release-names-other-log.md)
- [Covered log was called released while the node released it](bugs/bug-released-before-the-view.md)
- [Log of a returning member was called released](bugs/bug-released-while-a-returning-member-has-it.md)
- [A removal or a move left a consumer's records with one copy, or none](bugs/bug-removal-ignores-consumer-hold.md)
- [The removal of a stopped sole holder recorded no loss](bugs/bug-removal-of-stopped-holder-records-no-loss.md)
- [A removal took the only intact copy](bugs/bug-removal-takes-the-only-intact-copy.md)
- [Counts that named a removed site drew false warnings](bugs/bug-removed-site-false-weakness.md)
- [Removing a reached target canceled the recovery](bugs/bug-removed-target-cancels-recovery.md)
- [A certificate renewal reverted a node's S3 keys](bugs/bug-renewal-reverts-archive-keys.md)
- [A reopened log took damage in its last flush for a torn tail](bugs/bug-reopened-log-forgets-its-mark.md)
- [A repair stopped commits, or never began](bugs/bug-repair-blocks-commits.md)
- [A repair flooded a slow link with duplicates](bugs/bug-repair-floods-slow-link.md)
- [A repeated `standby add` ignored its settings](bugs/bug-repeated-addition-ignores-settings.md)
- [A repeated deletion destroyed records that were saved after the restore](bugs/bug-repeated-deletion-destroys-saved-records.md)
- [A reload of a fenced primary makes a repeated fence refuse](bugs/bug-repeated-fence-refused-after-reload.md)
- [A wholly replaced archive looks unencrypted (open)](bugs/bug-replaced-archive-looks-unencrypted.md)
- [Recovery erased an intact bulk flush after damage that the journal repaired](bugs/bug-replay-drops-bulk-flush.md)
- [A replica that was 30 s behind showed a lag of 120 ms](bugs/bug-replica-lag-omits-unread-wal.md)
- [An override gave up an epoch that a running node had](bugs/bug-report-overtakes-a-nodes-record.md)
- [A repeated request ID hid a different change](bugs/bug-request-id-hides-other-arguments.md)
- [Log that a restart brought back was called released](bugs/bug-restart-brings-back-released-log.md)
- [A restart or a lost link ended the hold of a bad archived object](bugs/bug-restart-ends-hold-of-bad-object.md)
- [A lagging standby skipped its held log after a restart of all nodes](bugs/bug-restarted-holder-reports-no-log.md)
- [Restarted witnesses wait for half of the data nodes (open)](bugs/bug-restarted-witnesses-wait-for-nodes.md)
- [A restored cluster adopted an empty mount point](bugs/bug-restore-adopted-empty-store.md)
- [The steps after a restore left its commits waiting](bugs/bug-restore-advice.md)
- [After a site's loss, no backup restored and no replica connected, for lack of WAL that nobody needed](bugs/bug-restore-and-serve-need-oldest-record.md)
- [A restore to a time before `DROP DATABASE` lacked that database](bugs/bug-restore-before-drop-database.md)
- [A `restore_command` without the trap could end a recovery early](bugs/bug-restore-command-without-trap.md)
- [Restores confused the two sides of a start-over](bugs/bug-restore-crosses-a-start-over.md)
- [Two servers shared a timeline, and a restore mixed their rows](bugs/bug-restore-crosses-seam.md)
- [A restored cluster deleted the inherited gap of a damaged object](bugs/bug-restore-deletes-inherited-gap.md)
- [A restore after a change of archive_url refused inherited cursors](bugs/bug-restore-drops-former-ancestors.md)
- [A restored cluster copied the whole archive to every node](bugs/bug-restore-fills-disks.md)
- [A lagging site served no WAL, or a restore from it never ended](bugs/bug-restore-from-lagging-site.md)
- [A restored cluster hid the intact start of a damaged object](bugs/bug-restore-hid-replaced-start.md)
- [A restored `default` had a retired key, or came from the store that it had left](bugs/bug-restore-lacks-settings-of-default.md)
- [A restore could miss a cluster, or revive a deleted log](bugs/bug-restore-misses-cluster-or-deletion.md)
- [A restore overrode the operator's `wal_keep_size`](bugs/bug-restore-overrides-wal-keep-size.md)
- [A restore wrote to directories that were in use](bugs/bug-restore-overwrites-tablespace.md)
- [A restore took a lost cluster that was powered on again, not its successor](bugs/bug-restore-picks-returned-original.md)
- [A damaged backup changed the restore point, and a repeated restore refused its directory](bugs/bug-restore-resolves-its-target-again.md)
- [`postgres restore` misjudged whether a target precedes the backup](bugs/bug-restore-target-and-backup.md)
- [`restore-wal` let a standby on another branch be promoted](bugs/bug-restore-wal-allows-promotion-on-another-branch.md)
- [A `restore-wal` that could not start ended the recovery](bugs/bug-restore-wal-cannot-start.md)
- [`restore-wal --archive` ignored `--timeout`](bugs/bug-restore-wal-hung-store.md)
- [A restored cluster created unencrypted logs](bugs/bug-restored-cluster-created-unencrypted-logs.md)
- [A restored cluster misordered its skips, and could not restore its witnesses](bugs/bug-restored-cluster-miscounts-epochs.md)
- [A cluster that was restored from the archive could start at offset 0](bugs/bug-restored-cluster-starts-empty.md)
- [A drill and a new standby reached outside their directories](bugs/bug-restored-copy-reaches-outside.md)
- [A resumed read failed as lagging, or hung](bugs/bug-resumed-read-is-lagging.md)
- [A repeated restore deleted a running database](bugs/bug-resumed-restore-deletes-database.md)
- [A retry by name could delete or trim the next log of that name](bugs/bug-retry-reaches-next-log.md)
- [A lost cluster that ran again hid its successor](bugs/bug-returned-site-hides-restored-cluster.md)
- [A log that returned to a node could lose its journaled records to old pages](bugs/bug-returning-log-replays-old-pages.md)
- [A removed node that returned in time lost its history window](bugs/bug-returning-node-loses-its-window.md)
- [A returning site undid an override](bugs/bug-returning-site-undoes-override.md)
- [A reused address stopped the discovery through witnesses](bugs/bug-reused-address.md)
- [A reused sequence was acknowledged, and its records were dropped](bugs/bug-reused-sequence-is-saved.md)
- [A reused sequence was saved for records that end with their CRC32C](bugs/bug-reused-sequence-with-equal-crc.md)
- [One request ended a majority of the witnesses](bugs/bug-revocation-date-ends-witnesses.md)
- [A revocation by name missed a certificate from a clock that was ahead](bugs/bug-revocation-depends-on-clocks.md)
- [A running client accepted a revoked server after `context refresh`](bugs/bug-revocation-needs-client-restart.md)
- [A revocation was reported done and had no effect](bugs/bug-revocation-without-effect.md)
- [`access revoke` said that an admin reaches no log](bugs/bug-revoke-claims-to-restrict-admin.md)
- [A revoked node kept its roles](bugs/bug-revoked-node-keeps-its-roles.md)
- [`context refresh` and `cert renew` locked an application out of its files](bugs/bug-rewritten-file-loses-its-owner.md)
- [A right was checked when a request arrived, not where it took effect](bugs/bug-right-checked-before-the-body.md)
- [No check completed while the log refused appends](bugs/bug-role-default-unseen-while-log-refuses-writes.md)
- [Two runbooks waited for a day after a loss](bugs/bug-runbook-waits-for-a-past-loss.md)
- [A running witness kept the epochs that an override had lost](bugs/bug-running-witness-keeps-lost-epochs.md)
- [The Go runtime's exit status ended a recovery](bugs/bug-runtime-exit-ends-recovery.md)
- [A retry of a saved append waited behind an overloaded log](bugs/bug-saved-retry-waits-under-overload.md)
- [An appointee led with less log than it had reported](bugs/bug-scan-shortens-appointed-log.md)
- [The scanner missed a changed default on PostgreSQL 18](bugs/bug-scanner-misses-default-on-18.md)
- [A second `archive release` on an idle log had no effect](bugs/bug-second-archive-release-ignored.md)
- [A second fence left the replica of the first unfenced](bugs/bug-second-fence-leaves-first-replica.md)
- [The second loss of a released object was not recorded](bugs/bug-second-loss-in-a-gap.md)
- [A second restore left out the logs that the first had not archived yet](bugs/bug-second-restore-omits-logs.md)
- [A disk of an earlier restore replaced a committed epoch](bugs/bug-second-restore-reuses-raft-terms.md)
- [A second rollback of the witnesses reused the survey and the override of the first](bugs/bug-second-rollback-reuses-the-first-survey.md)
- [A skip among the lost epochs defeated the next skip](bugs/bug-second-skip-reuses-term.md)
- [A second start took inferred terms for exact ones](bugs/bug-second-start-trusts-inferred-terms.md)
- [Seeds that failed at 12a52cf](bugs/bug-seeds-that-failed-at-12a52cf.md)
- [A large WAL record stalled `postgres serve`](bugs/bug-serve-large-record.md)
- [A server could return before its port was free](bugs/bug-serve-returns-before-its-port-is-free.md)
- [`postgres setup` could block the commits of a database that has standbys](bugs/bug-setup-beside-other-standbys.md)
- [`setup --apply` could not correct a `NOINHERIT` role](bugs/bug-setup-cannot-correct-noinherit-role.md)
- [`setup --apply` could block every commit](bugs/bug-setup-reload-blocks-commits.md)
- [A shorter window of a member hid trimmed records without a refusal](bugs/bug-shorter-window-hides-trimmed-records.md)
- [A silent member could be removed with log that it had just copied](bugs/bug-silent-member-leaves-with-unreported-log.md)
- [The simulated operator gave no `--trust-disks` after damage in the journal](bugs/bug-simulated-operator-ignores-journal-damage.md)
- [The simulator expected the ledger to survive an override of the witnesses](bugs/bug-simulator-expects-holds-after-abandoned-epochs.md)
- [The simulator expected the loss of log that no window was owed](bugs/bug-simulator-expects-unreported-loss.md)
- [The simulator did not count a bit flip in an unsaved segment as a cause of loss](bugs/bug-simulator-omits-flip-in-unsaved-segment.md)
- [Reads by time started too early on a former primary](bugs/bug-since-on-former-primary.md)
- [A stale writer passed its condition after a change had skipped lost epochs](bugs/bug-skipped-epochs-reuse-offsets.md)
- [A skipped process blocked the rotation of the authority](bugs/bug-skipped-process-blocks-rotation.md)
- [A retirement never ended if the spare's flushes were slow](bugs/bug-slow-candidate-blocks-retirement.md)
- [A cluster that was short of CPU never appointed a primary](bugs/bug-slow-cluster-appoints-no-primary.md)
- [Slow flushes shrank a primary's window](bugs/bug-slow-flushes-shrink-the-window.md)
- [The test of slow links failed on a busy machine](bugs/bug-slow-link-test-leaves-its-link.md)
- [A change of async standbys deposed a primary with a slow disk](bugs/bug-slow-primary-deposed.md)
- [A read failed because it was slow](bugs/bug-slow-read-is-taken-for-failure.md)
- [A slow receiver made a fence without a password refuse](bugs/bug-slow-receiver-refuses-the-fence.md)
- [One slow status reply refused a change](bugs/bug-slow-status-refuses-change.md)
- [A reader left a node with a slow store after each object](bugs/bug-slow-store-read-restarts.md)
- [A slow store served no read, whatever its timeout](bugs/bug-slow-store-serves-no-read.md)
- [Slow uploads stopped other writers](bugs/bug-slow-uploads-stall-other-writers.md)
- [Witnesses whose disks are all very slow elect no leader (open)](bugs/bug-slow-witness-disks-elect-no-leader.md)
- [A disk that filled fast lost a second log's small hold](bugs/bug-small-hold-is-dropped-needlessly.md)
- [A snapshot of the database's disk displaced the database](bugs/bug-snapshot-displaces-database.md)
- [A snapshot above one frame admitted no witness](bugs/bug-snapshot-exceeds-a-frame.md)
- [A spare's remembered alias admitted a disk snapshot](bugs/bug-spare-alias-admits-snapshot.md)
- [A spare's report ended the fence's wait for another receiver](bugs/bug-spare-reports-before-the-exception.md)
- [A spare with another address of the database discarded an exception](bugs/bug-spare-with-another-address-drops-exception.md)
- [An old `node.json` recorded a loss that did not happen](bugs/bug-stale-ages-record-a-loss.md)
- [A failing commit check kept its last result](bugs/bug-stale-commit-check.md)
- [Stale markers in the archive recorded a loss that did not happen](bugs/bug-stale-markers-record-a-loss.md)
- [A stale node's answer ended a read](bugs/bug-stale-node-gives-final-answer.md)
- [A client or process with stale files believes servers that are not members (partly open)](bugs/bug-stale-process-believes-non-members.md)
- [A stored recovery plan deposed a primary that had returned](bugs/bug-stale-recovery-plan.md)
- [A stalled upload was called malformed](bugs/bug-stalled-body-is-malformed.md)
- [A log that saved nothing stopped the other logs of its host](bugs/bug-stalled-log-blocks-the-host.md)
- [The commits of a stalled log delayed those of another](bugs/bug-stalled-log-delays-commits.md)
- [An archived object whose reads hung counted as a copy](bugs/bug-stalled-object-counts-as-a-copy.md)
- [A standby's backup was refused for its padding, or accepted unchecked](bugs/bug-standby-backup-checks.md)
- [A standby's connection kept an asynchronous default through its promotion](bugs/bug-standby-connection-keeps-async-default.md)
- [A restored standby replayed `CREATE TABLESPACE` in the live database's directory](bugs/bug-standby-overwrites-live-tablespace.md)
- [A lagging standby released records by a commit that it lacked](bugs/bug-standby-releases-by-a-commit-it-lacks.md)
- [A standby replayed abandoned WAL after an outage of the log](bugs/bug-standby-replays-abandoned-timeline.md)
- [A restart of the log's standbys made the fence refuse](bugs/bug-standby-restart-makes-the-fence-refuse.md)
- [A standby that stores small segments on a busy disk does not catch up](bugs/bug-standby-stores-small-segments-slowly.md)
- [The fence overlooked a standby with the receiver's name](bugs/bug-standby-takes-receivers-name.md)
- [An async standby wrote log into its reserve](bugs/bug-standby-uses-reserve.md)
- [A new term acknowledged appends with fewer copies than a raised `sync_standbys`](bugs/bug-start-marker-saves-with-fewer-copies.md)
- [The status omitted log that the nodes kept until the baseline was committed](bugs/bug-status-omits-log-awaiting-baseline.md)
- [A stalled or closed stderr hung or killed a process](bugs/bug-stderr-stops-the-primary.md)
- [The test of stripes failed on a busy machine](bugs/bug-stripe-test-leaves-its-link-idle.md)
- [A healthy striped link timed out](bugs/bug-stripe-timeout-counts-idle-time.md)
- [A subscription's commits bypassed the log unnoticed](bugs/bug-subscription-bypasses-log.md)
- [A subscription's worker kept a corrected synchronous_commit](bugs/bug-subscription-worker-keeps-async-commit.md)
- [A superseded server with the same timeline number could rejoin, and pass a fence](bugs/bug-superseded-server-shares-a-timeline.md)
- [3,000 clients needed up to a minute to start](bugs/bug-survey-multiplies-handshakes.md)
- [A suspend of the primary's machine starved its asynchronous standbys](bugs/bug-suspend-starves-async-standbys.md)
- [An overloaded cluster cancels a switchover (open)](bugs/bug-switchover-canceled-under-overload.md)
- [A switchover made a running standby detach its log](bugs/bug-switchover-detaches-late-standby.md)
- [`policy set sync_sites 2` ended while records were in one site](bugs/bug-sync-sites-counts-a-lagging-standby.md)
- [A tail reader was throttled when only processors were short](bugs/bug-tail-reader-loses-its-credit.md)
- [`--target-lsn` ignored trailing text, and `--target-time` refused ordinary times](bugs/bug-target-flags-misread.md)
- [`restore-wal` refused targets that PostgreSQL accepts](bugs/bug-target-time-formats.md)
- [A test took a lagging standby for a failure](bugs/bug-test-took-a-lagging-standby-for-a-failure.md)
- [Queued ticks made each round of a busy node longer than the last](bugs/bug-ticks-pile-up.md)
- [A read by time called existing log released](bugs/bug-time-called-released.md)
- [TIME LEFT was too long by the number of active logs](bugs/bug-time-left-ignores-other-logs.md)
- [One wrong read of the journal cut off a log's last flush](bugs/bug-transient-read-of-a-shared-page.md)
- [The trap was not checked unless the server was an ancestor of restore-wal](bugs/bug-trap-unchecked-without-ancestor.md)
- [Trials for the commit set made standbys flap between their relay and the primary](bugs/bug-trial-cancels-relay.md)
- [A trim deleted the last copy of an emptied member's window](bugs/bug-trim-after-unreported-disk-loss.md)
- [A trim called an acknowledged offset unsaved](bugs/bug-trim-calls-a-saved-offset-unsaved.md)
- [A trim did not end the refusal at max_bytes](bugs/bug-trim-does-not-clear-max-bytes.md)
- [One witness address failed every `Trim`](bugs/bug-trim-fails-on-one-rejecting-witness.md)
- [A trim outlived the snapshot before it](bugs/bug-trim-outlives-its-snapshot.md)
- [A trim never passed a frozen witness](bugs/bug-trim-stays-on-frozen-witness.md)
- [A trim deleted the last intact copy of a member's window](bugs/bug-trim-trusts-unread-copy.md)
- [Trims evicted operators' changes from the history](bugs/bug-trims-evict-history.md)
- [Regular trims blocked other changes](bugs/bug-trims-starve-other-changes.md)
- [A truncated segment returned from the journal, and the log opened empty](bugs/bug-truncated-segment-returns-from-the-journal.md)
- [A failover could empty the log of a member of the commit set](bugs/bug-truncation-empties-a-commit-set-log.md)
- [A node panicked when a truncation overtook the search for its intact end](bugs/bug-truncation-overtakes-intact-end.md)
- [A failed rename stopped a node that discarded log](bugs/bug-truncation-rename-fails.md)
- [A truncation during an outage of reads zeroed saved log](bugs/bug-truncation-writes-zeros-back.md)
- [After a rollback of all witnesses, two logs got one name, and a writer followed the renamed one](bugs/bug-two-logs-get-one-name.md)
- [A receiver of another log confirmed commits after a fence](bugs/bug-two-logs-share-a-standby-name.md)
- [One lost witness stopped an intact majority](bugs/bug-unapplied-voters-block-election.md)
- [A crash dropped the hold of a bad object while no witness majority ran](bugs/bug-uncommitted-hold-is-dropped.md)
- [A removal or a trim exited with 0 before it was in effect](bugs/bug-unconfirmed-change-exits-with-zero.md)
- [The fence missed an exception that a restarted receiver had read](bugs/bug-unconfirmed-exception-loses-race-with-fence.md)
- [One file that could not be written or deleted stopped all deletion](bugs/bug-undeletable-file.md)
- [Unflushed log counted as a copy](bugs/bug-unflushed-log-counts-as-a-copy.md)
- [Unit tests failed on a slow or paused machine](bugs/bug-unit-tests-depend-on-host-speed.md)
- [A server without any proof could continue the log](bugs/bug-unproven-server-attaches.md)
- [One unreadable object blocked all backups, or went unnoticed](bugs/bug-unreadable-backup-object.md)
- [An unreadable gap record was a permanent loss](bugs/bug-unreadable-gap-record.md)
- [A gap that the store has not recorded was not told from a loss](bugs/bug-unrecorded-gap.md)
- [A member without a report left before the other copies were verified](bugs/bug-unreported-member-leaves-unverified.md)
- [A member without a report left with the last copy of another member's window](bugs/bug-unreported-member-leaves-with-last-copy.md)
- [`archive_key none` on one log blocked the restore of a whole store](bugs/bug-unset-key-blocks-the-store.md)
- [A node acknowledged writes in a role that it had failed to store](bugs/bug-unstored-role-acknowledges.md)
- [An upgrade dropped a hold that was in the archive](bugs/bug-upgrade-drops-an-archived-hold.md)
- [A node that is upgraded on a full volume serves no read (open)](bugs/bug-upgrade-on-a-full-volume-serves-no-read.md)
- [After the upgrade, a returning site undid an override of 12a52cf](bugs/bug-upgrade-undoes-an-override.md)
- [An uploader released log that it had just copied for the archive](bugs/bug-uploader-releases-copied-hole.md)
- [A moved or restored archive lost its backups unnoticed](bugs/bug-url-change-strands-backups.md)
- [`verify` called a truncated archive intact before an uploader had reported](bugs/bug-verify-before-the-first-listing.md)
- [`verify` called an archive intact whose last objects were deleted](bugs/bug-verify-misses-last-objects.md)
- [`verify` could take one member's digests for another's](bugs/bug-verify-reads-another-member.md)
- [`verify` read nothing of a detached log](bugs/bug-verify-skips-detached-log.md)
- [A fence that waited did not check the old primary again](bugs/bug-waiting-fence-ignores-later-report.md)
- [Appends waited over 200 ms on a host that was short of processor time](bugs/bug-waits-over-200-ms-on-a-busy-host.md)
- [An override that gave up the whole archive raised no alert](bugs/bug-whole-fork-raises-no-alert.md)
- [A node quarantined its whole log on weak evidence](bugs/bug-whole-log-quarantined.md)
- [A window change stopped a standby's release of log while another needed a resync](bugs/bug-window-change-pins-absent-log.md)
- [A window that grew while members were cut off was followed by a recorded loss](bugs/bug-window-grows-while-members-are-cut-off.md)
- [After an override, a node measured its window from the end that was given up](bugs/bug-window-measured-from-abandoned-end.md)
- [After an override, the primary reported its windows from the lost end of the log](bugs/bug-windows-are-measured-from-a-lost-end.md)
- [Windows that change between power cuts were followed by a recorded loss](bugs/bug-windows-change-between-power-cuts.md)
- [The fence accepted an exception that the operator had withdrawn](bugs/bug-withdrawn-acceptance-counts.md)
- [A witness exited with status 0, and a change timed out with lagging witnesses (not reproduced)](bugs/bug-witness-exits-with-zero.md)
- [A zero-padded offset was read as octal](bugs/bug-zero-padded-offset.md)
