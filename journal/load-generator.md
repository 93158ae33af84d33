# The load generator

## Problem

The target p99 is a few milliseconds, so the generator's own timing must be far better than that. It must also check every
record, for half an hour or at millions a second, without keeping what it wrote.

## Scheduling

Go's timers can fire up to a millisecond late in an idle process. Each scheduler therefore has its own thread, sets the
kernel's timer slack to 1 ns, and calls `nanosleep`. There is one for each 10,000 appends a second, since it also encrypts and
writes. Spinning was not tried: it would take cores from nodes on the same machine.

The report gives the lateness of each start as `schedule_delay`, and counts it as latency. At 2,000 appends a second the
median was 44 µs and the p99 0.4 to 0.6 ms; at 40,000, 0.2 ms and 11 to 15 ms. The machine's load average was above 145 on
32 cores, so those tails are not the generator's own, and its accuracy on a quiet machine is not measured here. Distrust a run
whose `schedule_delay` is not small against its latency.

## Verification

A record's content follows from its connection and serial number. A reader follows the log during the run, so a small
history window is enough. Storing each acknowledged offset would take over 500 MB in a 30-minute run at 40,000 a second. Instead,
bitmaps hold which records were saved, unknown and read, and a sum of hashes of (record, offset) compares the offsets. The
price: wrong offsets count once for each connection, and are not checked on a connection where a record with an unknown
outcome was stored. A test injects each kind of wrong answer.

At 5.5 million records a second, in memory with a 256 MiB window, the first verifier fell behind and its range was released;
the run was reported as not verified. Two changes followed, not measured separately: a connection's records take consecutive
bytes of the corpus instead of random ones, and the reader decodes records as they are asked for.

Records contain no newline, so `epochlog read` can print a log that `bench` wrote.
