# Revocations depend on no clock, and clients learn them

## A revocation by name

A certificate without `supersedes` was compared by its time of issue, so one from a clock that was ahead, or an external one whose validity had not begun, survived `cert revoke NAME`.
Now a certificate passes only if it states that it supersedes the revocation. For an external authority, `cert renew` puts that in a new signing request, with a new key.

**Cost.** A revocation from before the upgrade now also covers a later certificate without the parameter. A flag on new revocations would have avoided that upgrade step, but context files
copy revocations, and released clients refuse an unknown key. It would also have left the old revocations with the bug.

**Generations.** 14876c23, when it renewed an older certificate without a witness majority, copied that one's time of issue into `supersedes`. If that time was still in the future, the certificate
escaped later revocations. Each revocation of a name now has a `Generation`, one more than the last, and a certificate passes only if it also states at least that number. Revocations and certificates
of 14876c23 have 0, so their verdicts stay as they were, and the next revocation covers all those certificates. The times are still compared, for released clients and for revocations of generation 0.

| Rejected | Why |
|---|---|
| `supersedes` must equal the revocation's time | A peer with an older revocation of the name would refuse the current certificate. So would everyone for a valid offline renewal of 14876c23. |
| A flag on new certificates | An offline renewal would inherit the future time and add the flag. |
| Revocation times in the far future | It needs no field, but the times are shown, and become times of issue. |
| A key `generation` in the context | Released programs refuse an unknown key. Without the number, an offline renewal would be refused, so it is stored as a `serial` that no certificate has. |

## Clients and empty processes

A client believed every server that its context did not revoke. It now fetches configurations at its start, and merges their revocations and removals.

- **One answer is not enough**, since it may be the revoked server's. The client waits for most of its witnesses and at least two servers, asks [two nodes](bugs/bug-survey-multiplies-handshakes.md) after 250 ms, and goes on after 500 ms. Later answers still count, and close connections.
  The wait overlaps the first handshake. Asking every node at once was rejected: a cluster can have 65, and thousands of clients start together.
- **Revocations only accumulate**, and a fetch ignores the learned ones. Otherwise a revoked server that answers first could revoke the others, and never be contradicted. If two servers revoke each other, both are refused.
- **A removal can be undone**, so it counts only while the client's view, which follows epochs and overrides, lacks the name.
- **An empty process** refuses those certificates and names in its TLS layer until it has a configuration. To its state machine they are unreachable, which is always safe; shortening its list of seeds would have changed the witnesses' restart rule.
  It ignores the removals of a seed that reports its own, since that seed may be its only way to the successors.
- The operator's client asks every listed process at once anyway. It withdraws the status of a server that turns out to be revoked, and [replaces its configuration](bugs/bug-commands-keep-a-revoked-configuration.md).

A client that hears only from the revoked server cannot be helped; the README's limits have the argument. An independent model tester checked it: the messages and files are the same before and
after the revocation, so only an expiry could tell them apart. Two servers that revoke each other could be ranked by a vote, but the keys of one lost site could then outvote a single honest server.

## A retired authority

After the documented move to another root, `cert issue` still signed with the old key, and `cert renew` replaced a working certificate and its trusted roots. The issuer now takes the roots from the caller's own bundle,
and verifies each certificate against them. If the caller still trusts both, the temporary certificate with which it fetches revocations shows it: it refuses if most handshakes fail by an alert or an unknown authority.
With one root, one failure is not enough, since the command may be the repair of that very process, and an expired server is no evidence.

## Checks

An independent model tester disabled the fixes together, and saw the tests of revocations, the retired authority and the protocol mismatch fail.
No test covers an empty witness's call of `RefuseFormerSeeds`; only the node's is covered.
