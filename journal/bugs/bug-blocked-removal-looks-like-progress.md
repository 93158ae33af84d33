# A removal that needed an operator looked like one in progress

**Found by.** The simulator with several logs, in 3 of 1,200 seeds.

**Symptom.** A log waited for good for a retiring replica "to leave the commit set", and was not marked as blocked.

**Cause.** The planner gave that reason before it looked for a cause. The primary keeps such a member while it has the only copy of a window, and while no other can take its place.

**Fix.** Both are named, with the operator's choices.

**Tests.** `placement.TestRetiringMemberThatCannotLeaveTheCommitSetBlocksItsLog`.
