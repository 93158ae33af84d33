# One batch made a segment of 27 times segment_bytes

- **Found by:** seed 21 of `sim.TestAbsentStandbyPinsNothingAndReturnsFromTheArchive`.
- **Symptom:** writes stopped for good on disks of 128 KiB, with a window of 8 KiB and a working archive.
- **Cause:** after 3 s of refused writes, 105 queued records became one batch, and so one segment of 111 KB. A batch was sealed at 256 KiB, whatever `segment_bytes` was.
  The window started in that segment, and could not move on without further writes.
- **Fix:** a batch is also sealed at `segment_bytes`.
- **Cost:** none with segments of 256 KiB or more.
- **Test:** `replication.TestBatchIsFullAtTheSegmentSize`.

Seed 23 of `sim.TestNewArchiveMakesNoNodeCopyALongerWindow` failed in the same run, but that test was wrong. It took the first offset of one node, while another with the same window had yet to release one more segment.
The archive rightly starts at the lowest of them, which the test now expects.

The fix changed the run of seed 269, and showed an error in the simulator's check of recorded losses. A loss of the offsets from 3356 on had position 0 as its lower bound, and the check
demanded a cause for offset 195. It now applies both bounds of each range.
