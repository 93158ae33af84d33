# A read by time called existing log released

**Found by** model testers of history and of the clients.

**Symptom.** `--since` failed as `released` if the holder was down, if a gap followed the holder's log, or on an unconfirmed node that was still copying.

**Cause.** The node asked only the holders of two offsets, and took the lack of a holder for a release.

**Fix.** It asks every holder of log that it lacks, and then the archive. Each answer narrows the range of offsets in which the time is, and it is `released` only if none of that range is claimed. A holder whose log ends before the time no longer supplies its end as the start. The unconfirmed node was already right once history was accounted from a baseline. `read` exits with status 3 for `unavailable`, by time as by offset; its message tells the two apart.

**Failed attempt.** The first fix counted a holder's reported ranges as searched. A holder that had released them since its report then hid the one that had them, which `archive.TestTimeIsNotReleasedWhileItsOnlyHolderIsDown` showed on a busy machine.

**Cost.** A time that is released is `unavailable` while any holder of earlier log is unreachable.

**Test.** `reads.TestTimeIsReleasedOnlyIfAllClaimedLogWasSearched`
