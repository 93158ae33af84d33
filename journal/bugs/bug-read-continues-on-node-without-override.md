# A default read returned records that an override had removed

- **Found by:** a model tester of the clients.
- **Symptom:** a read took its end from the new primary, lost that connection, and continued on a standby that was cut off since before the override. It exited with 0, with the removed records in place of the acknowledged ones. `postgres restore --site` from such a standby exited with 0 and had 2 of 301 rows.
- **Cause:** the request bound its range only by offsets and by the previous record's term, which lay in the shared prefix.
- **Fix:** a request names the latest override that the client knows, and a node that lacks it answers `unavailable`. A read that names its node and no `MinOffset` is exempt, so an operator can still save what such a node has. Nodes of 0.4.0 ignore the field, so it needs no finalization. Over HTTP, a read on a standby has only the bounds that its caller passes.
- **Test:** `client.TestReadNamesTheLatestOverrideUnlessItAsksForOneNodesLog`, `readview.TestNodeThatLacksTheReadersOverrideServesNothing`.
