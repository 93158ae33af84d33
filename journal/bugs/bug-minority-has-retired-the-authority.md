# A certificate was issued that the primary rejected

**Found by** an independent model tester.

**Symptom.** During a move to another authority, `cert issue` signed with the old key while at most half of the processes had removed its root.

**Cause.** Only a majority of failed handshakes counted as evidence.

**Fix.** One is enough if the caller trusts several roots.

**Test.** `deployment.TestAuthorityThatOneProcessHasRetiredIssuesNothing`.
