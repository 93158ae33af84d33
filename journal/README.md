# Journal

Each entry records one design decision: the problem, the options, their numbers and the wrong guesses. An entry
describes the code, with its paths and test names, as it was then, and many of its figures come from a machine under background load, so compare
them only within a table. [docs/](../docs) describes the current product, and [performance](../docs/performance.md)
has the current figures.

| Entry | Question |
|---|---|
| **Replication** | |
| [replication-state-machine](replication-state-machine.md) | Why is a data node one state machine? |
| [host-and-replica](host-and-replica.md) | How does a replica run without I/O, under a host? |
| [host-store](host-store.md) | How do the logs of a host share a journal, a cache, free space and one committer? |
| [commit-path](commit-path.md) | What did one polling committer, a journal and reserved cores each gain, and what is left? |
| [write-path](write-path.md) | What did pollers, inline sends and spinning each gain? |
| [event-loops](event-loops.md) | Which thread should read, flush and reply, and when does busy-polling pay? |
| [pollers](pollers.md) | How do the node and the Go client serve many connections with few wake-ups? |
| [polling-bound](polling-bound.md) | When does polling cost latency, and how can a node tell? |
| [bulk-throughput](bulk-throughput.md) | What bounds batched appends, large records and fast links? |
| [checkpoints-in-the-log](checkpoints-in-the-log.md) | How do deduplication state and term history outlive released log? |
| [wan-compression](wan-compression.md) | Which codec, and how do senders share one compression? |
| [relay](relay.md) | How does a site get one copy of the log without a new safety rule? |
| [seeding](seeding.md) | What limits the copy of a log from a quiet primary? |
| [backfill](backfill.md) | How does a member follow the log first, and copy its history later? |
| [one-fetcher](one-fetcher.md) | How do repair, catch-up and history share one fetcher, and when is a gap skipped? |
| [one account of history](one-account-of-history.md) | How does one function decide who keeps, fetches and has lost which log? |
| [history-baseline](history-baseline.md) | How does any primary notice a loss, whatever became of the other disks? |
| [retention](retention.md) | How do holds survive a change of primary, and which changes keep the last copy? |
| [catch-up-pacing](catch-up-pacing.md) | How did fixed pacers keep seeding and cold reads from delaying writes? |
| [queue-prediction](queue-prediction.md) | How is our own queue told from jitter, and when does a link need more connections? |
| [headroom](headroom.md) | How much of a full interface is left unused, and how often is more tried? |
| [traffic-classes](traffic-classes.md) | How does other traffic yield a full network or disk to commits? |
| [slow-members](slow-members.md) | When is a slow synchronous standby replaced? |
| [commit-set-estimate](commit-set-estimate.md) | How does one estimate decide every optional swap, and name the bottleneck? |
| [tail-readers](tail-readers.md) | How do 1,000 readers follow one node without its mutex? |
| [stalled-readers](stalled-readers.md) | How does a reader that takes no data give up its memory? |
| [memory-bounds](memory-bounds.md) | Which memory did the budgets miss? |
| [link-credit](link-credit.md) | How does a standby with a full disk stop the log, and still hear what it may release? |
| [idle-cpu](idle-cpu.md) | What does a cluster without clients spend CPU time on? |
| **Storage** | |
| [flush-path](flush-path.md) | Which system calls, write sizes and file preparation give the fastest flush? |
| [log-recovery](log-recovery.md) | How does recovery tell a torn tail from damage? |
| [torn-writes](torn-writes.md) | How does a saved record survive the destruction of the sector being written? |
| [journal-safety](journal-safety.md) | What could the redo journal have lost, and which tests would notice? |
| [lost-storage](lost-storage.md) | How does a node notice storage that is gone, foreign or unreadable? |
| [remembered-damage](remembered-damage.md) | How does known damage outlast a restart, and how is a segment replaced? |
| [archive](archive.md) | How is the log archived in parallel, without a hole or an overwrite, and how does the archive repair itself? |
| [verify](verify.md) | How are replicas compared while the log moves, without delaying writes? |
| **Witnesses** | |
| [witness-decisions](witness-decisions.md) | Who decides a change, and how long does a failover take? |
| [witness-restart](witness-restart.md) | How does a witness rejoin when its disk may be an old copy? |
| [removed-witnesses](removed-witnesses.md) | What keeps removed witnesses with old disks from committing an epoch? |
| [witness-recovery](witness-recovery.md) | How do witnesses recover without any disk, or over a slow link? |
| **Connections** | |
| [tls](tls.md) | What do 3,000 simultaneous handshakes cost, and what goes ahead of them? |
| [certificates](certificates.md) | Where does an identity live, and how is it renewed and revoked? |
| [authority](authority.md) | Who may speak for the cluster? |
| [protocol-version-2](protocol-version-2.md) | How are bytes checked from the client on, and how can the protocol grow? |
| [dialing](dialing.md) | How does a dial survive a slow nameserver, and reach the link emulator? |
| [control-connections](control-connections.md) | How are a killed process and a healed partition detected quickly? |
| **Clients** | |
| [client-producer](client-producer.md) | How does the Go client pipeline, retry, and tell refused from unknown? |
| [failover-time](failover-time.md) | Where does a change of primary spend its time? |
| [client-failover](client-failover.md) | How do 3,000 clients follow a failover? |
| [client-session](client-session.md) | How does a shared client keep one writer, and its rate with a full buffer? |
| [http-appends](http-appends.md) | How is a retry made safe without a client library? |
| [http-overload](http-overload.md) | How does HTTP degrade under overload? |
| **PostgreSQL** | |
| [postgres-bridge](postgres-bridge.md) | How is PostgreSQL's WAL stored and restored, and at what cost? |
| [postgres-kind-and-fence](postgres-kind-and-fence.md) | How does a log of WAL refuse other writers, and lose no commit in a promotion? |
| [postgres-receiver](postgres-receiver.md) | Which server does the receiver follow, and how does it notice its loss? |
| [postgres-timelines](postgres-timelines.md) | Which WAL does a restore get after forks, and which server may continue the log? |
| [postgres-attach](postgres-attach.md) | What does a receiver inside the log's primary gain? |
| [postgres-patroni](postgres-patroni.md) | What did failovers under Patroni find? |
| [postgres-restore](postgres-restore.md) | How does a restore avoid an inherited target, and a standby outlast the log without an unsafe promotion? |
| [postgres-commit-checks](postgres-commit-checks.md) | Which settings let a `COMMIT` bypass the log, and how do `status` and the fence find them? |
| [postgres-trim](postgres-trim.md) | How is a backup proved restorable before a trim? |
| [postgres-serve](postgres-serve.md) | How is the log served to PostgreSQL standbys? |
| **Operations** | |
| [status-and-guards](status-and-guards.md) | How does `status` work without a majority, and which changes are refused? |
| [monitoring](monitoring.md) | Why do the probes, gauges and dashboard work as they do? |
| **Testing and measurement** | |
| [simulator](simulator.md) | How does the simulator work, and which bugs did it find? |
| [simulator-mutations](simulator-mutations.md) | Does it detect each broken safety rule? |
| [history-ledger](history-ledger.md) | How does it check every holder's window, and what did that find? |
| [history-sweep](history-sweep.md) | What did 100,000 seeds find in the account of history? |
| [seeded-operator](seeded-operator.md) | What do careless commands between faults lose, on real processes? |
| [history-checker](history-checker.md) | How are the histories of real processes checked in bounded memory? |
| [mixed-fault-harness](mixed-fault-harness.md) | How does the fault harness mix sizes, share clients and vary retention? |
| [exceptions-to-promises](exceptions-to-promises.md) | Which qualifications in the guarantees narrowed a promise, and which only define it? |
| [independent-check](independent-check.md) | Do the promises hold for Go, HTTP and PostgreSQL clients, and over a soak? |
| [dependency-audit](dependency-audit.md) | Does the code match the documented behaviour of what it relies on? |
| [link-emulator](link-emulator.md) | How do three sites run on one machine without root? |
| [dev-limit](dev-limit.md) | How are slow disks and full interfaces emulated? |
| [baseline](baseline.md) | What did the first version measure? |
| [load-generator](load-generator.md) | How does `bench` keep its schedule and check every record? |
| [peers](peers.md) | How are PostgreSQL, NATS and etcd driven for a fair comparison? |
| [separate-machines](separate-machines.md) | What do separate machines and real power losses show? |
| [scale](scale.md) | How was catching up first paced, and how far do standbys, connections and readers scale? |
