# How a restarted witness rejoins

> **Partly replaced.** The reports of every other voter no longer suffice. A restart also needs those of data nodes: see [removed-witnesses](removed-witnesses.md).

## Problem

Raft assumes that a member never forgets a vote or an entry. A disk restored from an image breaks that and looks valid, and so does the
bundle that `init` writes when someone deploys it a second time. One forgotten acknowledgement is enough to commit two configurations
for one epoch. etcd's Raft also panics on a heartbeat whose commit index is beyond the log, and its leader never lowers a match index.

## Options

1. **Trust the disk**, as etcd does. As a mutation, it failed 6 of the 30 default seeds of `TestRandomFaults`.
2. **Ask a majority of the others.** An entry can be on the leader and the lost disk alone, and be counted as committed when a third
   acknowledgement arrives later. The random test did not find this in 30 seeds. `TestForgottenAcknowledgementCannotForkAnEpoch`
   stages it, and with one report waived it ends with two configurations for epoch 4.
3. **A new Raft ID on every start.** Safe, but each restart costs two epochs, and a restart of a majority could never finish.
4. **A barrier from a leader, or reports from everyone.** Chosen. An empty disk still takes option 3, so the history shows it.

For the leaderless half of option 4, the first plan was a vote floor: remember the newest reported log, and refuse candidates below it.
That needs a filter in front of Raft and durable state of its own, and no candidate can meet the floor once the witness that set it is
lost. **Adopting the newest log** gives the same refusals through Raft's ordinary vote check, and adds a copy of that log. The cost is one
transfer of a snapshot (30 KB at 100 epochs). Keeping the old log as a mutation failed 2 of 30 seeds.

Since every start is treated as a rollback, storage became simple: reading stops at the first bad checksum, damage is just an older disk,
and every admission rewrites the file. A witness's ID is not stored; it is looked up by name in the state that it installs.

## What went wrong

- A restart of all five took up to 1.18 s of simulated time, where most seeds took far less. The slowest witness finished last, with a
  term above the leader that the others had just elected, and deposed it. Everyone then waited out a full election timeout. Now a deposed
  leader campaigns at once, and its pre-vote ends the followers' lease. The worst of 20 seeds is 308 ms.
- The random test missed three mutations: no term increase, admission without the barrier, and counting a vote that was cast for the
  candidate's previous process. Each needs an exact interleaving, so each now has a directed test.
- A halt (a data node knows a later epoch than a linearizable read) first had one exit, adopting that node's configuration. If the node was
  then lost, the cluster could never change again. `--allow-data-loss` now skips the missing epochs.

## Evidence

`go test ./internal/witness -run TestRandomFaults -seeds 5000` passed. Each seed runs three to five witnesses through 150 random events:
power loss, old and empty disks, freezes, partitions, message loss and duplication, witness removal and concurrent requests. It checks that
no epoch has two configurations, that reads are linearizable, that each answer to an operator matches the history, and that the group
recovers. It found no fault in the unmodified code.
