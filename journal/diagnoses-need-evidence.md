# A diagnosis names no cause without evidence

## Problem

`status` named a cause by elimination: what was not the disk was the link, a silent peer was down, and a scheduler that waited had a full network.
An operator who follows that replaces healthy hardware, or overrides a cluster that needs only an upgrade.

| It said | The cause was | Now |
|---|---|---|
| The disk of a remote standby | Its distance. One slow flush was taken to explain a median | Each sample has a cause, and most must agree |
| The primary's disk, or a standby's link | A process that did not run | A resource is named only if its measurement is a third of the delay. Otherwise it is `unknown` |
| A healthy disk, after a failover | A new member without samples was left out, so the slowest of the rest was named | Nothing is named until every awaited member has three samples. The dashboard also omits the cause if the median is over three times the bottleneck's delay |
| The link of a remote stand-in | A local disk that was 100 ms slower. Seen with `dev limit --flush-delay 100ms` | The stand-in's link is still the bottleneck, but the text starts with the local disk, and `slow_disk` warns |
| "The network cannot carry every copy" | Jitter, or busy processors | It states the observation, and lists the causes that look alike |
| "Its link is too slow", for a rejoin | An overloaded host | It states the failed test, its required rate and both causes |
| "Start" a running process, or `--trust-disks` | Another protocol version | `protocol_mismatch` replaces every finding that silence between processes can cause |

The healthy disk after a failover did not recur in 300 simulated failovers or in one on real processes. Its two mechanisms come from reading; the first is shown by a model test.

## Protocol versions

A process reports its version from version 6 on. For an earlier one, the newer processes report the version in the Hello that they refused, so both numbers are exact as soon as it has
dialed one of them. Until then it is "5 or earlier". Probing with a Hello from the command was rejected: the version is only in the text of the refusal, and a witness's `/v1/check` would have to dial too.

All findings about lost contact are replaced, even if only one standby differs. One of them may be true, but it returns once the versions agree, and an override that ignores a running node's log cannot be undone.

## Not done

The network's scheduler knows when its own process was suspended, but not when a standby was, and jitter below its tolerance looks like a queue. So `held_back` cannot tell these apart, and does not try.
