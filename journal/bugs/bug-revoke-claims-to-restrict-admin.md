# `access revoke` said that an admin reaches no log

**Found by** a model tester (`access-revoke-claims-to-restrict-admin`).

**Cause.** Only the cluster directory knew roles, and the cluster's record has none.

**Fix.** The command also takes the roles of the certificates that the servers have seen, and refuses a name that only admins have, or a right that a monitor lacks.
A certificate may never have connected, so the plan and `access list` also say that grants do not restrict an admin.

**Cost.** One more request to each process.

**Test.** `access.TestCertificateGetsNoMoreThanItsRoleAndGrantsState`.
