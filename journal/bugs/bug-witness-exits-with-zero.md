# A witness exited with status 0, and a change timed out with lagging witnesses (not reproduced)

- **Found by:** a model that ran the tests on a shared machine. Each was seen once, and no log remains.
- **The exit:** `Server.Serve` returns nil only after its context has ended, which takes SIGTERM or SIGINT. Every other end is an error of the disk or the listener, with status 1.
  So a signal from another program is the only cause that the code allows. The last log line, `stopped`, names it.
- **The timeout:** the command could send its change to a follower with a slow link to the leader. It has asked the leader first since adbb7dc.
- **Test:** `witness.TestRemovedWitnessServesUntilItsContextEnds`, `witness.TestServeReportsAnAddressInUse`, `witness.TestLaggingMinorityDelaysNoChange`.
