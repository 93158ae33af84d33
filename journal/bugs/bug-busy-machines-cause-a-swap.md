# Busy machines cause a needless swap (open)

**Found by** the simulator.

**Symptom.** If every node pauses for up to 80 ms now and then, a synchronous standby is replaced by one that pauses as often. It happened within 4 s in each of 30 seeds.

**Cause.** A frozen standby must be replaced so early that writes wait for at most 60 ms (`TestStalledSynchronousStandbyIsReplacedQuickly`). Until then, the first pause of 80 ms in a quiet cluster
gives the primary exactly the same events as a freeze. So no selector can replace the one and keep the other, and a proposal cannot be withdrawn. Only the repetition can be avoided, which the cooldown does.

**Failed attempt.** A stall had to last four times as long as the longest delay of any other member in the last 8 s. 21 of 30 seeds still swapped, 15 of them in the first 1.5 s, before there was such a delay.
A single flush of 50 ms would also have made every freeze in the next 8 s cost 200 ms. It was not kept.

**Repeated swaps (fixed).** 2 of about 150 seeds swapped two or three times. Three or four more pauses of the replaced standby in its 2 s of review added up to 200 ms of excess, so its fault passed for real, and no cooldown began.
A standby whose median delay is normal now needs 600 ms, and 400 seeds pass. The cost: a real fault of fewer short stalls starts a cooldown. `TestSelect` has the case.

**Test.** `TestBusyMachinesCauseNoChurn` allows one swap as a known issue, and no second one. So does `TestSlowMembersDoNotHideEachOther`: if the whole commit set becomes slow during a batch, that batch can be slow on one standby alone (seed 1009, 1 of 60 seeds).
