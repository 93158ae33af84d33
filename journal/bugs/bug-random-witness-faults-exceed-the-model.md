# The random test of the witnesses exceeded its fault model

- **Found by:** a sweep of `witness.TestRandomFaults` beyond its default seeds.
- **Symptom:** with seed 92, one of five witnesses was removed, two of the other four had empty disks, and no leader was elected.
- **Cause:** the test emptied the second disk while the removal was pending, and counted five voters. The [fault model](../../docs/internals/simulator.md#the-fault-model) needs an intact majority
  both before and after a pending removal. The witnesses were right to wait for `--trust-disks`.
- **Fix:** the test skips exactly those replacements of a disk that leave no such majority. Its assertions are unchanged.
- **Test:** `witness.TestRandomFaults` with `-first-seed 92 -seeds 1`.
