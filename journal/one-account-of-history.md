# One account of who has which log

> **Partly replaced.** A member no longer always skips a gap ([one-fetcher](one-fetcher.md)), and the owed log has left the ledger ([history-baseline](history-baseline.md)).

## The problem

Holds, windows, detached ranges, resync, catch-up, repair, backfill and the archive each kept an account of their own. Operators found about
twenty faults between them: routine removals left one copy, a resync released a member's own window, a paused standby was stranded
when the archive was down, and reads called claimed log released. Each account was right by its own rules.

## The design

`retention.Decide` is one pure function on the primary. Its test compares it, position by position, with the rules written as predicates.
It replaced `holdings.go`, `archive_holds.go`, `archive_catchup.go`, the proposals `move_hold` and `return_hold`, the persisted `shared_first`,
the copy report in every acknowledgement, and the 10 s exception to promise 9.

## Options

**Who evaluates it.** Every node could run the function on all reports. That is 64 x 64 accounts ten times a second, about 6 MB/s of JSON.
The primary runs it instead, and sends three positions in each Ship, and a directory only when that changes.

**Catch up in order, or skip.** The first plan had both: in order from the archive, and a skip only if no holder could fill the gap or writes
were blocked. That needs a second reader, a second retry loop and a timer, which is where the stranded standbys came from. In order is better for one case:
a restore from that standby while the gap is open. But the primary lacks a member's hold only if the archive has it, and a restore then uses the archive, or for the
minutes in which a new primary backfills. So a member always skips, and the one fetcher fills its windows. A hold that the primary has is still shipped in order.

**One release limit, or one for each node.** Log is released from the start only. With one limit, the hours in which a 30-day window is copied
would stop every node with a short window from releasing: 144 GB an hour. Each node gets the start of what *it* has and another is missing.
For the same reason only holds, and not windows, are fetched on behalf of others.

**Lost, or never there.** A window that was lengthened covers log that nobody has, and that is no loss. Three ways to tell:

1. A start offset for each window in the configuration. It needs a further epoch after each such change, and a report from everyone.
2. A watermark of what nobody claimed. A size bounds a position and a trim an offset, so the minimum of two windows is too low, which invents losses.
3. The set of *owed* log: what existed while a window covered it. It is an input and an output of the function, and part of the ledger. Chosen.

Three races would have invented losses, and each has a rule. A report from before a window grew may list log that is already released, so only reports of the
current epoch add to the owed log. A standby may know that log is older than the primary does, so it releases by the earlier of both measures.
A stored ledger may be a minute old, so a new primary cuts it by its age windows two minutes ahead.

**The end of a window that only one member has.** The guard used to allow that removal while shorter windows still had the records, which were gone seconds later.
It now needs a holder with a window as long. Windows in different units are never as long; `standby set NAME history default` is the way out, and is
allowed while the policy's window covers everything.

[history-ledger](history-ledger.md) has the faults that the simulator then found in this design, and [history-baseline](history-baseline.md) why the owed log left the ledger.

## Wrong guesses

- The guard for a shorter window first used the best lower bound of the policy's window as what the member goes on keeping. That needs an upper bound:
  4 of 300 seeds gave up a last copy, because the unsaved tail moved the window. The report now has both.
