# The writer fence

## Problem

A conditional append was the only way to keep one writer. A new leader had to win a race for the end of the log: against a live writer at 40,000 records/s
that took 2 to 6.5 s and up to 1,265 conflicts. A deposed leader could also still trim, because trims go to the witnesses and had no condition.

## Options

Only the second was built. The first was rejected on paper.

| | An entry in the log | An epoch of the log's configuration |
|---|---|---|
| One takeover | One commit of the log | One commit of the witnesses, then a barrier at the primary |
| Without a witness majority | Works | Refused, as a failover is |
| Trims | Must move to the primary, which proposes them, and a fence must wait for a proposal in flight | Stay where they are. `Apply` orders them with fences |
| Stored log | A new entry without an offset, a field in checkpoints, waiters by position, and both in the replay | Unchanged, and so are released readers |
| An override to a lagging standby | Loses the entry. A term in the token stops the older tokens, but a log that loses its first fence admits writers without one | Keeps it |
| Who fenced | Not recorded | In `history` and the audit trail |

The plan was the first. The row on overrides decided: "no append without a token" needs a flag in the configuration in any case, and with the flag there, the entry adds only
a faster fence and one that works without the witnesses.

## How it works

- `Configuration.WriterFence` has the token. The primary compares it after deduplication, so the retry of a stored append succeeds.
- The witness that has committed the fence asks the primary for the log's end (`ConfirmFence`). The primary answers once it has that epoch, and all that it has sequenced is saved under a confirmed term.
  Only then is the token handed out. So a primary that can confirm its term knows every token, and a refusal waits for that confirmation instead of comparing epochs.
- Trims are refused from the commit on, and appends from the moment the primary adopts the epoch. Both precede the fence's return.
- A fence that a later one has overtaken still succeeds, with a token that is already invalid. Its caller could not tell that from a fence just after its return.
- The token has no term. Any change of `ForcedTerm` clears it instead, which also covers lost epochs. Its hash covers the cluster, the log and the request, since epochs repeat across all three.
- The archive records only whether there is a fence, and a restore sets one without a token.
- A fence skips the status round of other changes, and counts in the history as an automatic change, so that frequent takeovers evict no operator's change.
- An admin gets no exemption. A script that trims by schedule would otherwise be the deposed writer again. The admin sets a fence, or lifts it.

## Numbers

`go test ./client -run '^$' -bench Takeover -benchtime 20x`: a fence and the new writer's first append, with records of 100 bytes. All processes shared six cores with other tests,
at a load average above 200. A flush took 0.2 to 0.3 ms, and 1.2 to 1.6 ms at the 99th percentile. Each cell has the median and the maximum of three runs, in ms.

| The former writer offers | Median | Maximum | An earlier set, under heavier load: median | Maximum |
|---|---|---|---|---|
| nothing | 34, 36, 38 | 75, 66, 109 | 54, 29, 23 | 155, 74, 43 |
| 40,000 records/s | 33, 44, 44 | 62, 57, 87 | 42, 56, 49 | 63, 143, 98 |
| 400,000 records/s | 40, 35, 51 | 66, 172, 126 | 118, 155, 99 | 209, 313, 391 |

No takeover met a conflict. An idle machine was not measured.

## Checks

1,200 seeds of `TestRandomFaultsWithWriterFences` passed, with 12,982 takeovers, 1,097 failovers and 194 overrides with data loss. These errors were planted in the product:

| Error | Found by |
|---|---|
| The primary accepts any token | The random seeds, and `fault.TestWritersTakeOverAcrossAFailover` |
| The cursor is the saved end, not the sequenced one | The random seeds |
| Trims ignore the token | The random seeds |
| An override keeps the token | Only `TestOverrideKeepsTheFenceAndInvalidatesItsToken`, not the first 30 seeds |
| The primary answers before it has the epoch | Not the first 30 seeds. `TestWriterFenceWaitsUntilThePrimaryKnowsIt` was written for it |
| A restore drops the fence | `archive.TestRestoredLogKeepsItsWriterFence` |

## Wrong guesses

- The first test of `examples/kvstore` let four stores fence again whenever they were refused. They deposed each other between the replay and the append, and 80 increments took 70 s to over 90 s.
  A fence is no lock: the latest wins, so the application must elect its leader first.
- An append without a token that is refused is not always *refused* for its caller. An earlier transmission may still arrive after the fence is lifted, so that outcome stays unknown. With a token it can be definite, but the tester saw many that ended as both unknown and fenced around failovers. None of those was stored.

## Where an atomic append ends

The log stores one entry for each request, and the Go client puts concurrent or pipelined appends into one request. Exact ends would need a new field in every entry, or no shared requests.
Readers are told where an entry ends instead. That is always the end of an append, which is all that it takes never to apply half of one, and it works on log that is already stored.
