# Protocol version 2: checksums from the client, log IDs, and room to grow

## Problem

The Go client of c337096ee795 stored wrong bytes. `Conn.Send` wrote a large frame in pieces of 1 MiB, and a `Write` from another
goroutine could land between two of them. The primary computed the first checksum, so the damaged record was saved, replicated and
verified like any other. With two writers of 0.8 to 6 MiB, four of small records and a `GetBounds` every 15 ms on one client, 12 of 150
appends read back wrong.

Two things were missing: a connection that cannot have two writers, and a check that would have noticed.

## One writer

| Option | Decision |
|---|---|
| A writer goroutine and a queue for each connection | No. It adds a thread hand-off to every small append and reply. |
| A comment that one goroutine at a time may send | That was the state that failed: the embedded `Write` of crypto/tls was not covered. |
| One lock for the whole call, with `Write` as an alias of `Send` | Chosen. `TrySend` must not block, so when it finds the lock taken it leaves a copy, which the next holder sends first. |

## From the client's checksum to the batch's

The primary verifies the payload on the connection's goroutine, copies it into the open batch, and checksums the batch later. A pooled
buffer that is reused too early would be damaged between the two checks, and sealed as valid.

| Option | Decision |
|---|---|
| Store the client's checksum in the entry | No. It changes the stored format, and costs four bytes an append. |
| Derive the batch's checksum from the clients' by combining CRCs | No. Damage would be found only by a standby, once the primary's log had it, and a combination costs more than the CRC of a small record. |
| Compare the payloads with the clients' checksums again, after sealing | Chosen. One more pass over bytes that are in the cache. A mismatch means that the process's memory is wrong, so it halts before the batch reaches the log. |

A mismatch on arrival is final, not retried: the likeliest cause is the client's own buffer, which a retry would send again.

## Extensions

A binary body starts with the length of its fields. Fields after the data were considered, but the node admits an append from its
first 16 KiB, before the data has arrived. Varints would save about 20 bytes, but a Ship's prefix is written before its length is known.
An Append's fixed part grew from 48 to 54 bytes, and a result's from 24 to 42, because it names its log and producer.

The frame reader skips optional types itself, so no caller can forget to. That made the client's test for "a whole frame is buffered"
wrong, since the frame might be a skipped one: it is now `wire.HasFrame`.

The log `default` has ID 0, so stored data and JSON bodies need no new field for it.

## Finding the damage

The embedded frame is five bytes, `00 00 00 00 09`, which sparse binary data contains all the time. But it can lie only where a piece
ended: at a multiple of 1 MiB of the write, which began with up to 256 KiB of the same producer's preceding appends. The log has their
sizes. `inspect --find-embedded-frames` tries only those indexes. On the log above, whose records were mostly zeros, it listed all 12 appends, and
one more that the writer had not recorded as wrong. That log is gone, so the cause is unknown. Sparse data can match by chance, with a byte of 9 after
four zeros, or with zeros that end the payload within four bytes of a piece's end. In two later runs that compared every stored record with what was sent, one random and one
mostly zeros, it listed exactly the 55 and 53 corrupt appends of 160.

## The upgrade

A development cluster of seven processes and 700 MB, written by c337096ee795: 0.4 s from `dev down` with the old binary to a saved append with the
new one, in one run. Old and new clients were each refused by the other's nodes within 40 ms, with both versions in the message.
