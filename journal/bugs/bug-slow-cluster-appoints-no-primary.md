# A cluster that was short of CPU never appointed a primary

- **Found by:** CI, with the race detector on a starved machine.
- **Symptom:** after a start or restart of every process, no primary was appointed in a minute or more, although the same cores could run the idle cluster. Two clusters on one core showed it in each run.
- **Cause:** a cluster without a primary sent many times the messages of a healthy one, and more the later the answers were. Each unconfirmed node polled every witness ten times a second,
  and each poll cost a Raft read with a heartbeat to every witness. A round repeated its requests on every tick, and every witness relayed a probe to each member that was late.
- **Fix:** a witness keeps one read in flight, and the reads that start meanwhile share the next. A round backs off to 250 ms, and an unconfirmed node to 400 ms.
- **Cost:** a read may wait for one more round trip. After a long wait, an appointment can come up to 650 ms later.
- **Limit:** cores that cannot carry the probes and heartbeats of a healthy cluster may still appoint nobody.
- **Test:** `witness.TestConcurrentReadsShareTheirMessages`, `witness.TestWaitForSilentMembersBacksOff`, `authority.TestUnconfirmedNodeBacksOff`.
