# Appends over HTTP

The native protocol has a client library that takes care of retries. An HTTP caller has only curl or a few lines of its own, so the
interface itself has to make the obvious use the safe one.

## The retry key

The primary deduplicates by (producer, sequence), and forgets a producer after an hour of inactivity or when 65,536 others are more
recent. `NotBefore`, a saved offset known before the first attempt, lets it refuse a retry that it can no longer recognize.

| Option | Why not |
|---|---|
| An `Idempotency-Key` header, hashed into a producer ID | Each request would take a table entry. At 40,000 requests/s the table turns over in under 2 s, less than one failover, and evicts native producers too. Nothing carries `NotBefore`. |
| A producer name that the client chooses | A program that restarts at sequence 1 under the same name is told "saved" for records that were dropped as duplicates. |
| A random ID and a separate `not_before` parameter | A client that refreshes `not_before` for a retry stores it twice. |
| **A token from the server that holds a random ID and `NotBefore`** | Chosen. The server stores nothing, and there is no parameter to get wrong. It costs one request for each producer, and one more after it expires. |

`expired` and `stale_sequence` store nothing, yet their outcome is `unknown`: a client that reads `refused` resends under a new
producer, which duplicates an earlier attempt. A retry's body is not compared with the original, because the table has no checksum.

## No redirects

A 307 to the primary looks convenient, but `curl --fail` exits with 0 on a redirect that it does not follow, and a script then drops
the record. Standbys answer 421 with the primary's address in the body. Trying the finished API showed that the rule was
already broken: `http.ServeMux` redirected `//v1/records`, the result of a base URL that ends in a slash. It is now a 404.

## Bodies

`encoding/json` replaces invalid UTF-8 and lone surrogates with U+FFFD and keeps the last of two equal keys, so it would save records
that differ from those sent. `jsontext`, the tokenizer of `encoding/json/v2`, refuses both. Decoding 256 records of 1 KiB on one core
(`go test ./internal/httpapi -run '^$' -bench DecodeBatch`, one run on a busy machine):

| Decoder | MB of records/s | Allocations |
|---|---|---|
| `encoding/json`, base64 | 66 | 273 |
| `jsontext`, base64 | 270 | 14 |
| Length prefixes, converted in place | 21,800 | 0 |

End to end: three data nodes on one disk (64 KiB synchronous writes: 0.35 ms on average), TLS, 32 connections with one batch of 256
in flight on each, idempotent producers, every record read back. The load average was near 60 on 32 cores, which explains
the spread. Thousands of records/s in three alternating rounds of 3 s:

    go test ./test/httpapi -run '^$' -bench BatchedAppends -benchtime 1x

| Record | Native | HTTP, binary | HTTP, JSON |
|---|---|---|---|
| 1 KiB | 295, 341, 314 | 293, 350, 321 | 271, 293, 251 |
| 100 B | 1,223, 1,998, 1,214 | 1,291, 1,459, 1,283 | 1,312, 981, 932 |

The target was half the native rate. The binary body's worst round is 73% of native. JSON's is 49%, and its median is 86% at 1 KiB
and 80% at 100 B. No tuning followed.

## Memory

A request reserves memory for its body before it reads any, from one budget for bodies up to 1 MiB and another for larger ones. With a
single first-in, first-out budget, one waiting 45 MiB upload would hold up every small append.

Two mistakes in the first version:

- Each 24 KiB written renewed the write deadline, so a client that trickled could keep a 32 MiB batch in the node's shared read budget
  for hours. A transfer now has one deadline: 10 s and a second for each MiB.
- A 429 or 413 closed the connection with the body unread. Python's `http.client` sends the whole body before it reads, so 15 of 20
  concurrent 43 MB uploads ended in a TLS EOF: an unknown outcome in place of a refusal. The server now answers first, then discards the rest.

The budgets bound live memory, and the garbage collector adds to it. Peak resident memory of the primary, cumulative over one run:
299 MiB after 500 concurrent appends of 1 MB, 650 MiB after 20 JSON bodies of 43 MB, 896 MiB after 20 binary bodies of 32 MiB, and
1,124 MiB after 30 concurrent reads of two 16 MiB records.
