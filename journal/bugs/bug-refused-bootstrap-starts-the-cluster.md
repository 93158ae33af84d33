# A refused `bootstrap` started the cluster

**Found by** a model tester (`refused-bootstrap-starts-the-cluster`).

**Cause.** The command delivered the first configuration to each witness whose ticket matched, and returned the refusal of one that had restarted.

**Fix.** It reads all tickets first. It refuses, and sends nothing, if no witness has a configuration and the unchanged ones are no majority. Otherwise it delivers to those and waits for writes.
A restarted witness still gets nothing, and the others admit it.

**Cost.** None.

**Test.** `deployment.TestBootstrapIsRefusedOnlyIfItStartsNothing`.
