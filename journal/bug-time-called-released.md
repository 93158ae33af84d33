# A read by time called existing log released

**Found by** model testers of history and of the clients.

**Symptom.** `--since` failed as `released` if the holder was down, if a gap followed the holder's log, or on an unconfirmed node that was still copying.

**Cause.** The node asked only the holders of two offsets, and took the lack of a holder for a release.

**Fix.** It asks every holder of log that it lacks, and then the archive. The time is `released` only if all claimed log has been searched. A holder whose log ends before the time no longer supplies its end as the start. The unconfirmed node was already right once history was accounted from a baseline. `read` exits with status 3 for `unavailable`, by time as by offset; its message tells the two apart.

**Cost.** A time that is released is `unavailable` while any holder of earlier log is unreachable.

**Test.** `reads.TestTimeIsReleasedOnlyIfAllClaimedLogWasSearched`
