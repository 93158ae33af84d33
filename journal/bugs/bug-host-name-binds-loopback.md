# A process listened on loopback without a message

**Found by:** a model tester of deployments.

**Symptom:** Where `/etc/hosts` maps the host's own name to 127.0.1.1, as Debian's does, a process with that name as its `address` started normally, and no other host could reach it.

**Cause:** It binds its `address` by default, and nothing looked at the result.

**Fix:** Such a process exits with the cause and the remedy. Binding every interface instead would open a port that the operator did not name.

**Cost:** A cluster on one machine that uses such a name needs `listen_address`.

**Test:** `TestHostNameThatResolvesToLoopbackIsRefused`.
