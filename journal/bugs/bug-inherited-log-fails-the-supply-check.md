# The simulator took a fetch of inherited log for a violation

**Found by** seed 1799556709 of 14876c23: "n6 supplies log that is not its saved log".

**Trace.** An override appointed n5, whose log ended at offset 231 and was saved up to 205. A finished segment in between had a flipped bit, and no attached node had it.
So n5 moved the start of what it can ship past that segment. When the deposed primary n6 attached, n5 offered its log to n4, which ended at 218. n4 fetched log that nobody had saved yet.

**Cause.** The check, and a comment in `reviewOffer`, assumed that all log before that start is saved. The fetch is safe: both ends follow the same term, so the bytes are those of the
primary's log, and a standby serves nothing beyond the saved offset. A candidate for the commit set holds such log all the time.

**Fix.** The check admits exactly this: a batch that an override's appointee has inherited, in or before a segment in which one of its bits has flipped.

**Test.** `sim.TestStandbyFetchesInheritedLogThatTheAppointeeCannotSupply` fails with the former check.
