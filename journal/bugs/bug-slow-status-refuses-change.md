# One slow status reply refused a change

**Found by.** The tests of the client, under the race detector on two busy cores.

**Symptom.** `switchover` and `standby remove` exited with 3 and `no reply within 1s`, while every node was working.

**Cause.** The guards took one missed timeout for an unreachable member.

**Fix.** Before a refusal with an unreachable member, the witness collects the status again, with a timeout of 3 s.

**Cost.** A refusal because of a frozen member takes 3 s longer.

**Test.** `TestSlowStatusReplyDoesNotRefuseAChange`
