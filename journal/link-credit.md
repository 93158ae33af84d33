# Flow control on a link

## Problem

A standby with 32 MiB of unflushed log stopped reading its link, and TCP stopped the sender. If the cause was a full disk, the trim or removal that would free it arrived on the same
link, behind the log, and was never read. The simulator had no such limit, so no seed could find this.

## Options

| Option | Why not |
|---|---|
| Read on, and drop log while the disk is full | The sender must rewind its cursor, and wastes the link meanwhile. |
| A second connection for other messages | It loses their order with the log, on which fencing and truncation rely. |
| **The sender stops 32 MiB after the last acknowledged flush** | Chosen. The acknowledgement already carries that position, and the rule is in the state machine, where the simulator runs it. |

The credit now includes the log in flight, so a link carries at most 32 MiB in a round trip and a flush: about 450 MB/s at 70 ms. That was calculated, not measured. TCP's default windows are smaller.

A relay's link had no acknowledgements, and now has one for each quarter of the credit.

## A resync on a full disk

Joining again detaches the old log, which first flushes it. On a full disk that failed, the link was closed, and nothing told the standby what to release. If the detach succeeded, it was no
better: the log releases no detached range until its new part has a durable batch. Releasing sooner would need a manifest that names a first segment that does not exist. So a standby
with a full disk keeps its log and its link, and detaches once it has space.

## What went wrong

The simulator's first check was that a standby never gets log while it has its whole credit unflushed. A primary and a relay can each have a frame in flight, so the bound is on where a frame starts.
