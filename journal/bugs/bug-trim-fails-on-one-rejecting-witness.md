# One witness address failed every `Trim`

**Found by.** A model tester that checked a record of clients' requests.

**Symptom.** With an expired certificate on the first witness, or another cluster's witness at its address, each call was refused.

**Cause.** Any rejection ended the call.

**Fix.** It ends only once most known witnesses have rejected it for 1.5 s, and each known process was asked for the configuration.

**Cost.** A client with an invalid certificate gets its error about 2 s later.

**Test.** `TestTrimFailsOnlyIfMostWitnessesRejectIt`
