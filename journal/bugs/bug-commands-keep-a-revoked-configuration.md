# The commands kept the configuration of a revoked server

**Found by** an independent model tester.

**Symptom.** From reading. A revoked witness with a higher epoch, as in an abandoned site, answered first. `status` and `context refresh` then used its configuration.

**Cause.** The client chose by epoch alone, could finish after one answer, and refused servers that only the revoked one had revoked.

**Fix.** The client remembers which certificate supplied its configuration, and replaces that once it is revoked. It waits up to 0.5 s for a second answer, and merges the
revocations of every status reply. Servers that revoke each other are all refused.

**Test.** `admin.TestConfigurationOfARevokedServerIsReplaced`, `admin.TestRevokedServerCannotSilenceTheOthers`.
