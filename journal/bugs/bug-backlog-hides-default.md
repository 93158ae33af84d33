# A backlog hid a default between two changes

**Found by.** An independent model tester of the PostgreSQL connector.

**Symptom.** A default was set and reset while the log was down, with much WAL in between. A connection kept it, and nothing reported that.

**Cause.** Each change got a check of its own, whose snapshot already included the next one.

**Fix.** A change stays stored until the stream has reached the flushed end of the check that includes it. A second change before that point makes the connections of that time `unverified`. So does a later one that the same snapshot includes, as an asynchronous commit can be.

**Cost.** The check of a change also waits for the log to save the WAL before it, up to 500 ms at a time.

**Test.** `TestPostgresBacklogHidesNoDefaultBetweenTwoChanges`, `commitcheck.TestChangeEndsOnlyWithACatalogThatShowsItsResult`
