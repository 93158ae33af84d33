# The simulator expected the loss of log that no window was owed

**Found by.** `TestRandomFaultsWithManyLogs`, seed 780249.

**Symptom.** "A window has lost offset 0, and no loss is recorded", when a dead, retiring node left just after another member's window became `until_trim`.

**Cause.** The check was wrong. The node had been removed, was added again with its old disk, and died before it reported. An operator removed it with
`--allow-history-loss`, and it stayed until its other logs had drained. Meanwhile the members released offsets 0 to 91, which no window covered.
The window grew after that, and its baseline rightly had those offsets as absent. No process knew of the copy, and the node had not learned of the window.

**Wrong guess.** That the later guard of a draining node had let it go. It left by the operator's permission.

**Fix.** A departure is no loss for log that the node has not reported, that the baseline has as absent, and that no fault destroyed. The check for a destroyed
disk already left out unreported log. A departure without permission is checked as before.

**Test.** The plan `TestRandomFaultsWithManyLogs-780249.json`
