# Compression between sites

At Birchmoor's load, 41 MB/s, each remote site's three standbys draw 1 Gbit/s. The primary has a CPU target of 2 cores and is
near it, so compression had to be paid for once, not for each of six senders.

## Sharing

A stream compressor on each connection was never built: it multiplies the cost by the number of senders. Compressing each batch
as it is sealed would put the cost on the commit path, and a batch can be a single record.

Asynchronous senders already ship the same range at each tick, so the unit is the frame, 200 to 400 KB at this load. A ring of 16
frames is keyed by start position. The first sender compresses and the others wait for it. A late sender takes the cached frame
even if it could ship more, which keeps it aligned. The ring belongs to the term and holds saved log only, so nothing ever
invalidates it. A standby that is far behind compresses for itself.

The standbys' turns were later spread over a 5 ms period, to keep a burst from queueing ahead of a synchronous batch. Senders would
then stop at different positions, so at first compression turned the spreading off. Now a sender to another site stops at the saved
position of the period's start, which keeps both for at most 5 ms of lag.

A remote standby in the wait set gets uncompressed log, because it is on the commit path. A link must therefore have room for one
uncompressed copy while such a standby stands in.

## Codec

One core, 400 KiB frames, two runs. "Rows" is the text of `bench --compressible`. The WAL is 240 MiB from PostgreSQL 15 under
`pgbench -M prepared -c 4 -t 60000` at scale 10, starting at a checkpoint. Its first 64 MiB are rich in page images and its last are not.

| Data | S2: size, MB/s | S2 "better" | Zstandard, fastest |
|---|---|---|---|
| random | 1.00, 6500 to 6700 | 1.00, 3700 to 3900 | 1.00, 4300 to 4700 |
| rows | 0.39, 520 | 0.37, 260 | 0.21, 160 |
| WAL, all | 0.28, 840 to 900 | 0.25, 430 to 460 | 0.18, 270 to 320 |
| WAL, last 64 MiB | 0.51, 470 to 680 | 0.45, 230 to 370 | 0.35, 130 to 190 |

Both S2 and Zstandard were then built; commit c057326 has Zstandard.

## In the cluster

`dev up --direct-local` (9 data nodes), 41 MB/s of 1 KiB records, `wan_compression` switched alternately, three rounds of 4 s.
Bytes are the primary's `epochlog_replication_bytes_total`, less two copies for the local standbys. CPU is in cores, from `/proc`;
the standby's is the median of the three in west. Flushes took 0.5 to 1.6 ms. The 32-core machine was at a load
average of 35 to 240, so differences under 0.1 core on the primary are noise.

One writer (`append --format length`, paced, the last 156 MiB of the WAL):

| Data | Codec | To both sites, MB/s | Primary | Standby |
|---|---|---|---|---|
| random | off | 245 | 0.95, 0.86, 0.81 | 0.19, 0.15, 0.15 |
| random | S2 | 245 | 0.87, 0.85, 0.83 | 0.16, 0.15, 0.14 |
| rows | off | 245 | 0.87, 0.93, 0.83 | 0.16, 0.15, 0.15 |
| rows | S2 | 97 | 0.83, 0.85, 0.84 | 0.19, 0.17, 0.16 |
| WAL | off | 245 | 0.85, 0.89, 0.88 | 0.16, 0.15, 0.15 |
| WAL | S2 | 82 | 0.81, 0.87, 0.82 | 0.17, 0.17, 0.16 |
| WAL, earlier runs | off | 245 | 1.10, 0.97, 0.97 | 0.19, 0.15, 0.15 |
| WAL, earlier runs | Zstandard | 55 | 1.18, 1.10, 1.02 | 0.21, 0.21, 0.19 |

300 writers (`bench --rate 40000 --connections 300`, read back from west):

| Data | Codec | To both sites, MB/s | Primary | Standby |
|---|---|---|---|---|
| rows | off | 253 | 2.10, 1.87, 1.79 | 0.18, 0.15, 0.14 |
| rows | S2 | 112 | 2.08, 1.97, 1.92 | 0.19, 0.16, 0.16 |
| rows, earlier runs | off | 253 | 2.39, 2.34, 2.28 | 0.20, 0.16, 0.15 |
| rows, earlier runs | S2 | 112 | 2.73, 2.39, 2.46 | 0.23, 0.20, 0.19 |
| rows, earlier runs | Zstandard | 63 | 2.80, 2.33, 2.53 | 0.25, 0.24, 0.25 |
| random, earlier runs | off | 254 | 2.36, 2.37, 2.41 | 0.20, 0.19, 0.19 |
| random, earlier runs | S2 | 253 | 2.25, 2.32, 2.25 | 0.19, 0.16, 0.17 |

The earlier S2 build allocated a worst-case buffer for each frame; it now takes one from a pool. Zstandard ran in a cluster of
its own, after each round of the others. With the turns spread out, the bytes were the same, and the primary took 1.11, 0.96 and 1.01
cores on WAL without compression and 0.93, 1.04 and 0.94 with it; under 300 writers of rows, 2.26, 2.71 and 2.25 against 2.36, 2.38 and 2.50.

## Decision

S2, on by default. It takes a site from 1 Gbit/s to 0.33 to 0.45. The 0.08 core that it needs by the codec's own figures is about
what six senders save in TLS and copying: with one writer the primary's CPU did not rise. With 300 writers it was higher in seven
pairs of nine, by 0.1 core in the median. That is the price, and a primary that lacks it can turn the policy off. Zstandard
sends a third to a half less again, but needs 0.15 to 0.3 core by its own figures, and takes a standby close to its target of 0.3.

The guess was that incompressible records would need care. S2 skips them at 6 GB/s anyway, 0.006 core here. The backoff, 32 frames
after one that did not shrink by an eighth, matters at 400 MB/s and for data that compresses a little at full cost.

Compression before encryption lets the size of a frame depend on its content. Someone who can both write chosen records and
watch the link could learn about records of the same frame. `docs/reference/configuration.md` says when to turn it off.
