# One writer, a full buffer, and the client as a state machine

## Problem

In c337096ee795 the Go client had four faults that its tests missed, since each test used a client in one way.

- A `GetBounds` frame was written by its own goroutine, and landed between two pieces of a large append. The record was acknowledged with
  the frame inside it.
- Every event woke every goroutine that waited for buffer space or for bounds, and each took the mutex to find that it was not its turn.
- A pipeline's request was held back while another caller's request separated it from its previous one
  ([client-producer.md](client-producer.md)). Two busy pipelines alternate, so each round trip carried about one append of each.
- A connection was replaced after 5 s without an answer, even in the middle of an upload.

## Decisions

**The socket is a token.** A connection holds one reference to its socket. A writer takes it under the mutex and puts it back, so a second
writer has nothing to write to. The first fix used an `isWriting` flag, which is what the faulty code had ignored.

**The producer admits waiting appends itself.** A waiting caller is blocked, so its records are stable, and whoever frees space copies them
in. `Append` then wakes once, with its outcome. A FIFO semaphore would wake each caller twice and have it take the mutex again; it was not built.
Concurrent `GetBounds` calls share the next request, never one that is already sent.

**All streams share requests.** Three ways to keep a pipeline's stored appends a prefix were considered.

| Option | Why not, or why |
|---|---|
| A connection for each pipeline | A handshake for each, and thousands of descriptors. |
| A producer for each pipeline, on one connection | The node reads 64 requests ahead on a connection, so 1,000 pipelines would get 64 requests for each round trip. |
| One producer, shared requests | Chosen. A canceled pipeline's requests are frozen and resent unchanged while a later one is; see `producer/cancel.go`. |

The price: if a request with a pipeline's appends fails for good while an earlier connection's transmissions are unanswered, other callers' appends
in that window end as unknown. Conditional and oversized appends are the ones that fail in normal use, so nobody else's request follows a pipeline's
of those. The model test, now with three pipelines, small buffers and final failures of any request, passes 200,000 seeds. Removing any of four parts of the rule
fails it, at seeds 147, 147, 262 and 1567.

**The node proves upload progress.** The sender cannot: its write returns once the kernel has the bytes, which can be megabytes before they arrive, and
asking the kernel is not portable. The node sends a keepalive every 250 ms in which more of an append arrived. A dial is left to the dialer's timeouts.

**The checksum is taken from the caller's memory**, not from the copy. Withdrawing a canceled append from a shared payload needs a new checksum, and carries over
any difference between the old one and the old payload, so damage in the buffer stays detectable.

**A cursor, not a cursor file.** `read --cursor-file` would record what was written to a pipe, not what the consumer applied, and so would skip records after a crash.
The consumer stores the cursor with its own state.

**Package `session`** holds the search, failover, timeouts and backoff behind a `Driver` interface. Its first run in the simulator found a fault that was also in
c337096ee795: links were looked up by node name, so a removed node that still answered kept the client from ever dialing the member that took over its name
(3 of 3,000 seeds). Of three rules broken on purpose, the quick seeds catch two (no silence timeout; an answer given to a later `GetBounds`). They miss the reuse
of a link that owes a result, which has a unit test.

## Measurements

`go test ./client -run '^$' -bench NAME -benchtime COUNT`, with four data nodes on one disk. The 32 cores had a load average of 50 to 110 from other work, the flush
latency was not measured, and old and new did not strictly alternate, so only large differences count. The benchmarks do not read the records back; the tests do.

| Load on one `Client` | c337096ee795 | Now, three runs |
|---|---|---|
| 2,000 goroutines, 4 KiB (half the buffer) | 85,000/s | 67,000, 92,000, 76,000 |
| 8,000 goroutines | 12,000 appends did not finish in 40 s | 59,000, 85,000, 74,000 |
| 40,000 goroutines (ten buffers) | not run | 78,000, 66,000, 74,000 |
| 1 pipeline, 100 B | 1.9 and 4.3 million/s | 3.6, 3.7, 2.7 million |
| 2 pipelines | 300,000 appends did not finish in 40 s | 3.6, 3.8, 4.1 million |
| 1,000 pipelines | not run | 1.6, 1.7, 1.5 million |
| Ten buffers queued behind a frozen primary: first save to last | did not finish in 40 s | 0.50, 0.59, 0.68 s |

At ten buffers the runs kept 117%, 72% and 96% of the rate just before them, and 93% in the mean. An earlier, shorter run gave 57,000, 42,000 and 46,000.

## Where the client's CPU goes

`epochlog bench --connections 3000 --rate 40000 --duration 6s` under `perf record`, one run each, the generator and the handshakes included.

| | CPU | Largest parts |
|---|---|---|
| A client for each writer | 28 s | system calls 43%, the Go scheduler 19%, handshakes 10% |
| `--clients 1` | 9 s | the generator's sleeps 38%, the writer goroutine 11%, submitting 4% |

With a connection for each writer, every append costs a write, two reads and a wake-up, and tuning the code around them cannot halve that. Clones could share a
connection, since results now name their producer; that is not built. With one client, a lower limit on partial requests in flight (16) would trade latency for packets,
which this machine was too noisy to judge.
