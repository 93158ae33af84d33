# A stalled upload was called malformed

**Found by.** A model tester of the core, from reading the code.

**Symptom.** An HTTP append whose body timed out got status 400, after which a client does not retry.

**Cause.** Every failure to read the body counted as an invalid one.

**Fix.** A timeout gets status 503 `unavailable`, with the outcome `refused`. net/http reports a timeout in a chunked body's trailer as a syntax error, so any failure after the deadline counts as a timeout.

**Cost.** None.

**Test.** `httpapi.TestStalledBodyTimesOutAndClosesConnection`, `httpapi.TestStalledTrailerIsRefusedAsUnavailable`
