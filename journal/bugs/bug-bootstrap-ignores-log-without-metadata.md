# `bootstrap` took a node without metadata for empty

- **Found by:** an independent model tester, with an old copy of `genesis.json`, empty witnesses, and nodes that had lost only the file `metadata`.
- **Symptom:** it founded a second cluster with the same ID over the nodes' logs. With one node it reported success. With three, the first primary stopped with "batch does not continue the log".
- **Cause:** a process counted as empty if it knew no configuration.
- **Fix:** a node with any log, or whose replica has failed, is not empty.
- **Test:** `deployment.TestBootstrapStartsAClusterOnlyOnce`.
