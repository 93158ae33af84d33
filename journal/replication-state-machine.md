# One state machine for the data node

> **Partly replaced.** [host-and-replica](host-and-replica.md) replaced the mutex and the callbacks, and [commit-set-estimate](commit-set-estimate.md) the ranking of standbys.

## Problem

The simulator has to run the production logic, and the same logic has to sit on a write path with
a budget of a few microseconds an append. A goroutine for each role with channels in between
fails both: its interleavings do not replay, and on the test machine waking a thread costs about
a fifth of a flush.

## Decision

`replication.Node` holds every decision and is called under one mutex, by whichever goroutine has
the event. There is no sequencer goroutine: the connection that read an append sequences it.
Slow work is split in two around the mutex: `BeginFlush`/`EndFlush` around a flush, and
`TakeOutput`/`Encode` around a sender's read of the log. A stuck sender is therefore stuck in a
socket write, holding one buffer and no lock.

Considered and not built: returning a list of effects, as etcd's `Ready` does. It allocates on
each event, and gains nothing over an `Effects` interface that the simulator implements too.

## Things that the first sketch got wrong

These were found by reasoning through delayed messages, before the code ran.

- **`Attach` carried the primary's log end.** An `Attach` from a link that the primary had
  abandoned could arrive after a newer link had shipped more, and the standby would truncate
  acknowledged log back to the stale end. The current term now has no end in the comparison,
  since a primary never takes back a batch.
- **A sender could read across a truncation.** It takes a position under the mutex and reads
  without it. If the node is deposed and truncated in between, that position may be in the middle
  of another term's batch. All truncation now happens while handling `Attach`, which the shell
  excludes from log reads, and `Encode` checks that its link is still open.
- **A conflict was answered at once.** A deposed primary would report a wrong end of the log, and
  even a live one would reveal an unsaved end. A conflict now waits behind the same barrier as a
  linearizable read. In exchange it is final: if the saved end is past the expected offset, no
  earlier transmission can ever be stored, so the client may call it refused.

## Operator requests as intent

Only the primary may propose the commit set. The first idea was to send it the operator's request. Then
an interrupted command, or a failover half way, loses the request. Instead the witnesses commit
the intent (`Retiring`, `SwitchoverTarget`, a new `sync_standbys`), and whoever is primary works
toward it. There is one administrative path, and the primary keeps no request state.

A switchover does not stop writes first. The successor fences the old primary exactly as in a
failover, so the witnesses' commit is outside the pause, and a witness outage cannot leave a
primary that has stopped and cannot resume.

## One ranking instead of special cases

Dead, slow, restarted, remote, retiring and requested standbys all go through `selectStandbys`,
which ranks every standby on each tick and takes the best `sync_standbys`. If that differs from
the commit set, the swap runs. Swapping one of two dead standbys early was considered and dropped:
writes stay blocked either way, and it costs an epoch.

## Member IDs come from a counter

The first idea was to use the epoch of the addition. The first configuration adds fourteen processes at
once, so that would have needed fourteen invented epochs. A counter in the configuration is just
as unique.
