# A careless operator on real processes

## The problem

At `9caaa5da337e`, routine commands lost records while `status` said complete and `check` said OK. The fault harness missed that: it issues only sensible commands,
and asks the product who has which log. `test/operator` issues any command at any time, and believes no report.

## The design

- **The ledger** has one promise for each window: the policy's, each member's and the archive's. It follows the appends and the committed commands. Its windows are a quarter
  too short, and it is read after each observation, so timing makes it miss a fault rather than invent one.
- **A window that ends without `--allow-history-loss` stays in the ledger.** The guard allowed that, so someone must have taken over its records.
- **Who has what is read from the files.** That also decides whether a wipe is inside the fault model, and what a flag or a limit excuses.
- **Each record is a function of its offset**, through `--expected-offset`, so an unknown outcome needs no bookkeeping.
- **Whether a command committed is read from `history`**, by its `--reason`. An exit status cannot say that after a timeout, and is itself checked.
- **Only the command line is used**, so `-binary` runs any release. The current status library would have called no old node complete.
- **Each seed draws its own weights**, and omits about a quarter of the actions.
- **Full disks are emulated** below the node's file interface. A tmpfs in a namespace dies with its process. Earlier binaries ignore that limit, so their runs have no full disks.

At first a violation ended the run. A false `complete` or `released` then hid every loss behind it, so each check now reports once and the run goes on.
Reads first took a lock that each command held, and so never overlapped one. They are now queued, and judged by the ledger before and after.

## It finds the faults of 9caaa5da337e

`go test ./test/operator -run TestSeededOperator -binary PATH -seed 1 -seeds 20`, on an overloaded machine: 13 of 20 seeds failed. A seed repeats the choices but not the timing,
and a few later changes to the checks were not run against that binary.

| Check | Seeds |
|---|---|
| `released`: a covered record is called released | 1, 3, 4, 5, 6, 9, 10, 11, 12, 13, 15, 18 |
| `read`: a read omits records and exits with 0 | 2, 5, 6, 9, 12, 15, 18 |
| `complete`: said of a member that lacks its window | 10, 18 |
| `copy`: nobody has a covered record | 2, 12 |
| `recovery`: the archive never gets its window | 2, 5, 6 |

An earlier set of actions also met an OK from `check` after a loss. Of the first eight scenario tests, seven fail on that binary, with lost records, a window with too few copies, a removal that should be refused, or writes that stay refused.
The eighth, on a hold in the archive across new primaries, passes there: those races need the simulator.

## What it found in the new retention

About 280 seeds of 50 to 100 steps ran while these were fixed. None lost a record that the ledger required.

| Fault | Fix |
|---|---|
| A member was `complete` just after a skip, a join or damage. Its directory was older, and offered nothing. | The primary says what nobody has, and the member needs that word for all that it lacks. |
| `status` showed `complete` for the previous window. | The report names its windows. |
| A missing segment file went unnoticed. | See [remembered damage](remembered-damage.md). |
| Records in a lagging member's unfinished segment were called released. | They are unavailable. |
| After `archive release`, a longer window's old records were called released while their holder was down, and a member without them complete. | See below. |
| A new member with a long window lost its hold at every join under `max_hold_bytes`. | The simulator found it too; a backfill is charged only with what it pins. |
| `witness replace` exited with 3, "no effect", after it had added the witness. | It exits with 1. |

The fifth showed in two seeds, and three guesses were wrong: a ledger that a new primary had not inherited, an age window measured too short, and a holder that
reported too much. The cause was in `RangeSet`. A window that starts at an offset gives a range a high first offset at a low position, a union kept that offset,
and the owed log carried it for good. A union now keeps the lowest.

## Where the test was wrong

It expected trimmed records through any node, copies on a member that was down, and archived records that had yet to be uploaded. It judged a read by a window that was set after the read began, and a status from
before a skip by the disk after it. That last one is the likely, but unproved, cause of one false `complete`.
Seed 346 has since passed with 100 steps, as have 11 of 13 other seeds, and the simulator's check of `complete` failed in none of 38,000.

Two more failures were faults of the ledger:

- **Seed 611 (60 steps), `copy`.** The ledger held for a new archive all that the members' own windows covered. The archive has always been documented to start with the policy's window, and the 50 records had left
  every window. Older log is now required of the archive while a member's window covers it, and for good once the archive has stored it.
- **Seed 604 (60 steps), `copy`, `complete` and `released`.** A stopped member lost its disk, and a trim then deleted the other copies of its window. Until that member reports, no process can tell this from a trim
  that precedes the wipe. The product recorded the loss, after which `complete` and `released` are the documented answers. That bug has since been [fixed](bugs/bug-trim-after-unreported-disk-loss.md), and the ledger excuses no such loss.
  `TestTrimAfterAWipeKeepsTheWindow` has both orders of the report and the trim.

## Left open

- At a load average of 400 on 32 cores, one read of 30 MB did not end in 90 s. The cause was not established.
- Flipped bits are only in a scenario: the inventory cannot see them, and damage that nobody knows of may rightly be lost.
