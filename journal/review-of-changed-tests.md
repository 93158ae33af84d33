# A review of tests that their authors changed

A test that its author has changed needs another reader: is it as strict as before, and was the test wrong rather than the product?
A model that wrote none of these changes read them. It ran only single seeds of the simulator, and no test with real processes.

## Tests

| Commit | Verdict | Reason |
|---|---|---|
| fc8a80db | Accepted, weaker in time | Five reads expect the same status and text. `RunFailingRead` repeats only a read with no output and a bare timeout, so a client that always loses the cause still fails. One that rarely loses it, or takes several seconds to learn it, now passes. |
| fad8c834 | Accepted | The tool sent appends to a former primary, which rightly refused them. No check, limit or interval has changed. |
| 085c6865 | Stricter | The former case remains, beside a record of 1.5 MB. The receiver is killed after 256 KiB of the backlog, so still within it. |
| 85433dc9, 3dff45e7 | Accepted | They only add tests. |
| ab1304ee | Accepted | The same refusal is expected. `--timeout 20s` keeps the backlog of 64 s longer than the fence's new wait. |
| f92bc8ec | As strict | The product now refuses the set-up of two tests. They reach the same state with a certificate for one log, and expect the same refusals. The new refusal has its own assertion. |
| 4ca47425 | Stricter | The product was wrong. The oracle demands a hold for more positions, and computes them by itself. |
| 36312ea9 | Accepted | The test assumed that a standby had no lag. It expects the same 100 records. |
| 43fb3d27 | Stricter | The slow case is unchanged. The added fast case excuses only the loss of the small hold, which has an entry. |
| 523abf86 | Stricter, with one exception | No mark ends a scenario, the network's bounds are tighter, the recovery is checked, and slow flushes have no mark. But `TestOverloadedLogIsNamedAndStopsNoOther` failed at 4 s before, and then at 4.3 s. The mark of a sudden drop allows 11 s, and its entry says 10 s. |
| 29ac603a | Accepted for the overloaded log | The wait is the known bug, as below. The constant is shared, so the bound for another log's writer rose to 5 s too, which no run had needed. It is 4 s again. |

## The wait of 4.8 s

In seed 27 of `TestLightWriterIsServedAfterASuddenDropOfCapacity`, the light writer's simulated firewall resets a connection that is silent for about 0.6 s.
It does so six times between 16.5 and 21.7 s, and the writer gets answers only at 17.3, 19.5 and 22.4 s. No epoch or change of reachability is traced in that interval.

| Run of seed 27 | Light wait from 12 s after the drop |
|---|---|
| Unchanged | 4.8 s |
| Without resets from that time on, or without any | At most 2 s |
| The same script at 3e9e7763, before the flush meter | 3.2 s for the first append over 2 s |

So it is the cause that [the entry on overload](overload.md) traced, and that the known issue names: a retry waits for all that was accepted before it. It is not new, and not a slow recovery from the drop.
That cause has no bound of 5 s. It has given 6.8 s, so another seed can exceed the mark.

## Product changes

| Commit | Result |
|---|---|
| 085c6865 | A failed read or a missing start of a record still counts as a change. The removed timeout of 2 s can only cost time. |
| ab1304ee, 3dff45e7 | The new branches only wait. A host is reported as checked under the same condition as before, after its exceptions are stored. |
| ff03c5b8 | An audit that is due is started or reported as late. Only a successful forced audit clears that report. |
| d58ae4ee | The committed kind is never stronger than the plan. A witness of an earlier release omits `gives_up_epochs`, so a confirmed override that needs the loss is refused there. |
| 85433dc9 | It widens a gap, as below. |

**WAL after the fence's check is not scanned.** A default can be set by a `COMMIT` that does not wait, be used, and be reset, all between two of the receiver's checks and after the fence's own.
The fence then passes, and the log lacks those commits. This was already so while the fence waited for the replay, because the second check accepts `unverified`.
The wait for a lagging stream adds up to half of `--timeout`. The receiver checks each second meanwhile, and finds any default that lasts longer. This was found by reading, and then [reproduced and fixed](bugs/bug-fence-misses-default-during-its-wait.md).
