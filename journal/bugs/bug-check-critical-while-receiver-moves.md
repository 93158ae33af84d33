# `check` was critical during a switchover of an attached log

**Found by.** An independent model tester of the PostgreSQL connector.

**Symptom.** It said that the database was not attached, for the milliseconds in which the receiver moved.

**Cause.** It asked again only about a log that accepted no writes.

**Fix.** It also asks again while the receiver has yet to report a problem, or waits for the slot.

**Cost.** Such a check takes up to 2 s longer.

**Test.** `admin.TestCheckAsksAgainWhileTheReceiverConnects`
