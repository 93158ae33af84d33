# A healthy primary was deposed for a creation that had failed once

**Found by.** The simulator with several logs, in 2 of 1,200 seeds, by its check of votes.

**Symptom.** The host of a new log's primary failed to create the files, succeeded at its retry, and led the log. The witnesses then replaced it, although it answered and was healthy.

**Cause.** A replica that is not open has an empty report. The detector took that for another opening, a verdict that it never withdraws. But a failed creation uses up no incarnation, so the appointed opening was still to come.

**Fix.** A failed opening uses up its incarnation, so the verdict is true. Letting the detector withdraw that verdict also worked, and was taken out again as a second rule for one case.

**Tests.** The simulator's check of votes, with its fault of one log's files.
