# A client or process with stale files believes servers that are not members (open)

- **Found by:** a model that read the journal and the documents.
- **Symptom:** a process that has been isolated for 5 s accepts a configuration from a witness certificate that was never added. One with an empty disk believes a removed
  witness that its file lists, and a client a revoked server that its context does not list.
- **Cause:** to such a process, a new member and a non-member look alike: each is a valid certificate that its files do not rule out. See [authority](authority.md).
- **Rejected, without being built:**
  - Believing only listed witnesses. A node could then not rejoin after its known peers were replaced, which is promised. An empty disk would gain nothing.
  - Letting clients learn revocations from servers. The revoked server could revoke all others.
  - A chain of configurations signed by the witnesses would reject a certificate that was never added. It needs a new stored format, and does not stop a removed majority.
- **Test:** `authority.TestStaleNodeBelievesOnlyCurrentWitnesses`, which is expected to fail.
