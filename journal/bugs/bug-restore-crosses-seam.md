# Two servers shared a timeline, and a restore mixed their rows

**Found by.** A model tester of the PostgreSQL bridge.

**Symptom.** A copy that had written records of equal lengths, and had recycled them, attached with `--allow-fork`. With a checkpoint in the same second it needed no flag.

**Cause.** Neither the flag nor a checkpoint proves anything, and no later check can see such a seam.

**Fix.** On the same timeline, a server at another address than the last source needs the slot, an equal commit or 16 MiB of equal records.

**Cost.** Such a database must be restored from the log. [A later fix](bug-unproven-server-attaches.md) covers the last source's own address, and new timelines.

**Test.** `TestPostgresRefusesAnUnprovenServerAtAnotherAddress`
