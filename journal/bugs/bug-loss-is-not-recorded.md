# A loss of history was not recorded

**Found by** the simulator, whose check then exempted both cases, and by a model tester on real processes.

**Symptom.** The only holder of a long window lost its disk, and `check` was OK. Either the commit set had been unable to store `node.json` and had restarted,
or the window had been set while that holder was cut off.

**Cause.** The owed log was a value that each primary passed to the next through `node.json`, and only a confirmed holder's log entered it.

**Fix.** The witnesses store a [baseline](../history-baseline.md), from which any primary derives the owed log. The check has neither exemption any more.

**Cost.** One further epoch after a window has grown.

**Test.** `sim.TestLossIsRecordedAlthoughNoDiskHasALedger`, `sim.TestLossIsRecordedForAWindowThatItsOnlyHolderNeverKnew`.
