# Damage that outlasts a restart, and its replacement

## The problem

A node counts as a copy of whatever `ListIntactRanges` returns. At `9caaa5da337e` that was wrong in four ways:

- Damage in a detached range was in a list of its own, in memory only. After a restart the range was intact again, and the guard let the last good copy go.
- That list was dropped when the range joined the log.
- Damage in the main log was stored, but counted again only once the node served reads.
- A missing file in a detached range was never noticed, and the scrub, `verify` and reads by time skipped those ranges.

## The design

**One list** has the exact damage of every range. `GetDamage` shows the part from `First` on, which a peer repairs batch by batch. The scrub, digests and the
search by time run on a view of one range at a time, so they have no case for detached log.

**Remembered damage is a second list.** The obvious way was to scan the stored segments in `Open`. But a node with known damage is not appointed, so
a restarted cluster could be left without a primary over old history. `suspected` therefore only withholds segments from `ListIntactRanges`, until they have been read again.
`scrub.json` keeps its format, and is now written when damage is found, not up to a second later. It cannot be written on a volume without a free block; the scrub tries again each second.

**A missing file costs its own segment.** A segment ends where the next name starts, so a missing file used to condemn its predecessor too. The predecessor's index has its true end,
and recovery now lists a segment without a file there. Without that index the predecessor stays condemned, because the end of its valid batches may be the start of damage.

**A replacement is one rename**, and the manifest does not change. Rewriting in place through the doublewrite file, as `Repair` does, would write each byte twice and exclude flushes throughout.
One trap: a repair's patch has whole blocks, with any other damage in them, and recovery would write that over the new file. So a replacement first empties the doublewrite file if it names that segment.

## Cost

Start-up now opens each detached file for its size, and scans the last segment of each detached range, which has no index. That grows with the detached log, though not with the main one. It was not measured at 10 TB.

## What was missed at first

The manifest lists the segment of the saved point even if its file is gone. The chain of names was then unbroken, so if a later segment existed nobody looked at the file.
[The seeded operator](seeded-operator.md) found that within 40 seeds, as a member that was `complete` without a file. The crash tests had always put the saved point in the last segment.
