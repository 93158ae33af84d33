# Losing a site without losing a write

## The problem

The selector prefers local synchronous standbys, so every copy of the newest writes died with the primary's site, and an operator had to accept the loss.
A topology that happened to force a remote standby already failed over by itself, but took about twice `failure_timeout`.

## The rule

`sync_sites` is a condition on the commit set, not a new kind of quorum. The invariant (every running process of the committed set has every saved record)
and failover stay as they are. Three places enforce it:

- `Apply` accepts no new commit set whose entries with a boot ID span fewer sites.
- The primary saves nothing while the committed set spans fewer. That happens only after the key is raised, or after an appointment from disks.
- `MayLeave` keeps a member until the policy's window is in that many sites.

Everything that chooses standbys (genesis, placement, the selector, its trials, its estimate of the best set) calls one greedy function, `SelectAcrossSites`.
It takes candidates in their order, but keeps as many slots as sites are missing. A test compares it with all subsets.

| Option | Why not |
|---|---|
| Count a candidate in the wait set | It has the records, but cannot be appointed. With that mutation the simulator's check fails at the first write after the key is raised. |
| Save the start marker in one site, as after a higher `sync_standbys` | The marker saves the inherited log, which a retry then acknowledges. |
| Rank remote standbys first, and leave the rest alone | Trials and the return to the primary's site would undo it, and the estimate would call every remote standby late. |
| Wait for any one of several remote standbys | It hides a slow link, but the witnesses would then have to compare logs at each failover. |

## Raising the key

New writes are covered once the primary knows the key, since it saves nothing until the swap. Older ones are covered once a second site has the whole window.
A field in the record for that moment would cost an epoch for each log, and nothing would decide by it. So `policy set` waits for both conditions,
and `status` reports `sync_sites_pending` from the same function. The second use also covers a complete replica that is lost later.

## Placement

`auto` finds the lowest limit for each site at which the loss of any one leaves a commit set, and fills the home site first. Three sites get (1, 1, 1) or (2, 2, 1).
An operator's counts that would not survive a site are refused if the cluster has the nodes for counts that would. They are accepted with a warning otherwise:
with two sites nothing can resume, but a commit that survives is still worth having.

With `sync_standbys = 1`, the target of a local switchover would displace the only remote standby. It enters beside it instead, as a target does with `sync_standbys = 0`.

## Where twice the timeout went

The guess was the witnesses' election. That was 0.8 to 1.75 s, so it fitted inside the default timeout of 2 s, and mattered only for shorter ones.
The trace showed the new commit set 1.24 s after a freeze, with a timeout of 1 s, and no client there a second later.
A stalled writer waited at the first successor, which was frozen with the primary. It passed over that only after a stall timeout, `MaxLocateWait` and another stall timeout.

| Change | Its own gain, in the simulator |
|---|---|
| A stalled writer also waits at the first synchronous standby in another site | From more than `failure_timeout` + 1 s to `failure_timeout` + 0.13 s, with 2 s |
| The primary announces a change of that standby | Without it, a seed in each of two scenarios that lose the site after the key was raised missed the bound. |
| Witnesses campaign in turns, three ticks apart, instead of at random over a second timeout | An election takes at most 1.2 s in 300 losses of the leader's site. Before, the first seed had one of 1.3 s. |

A narrower random range was not tried: with 50 ms between sites, and all three survivors needed, we estimated that it would split half of the votes.
The lease stays at 800 ms, since a shorter one would depose leaders on busy machines. The bound was checked with a `failure_timeout` of 1 and 2 s.
Much below that, the election alone takes the time.

## On real processes

All 17 processes of `estate` shared four cores of a busy machine, whose disk flushed in 0.2 ms. There were 12 logs at 200 records/s, and `failure_timeout` was 2 s.
The figure is the longest wait of any log.

| Event | Loss | Return |
|---|---|---|
| Killed | 252 ms | 168 ms |
| Frozen, two sites in turn | 2,193 and 2,195 ms | 189 and 159 ms |
| Cut off | 2,202 ms | 341 ms |
| Cut off, with the site on a core of its own, twice | 2,209 and 2,135 ms | 164 and 137 ms |

`benchmarks/estate.py --logs 30 --rate 300` gave 729 ms for a killed site and 2,326 ms for a frozen one, and 154 and 117 ms for their returns.
With 60 logs those cores were saturated: a write waited up to 321 ms with no fault, 2,944 ms after a freeze and 735 ms during a return.

On `birchmoor`, whose nearest site is 10 ms away, p99 went from 8.4 to 17.0 ms, and from 7.5 to 17.9 ms. A third pair, while the host was overloaded, had 127 and 273 ms.

## Checked by an independent model tester

Ten logs and a PostgreSQL database ran on `estate`, on four cores of a host with a load average above 100. Sites were frozen, cut off, killed, wiped, and replaced with their witnesses.
Drains, switchovers, a rebalance, slow links and the loss of a second site came on top. None of 65,960 acknowledged appends was lost or repeated, and the restore had every commit.

| Longest wait | Site frozen | Site cut off | Site killed | Return after the cut |
|---|---|---|---|---|
| Append | 2.3 s | 2.5 s | 0.44 s | 0.40 s |
| `COMMIT` | 2.2 s | 2.5 s | 0.43 s | 0.23 s |
| Following reader | 2.6 s | 3.9 s | 0.47 s | 0.43 s |

Every primary was in the site that was cut off. Its return exceeded 200 ms again; the host's load may or may not explain that.
The tester found [a lost spare](bugs/bug-new-site-removes-spare.md) and [false warnings](bugs/bug-removed-site-false-weakness.md).
The simulator's `checkMembers` had allowed the extra member for any switchover with `sync_standbys = 1`. It now does only for a target in the primary's site.
