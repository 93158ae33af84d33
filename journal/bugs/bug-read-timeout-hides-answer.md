# A read's timeout hid the node's answer

**Found by** a model's repeated runs of the tests on a busy machine.

**Symptom.** In 2 of 72 runs, a read that the node kept refusing as `unavailable` ended with a dial's `i/o timeout` and exit status 1.

**Cause.** From reading: a dial can fail at the read's deadline just before the context ends, and that counted as a failure of the node.

**Fix.** After such a dial the reader waits for its context to end.

**Cost.** None.

**Test.** `archive.TestTimeIsNotReleasedWhileItsOnlyHolderIsDown`, which shows it only under load
