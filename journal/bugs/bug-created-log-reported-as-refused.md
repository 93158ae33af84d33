# A committed creation was reported as refused

**Found by.** The simulator with several logs, in 8 of 700 seeds.

**Symptom.** A request whose placement had an empty map of replicas created its log, and was answered "request ID was used for another change".

**Cause.** The witness compares the encodings of the request and the committed change. `omitzero` keeps an empty map and omits a nil one, and decoding turns the first into the second.

**Fix.** `Placement.IsZero`.

**Tests.** The simulator draws such placements. `topology.TestEmptyPlacementEncodesAsNone`.
