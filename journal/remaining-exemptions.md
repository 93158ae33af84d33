# What the history checks still exempt

Two exemptions went, after 1,900 random seeds passed without them: the log of a member that resyncs, and a false loss of log that only a re-added member has. Two limits remain.

**Log that a restart brings back.** A release reaches the disk later than the primary, and an old disk image holds log that was released long ago. A node can therefore start
with log that it had reported as gone. Until it reports again, no other process can tell that run from one in which the log is gone, so `released` is allowed for that log alone.
To say `unavailable` instead, every node would have to do so for all released log in any window whenever one member is silent.

**A member that a node has not heard of.** A node answers by the epoch that it knows. The log of a re-added member counts from the epoch that added it.
