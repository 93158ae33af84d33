# The fence overlooked a standby with the receiver's name

Fixed since [the fence passes only on proof](../postgres-fence-proof.md), which replaces the design below. Each walsender of that name that has confirmed WAL counts, unless its PID or its command shows that it is a receiver's. Test: `TestPostgresFenceSeesPgReceivewalWithTheReceiversNameAndSlot`.

**Found by.** A model, from reading the code.

**Symptom.** While no receiver streamed, a standby named `epochlog` acknowledged commits, and the fence exited with 0.

**Cause.** The check of a detached primary ignored that name, since the walsender of a receiver that is cut off has it too.

**Fix.** It ignores only a connection whose command has the keyword `PHYSICAL`, which neither a walreceiver nor `pg_receivewal` sends. If it cannot see a `START_REPLICATION`, it ignores only the last receiver's role. It never ignores one that shows a replay position.

**Failed attempts.** None. A standby of the receiver's role is still overlooked by a fence that logs in as another role without `pg_read_all_stats`. With `track_activities = off`, so is one of that role by any fence without that privilege, and a `pg_receivewal` of that role by every fence.

**Cost.** A spare receiver with another role than the last one can be taken for such a standby while it checks a fenced server.

**Test.** `TestPostgresFenceSeesAStandbyWhoseCommandIsNotTracked`, `TestPostgresFenceSeesAStandbyThatTakesTheReceiversName`
