# Witnesses that lost every disk, or have a slow link

## Every disk is empty

The restart rule lets an empty witness copy only another witness. With all of them empty, `c337096ee795` refused both overrides,
and said that the witnesses could not reach each other. `TestRecoveryFromTheLossOfEveryWitnessDisk` fails there.

| Option | Why not |
|---|---|
| Empty witnesses take a node's configuration by themselves | They cannot tell lost disks from a partition that hides the intact ones. |
| Deploy the bundles of `init` again, and use the halt | It works only while the first witnesses are still the current ones. |
| The command posts the configuration | It can exceed the 64 KiB limit on a request. |

So the command names a node and an epoch, and each witness fetches it. The restored log's Raft term and index are the epoch times
2^32. Witnesses that restore one epoch then hold identical logs, and a survivor's log is older, so Raft replaces it by a snapshot.
No epoch is spent and no term ends. A later epoch can have saved records only if a member of the commit set knows it, which is why
`--trust-disks` needs all of those.

## A snapshot on a slow link

A control connection was closed when a keepalive went unanswered for 2 s, and the keepalive waited behind the snapshot: 11 MB take
4.4 s at 20 Mbit/s.

| Option | Why not |
|---|---|
| Compress the snapshot | It moves the limit, and keeps the fault. |
| A timeout in proportion to the size | It guesses the link's rate, and heartbeats still wait. |
| A second connection for large messages | It needs its own measure of progress. |

A large message now goes in 16 KiB parts with a keepalive after each, and at most 16 unanswered. Other messages pass between them.
Since heartbeats now flow meanwhile, Raft would have encoded a new snapshot at each, so it is told of a loss only after a second.

The first test, 500 KB over 100 KB/s between real processes, passed on the released commit too: the kernel's buffers took the whole
snapshot, and delivered it after the close. The test that replaced it uses the full size and a small receive buffer, and times out there. In one run each between
real processes, with a full history at 20 Mbit/s, the witness had not rejoined after 90 s on the released commit, and now rejoined after 5.5 s.

## Where a failover's time goes

Milliseconds after the signal, from the processes' logs: `dev up`, 100 connections, 2,000 records/s, 10 ms to the nearest other site and no spare in the
primary's. The machine was overloaded, so these show the order of the steps and no more.

| Step | Killed, 4 trials | Frozen, 2 trials |
|---|---|---|
| The kernel closes the sockets | 16 to 23 | |
| Witnesses in the primary's site find it unreachable | 24 to 37 | 2,006 to 2,019 |
| The third witness does; after a kill, that is two refused dials across sites | 49 to 53 | 2,022 to 2,023 |
| The failover is committed | 67 to 75 | 2,049 to 2,051 |
| The successor has attached a remote standby | 103 to 135 | 2,087 to 2,092 |
| The new commit set is committed, and writes are accepted | 131 to 168 | 2,115 to 2,125 |

A witness already redials as soon as its connection closes, so that guess was wrong. Taking one refusal as proof would gain one round trip, and
would weaken the evidence for a vote; it was not done. Half of the time follows the failover, in the dial and catch-up of the remote standby,
which a warm candidate would remove. The rest of the 250 ms at 3,000 connections was not traced.
