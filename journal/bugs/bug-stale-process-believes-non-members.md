# A client or process with stale files believes servers that are not members (partly open)

Clients and empty processes now [learn revocations and removals](../learned-revocations.md), which leaves of "Still open" only the case in which no other server answers.

- **Found by:** a model that read the journal and the documents.
- **Symptom:** a process that had been isolated for 5 s accepted a configuration, and so a trim, from a witness certificate that was never added. One with an empty disk believes a removed
  witness that its file lists, and a client a revoked server that its context does not list.
- **Cause:** to such a process, a new member and a non-member looked alike: each is a valid certificate that its files do not rule out. See [authority](../authority.md).
- **Fix:** the witnesses share an Ed25519 key in their Raft state, which only an added witness receives, and the configuration has the public key.
  Each announcement carries a signature of its sender's name. A process accepts an unknown witness only with that, or if its `config.toml` lists it.
- **Cost:** the witness file holds a secret. A restore from a data node replaces the key, so a process that missed it and knows no current peer needs a current `config.toml`.
  So does one whose stored configuration predates the key.
  A process with an empty disk has no key, and believes only the witnesses in its file. If all others there were replaced, it waits until the file is updated, as `status` says.
  It once believed any witness after 5 s, but it is a member, so the others would accept what it had been told.
- **Still open:** a client, and a process whose disk is empty, believe the servers in their files.
  A server that was removed or revoked after the files were written can send exactly the messages that it sent before. The files are the same too, so no rule can accept it then and refuse it now.
  Only a proof that expires could, and then no client could connect without a majority of the witnesses.
- **Caused by the fix, and open:** such a process once rejoined with no command after every other witness in its file was replaced. Its files predate the successors, and a certificate that was never added
  can send all that they send, so it must accept both or neither. A key in its bundle would not help existing bundles, or after a restore.
  `sim.TestNodeRejoinsAfterItsKnownPeersWereReplaced` (empty disk) and `sim.TestEmptyWitnessRejoinsAfterItsListedPeersWereReplaced` are expected to fail.
- **Test:** `authority.TestNodeWithoutTheWitnessKeyAcceptsOnlyItsSeeds`, `authority.TestEmptyNodeAcceptsOnlyItsSeeds`, `witness.TestEmptyWitnessIgnoresAWitnessThatWasNeverAdded`, `sim.TestIsolatedNodeIgnoresAWitnessThatWasNeverAdded`, `witness.TestIsolatedWitnessIgnoresAWitnessThatWasNeverAdded`, `witness.TestGroupKeySurvivesARestartAndIsReplacedAfterARestore`.
  `authority.TestStaleNodeBelievesOnlyCurrentWitnesses` and `authority.TestClientWithAnOldContextRefusesARevokedServer` are expected to fail.
