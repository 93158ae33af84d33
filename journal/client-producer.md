# The client's producer: sequences, pipelines and outcomes

> **Partly replaced.** [client-session](client-session.md) replaced the rule that held back a pipeline's request behind another caller's.

## Problem

A client must pipeline and batch, retry through failovers without a duplicate, and tell each caller truthfully whether an
append was refused or has an unknown outcome. It must do so at millions of appends a second, so nothing may be allocated or
timed for each append.

## Decisions

**A state machine apart from sockets** (`internal/producer`). Each request has one bit, `mayBeStored`, set when a
transmission ends without a refusal. That bit alone separates refused from unknown. Submitting and completing a pipelined
100 B append takes 27 ns and no allocation (`go test ./internal/producer -bench .`).

**A `Pipeline` type instead of an asynchronous call with a context each.** A context for each append needs a registration for
each. Independent asynchronous appends are also a trap: if the conditional append at offset X conflicts because another
writer stored one record, the pipelined one at X+1 succeeds. A pipeline has one context and fails every append after its
first failure, so what is stored is a prefix. The `append` command and the PostgreSQL receiver both rely on that.

**Coalescing without a timer.** Appends join the last unsent request, up to 256 KiB. They share its outcome, so they join only
if they can only fail together: never across pipelines, conditional ones only inside one pipeline, and never a record that
seems to be over the size limit.

**The caller writes.** With fewer than four requests and 32 KiB outstanding, the calling goroutine writes to the socket, and
the goroutine that reads a result runs the callback. Otherwise a writer goroutine is started, and what arrives during one
write becomes one request. The thresholds were reasoned, not tuned.

**A canceled append waits up to 1.5 s if the primary is refusing.** A blocked primary may hold an append before refusing it,
and the client resends at once, so a request is often in flight when a deadline passes. Returning promptly would report
"unknown" for an append that was only ever refused. With a silent primary, cancellation is immediate.

## What went wrong

- **A gap in a pipeline.** The randomized model test found it at seed 54. The primary checks only that a sequence follows the
  last stored one. With requests P1, X, P2, where X is another caller's, P1 can be abandoned, X resent as the oldest and
  stored, and a late transmission of P2 from an old connection then follows X. I had thought of this while designing and
  dismissed it as too unlikely. Now a pipeline's request is not sent while another caller's separates it from an unresolved one of
  its own. That costs a round trip when a pipeline shares a `Client`. 200,000 seeds pass; the suite runs 3,000.
  That cost was far higher than guessed, and [client-session.md](client-session.md) replaces the rule.
- **Callbacks inside `Append`.** The first version let whichever goroutine released the mutex run the due callbacks. A caller
  that holds its own lock around `Append` would deadlock with its callback. Found by reading; callbacks now never run on the
  caller's goroutine, and a test holds such a lock.

## Measurements

On a 32-core machine with a load average of 145 to 205, so these are lower bounds. Four data nodes on one
disk, TLS, every record read back, two runs of 4 s. The flush latency was not measured in these runs; it was 0.1 to 0.35 ms for 8 KiB
a few minutes earlier.

| `epochlog bench --size 100` with | Records/s | CPU of the whole command, 5 s of load |
|---|---|---|
| `--connections 4 --depth 8192` | 2.05 and 2.20 million | 10.1 and 12.0 s |
| `--connections 4 --depth 16 --batch 256` | 1.65 and 2.06 million | 3.5 and 5.0 s |
| `--connections 3000` | 112,000 and 101,000 | 25.7 and 25.1 s, handshakes included |

The last row misses the target of 300,000. In the client's profile for that load, socket reads and writes with TLS were
about half of the samples, handshakes 14% and the Go scheduler 15%; handling results in the producer was 4%.

15,000 connected clones took 29 KB of heap and stack each, 4,096 spare connections included, and 0.2 ms of CPU in 5 idle
seconds. 30,000 could not be run: the machine limits a process to 20,000 descriptors.
