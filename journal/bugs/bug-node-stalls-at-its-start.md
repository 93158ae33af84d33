# A node of a test cluster stalled at its start

**Found by.** `TestOnlyALongFreezeOfThePrimaryCausesFailover`, once, in repeated runs of CI. Any cluster test could have failed.

**Symptom.** A node logged `starting`, and 100 s later had neither listened nor logged another line.

**Cause.** A race in the runtime of Go 1.26.8. To stop the world, it takes the processors of goroutines that are in a system call, in a single pass. That pass misses a goroutine that is just entering one, or that the
monitor thread is inspecting. The monitor then sleeps until the next timer, or for 60 s, and may need two rounds to take that processor.
A node of a test cluster started a goroutine that blocks in a read of stdin for its disk limits, and then called `runtime.GOMAXPROCS`, which stops the world, before it had any timer.

The failed run left no stacks, so the cause is inferred from these experiments:

| Program | Runtime | Blocking read | Nonblocking read |
|---|---|---|---|
| Only the read and `GOMAXPROCS` | Unchanged | 1 of 4,593 starts stalled for 60 s; none of 7,818 on busier cores | None of 6,178, on the busier cores |
| The same | The entry of a system call takes 100 µs | 8 of 77 stalled for 60 s | None of 4,522 |
| A cluster of 5 nodes | The pass misses every system call | 5 of 6 had a node with this symptom | None of 100 |

**Fix.** That pipe is nonblocking, so the goroutine waits in the network poller. A node outside `epochlog dev` and the tests never reads it. In a running server, the next timer or event bounds such a stall.
A failed cluster test now also keeps each process's goroutines.

**Wrong guesses.** A taken port, the exit helper, and the survey of the witnesses. 829 starts of a cluster with the unchanged runtime showed nothing.

**Test.** None: it needs a changed runtime.
