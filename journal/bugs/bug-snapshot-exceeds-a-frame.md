# A snapshot above one frame admitted no witness

**Symptom.** The histories may hold 65 MiB, and a control message could have 17 MiB. With enough reasons that do not compress, a restarted witness never got its snapshot.

**Fix.** A message from a witness may have 1 GiB, the bound of the snapshot's decoder. It already travelled in parts, and memory grows only with the bytes that arrive.
A data node's limit is unchanged. Smaller histories were rejected: the records and deletions of 10,000 logs can exceed a frame without them.

**Test.** `transport.TestMeshCarriesASnapshotThatExceedsAFrame`. `TestMeshRefusesPartsBeyondTheLimit` now connects as a data node.
