# The doublewrite file could keep a small volume full

**Found by** a model reviewer, from a simulator scenario whose load had been bounded.

**Symptom.** Appends were refused although all releasable log was released.

**Cause.** The file grew to the largest flush or repair, and never shrank.

**Fix.** A flush does not grow it into the reserve, and maintenance shrinks it once the volume is down to the reserve. The scenario has its unbounded writers again.

**Cost.** Near the reserve, a large flush takes two syncs.

**Test.** `TestDoublewriteFileDoesNotKeepAVolumeFull` and `TestAbsentStandbyPinsNothingAndReturnsFromTheArchive`.
