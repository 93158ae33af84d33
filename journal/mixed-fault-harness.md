# A fault harness with mixed sizes, shared clients and retention

## The problem

The release, c337096ee795, passed hours of seeded faults and still corrupted large records, collapsed under overload, charged a
standby with another's hold and dropped history. The harness had one record size, one use for each client, one window and no hold limit.

## Checking every byte, from 0 to 16 MiB

A record carried its own identity and checksum in 22 bytes, so shorter ones could not be checked.

| Option | Why not, or why |
|---|---|
| Short records only behind a long one, in an atomic append | Never sends a lone empty record, the likeliest special case. |
| Keep what was sent | Memory grows with the run. |
| **A digest (length and checksum) for each offset, set by whichever of writer and reader comes first** | 8 more bytes of disk for each record. It also catches a long record that was cut short. |

A short record with an unknown outcome has no offset to compare at. The checker only counts those: the log may not hold more
unacknowledged short records than had an unknown outcome.

A 16 MiB record can leave a small window before any follower has it, so its writer reads it back at once. Large records are paced
at 4 MiB/s, which bounds what holds can take, and pause during the episodes that measure waits or bytes.

## Overload without a speed target

A test may not depend on the machine's speed. The episode sends 10,000 records through one client with a 256 KiB buffer, from 512
goroutines and from 5,120, three times each in turns. It fails if the best overloaded round is four times slower than the worst other one.
The guess was that the release would be a few times slower, and that the factor would need tuning. It did not finish one round in two minutes.
The fixed client took 253, 151 and 160 ms, against 173, 127 and 124 ms. On two busy cores it took 2 to 5 s, against 6 to 7 s.

## Holds and windows

A general check of hold limits from samples was designed and dropped: with 16 MiB records and ten samples a second, a standby's lag at the
moment of the decision is known only to within the limit itself. The `hold-limit` episode bounds it exactly instead, from the position
that the standby had acknowledged before its pause. Random episodes vary the limit too, and skip the resync check in those epochs.

Releases are checked from samples, but only at the end of the run, when every epoch is known: a window can shrink and grow again between two samples.

## Each check against the release

The harness was copied into a clone of c337096ee795, with only the import paths changed and the hook for disk limits added.

| Check | On the release |
|---|---|
| Promise 12, mixed sizes on shared clients | Failed in 2 of 2 runs, within seconds: "main-1 returned 16777216 bytes at offset 132 that do not match their checksum", on every replica. |
| `overload` | Failed: 10,000 records were not saved in two minutes. |
| `hold-limit` | Failed: "east-1 is needs_resync, although it lacks at most 18444906 bytes with max_hold_bytes 33554432". |
| `last-copy`, the operator's changes | Failed: after `standby set east-1 history default`, no member served the record. A resync that came first kept it. |
| `last-copy`, the dropped hold alone | Failed: the automatic resync discarded the record. |
| Promise 14, a release inside the window | The release has no such fault. With its window halved on purpose: 126 violations in one test. |
| `slow-async`, `slow-member`, `flapping` | Passed. They check progress and failovers, and the release's faults there are latencies, which `faults recovery` shows. |

The check of promise 13 has failed only on a handwritten history. It does not yet cover a full interface on the primary.

With the fixes, `faults run --seed 7 --duration 3m --rate 1000 --connections 50 --history-bytes 64MiB --max-pause 2s` kept every promise
through 33 episodes and 11 failovers, with 5.6 million records read and none released unread.

## A cluster of the release, as a fixture

`test/upgrade/testdata/make_fixture.sh` runs the release's binary and kills it. The stored configurations fix the addresses, so the fixture
uses 127.0.77.1, and concurrent runs take turns on a lock file. Certificates are left out and issued by the test.

- The first archive lacked the unsaved record: `append`, cut off after 0.3 s, had not stored it. `curl` did.
- A producer expires at the first checkpoint after an idle hour, so the test retries before any other append. It passes with the lifetime cut to 20 s.
