# The primary of an abandoned override kept saving after the sites met

- **Found by:** a model tester of the witnesses' fixes.
- **Symptom:** a site had an override that the other never learned of, and the other then had its own. After they were reconnected, the first site's primary acknowledged more appends, which were lost. Only its log said so.
- **Cause:** a node that was offered a separate override only marked its next poll, a second later, as a linearizable read. Without a witness majority it saved for ever. With the higher epoch it was offered nothing until the witnesses had halted.
- **Fix:**
  - A node that sees a forced term which its configuration lacks saves nothing, and answers no query of the saved offset, until a later linearizable read returns its own. Halted witnesses answer that read too.
  - A standby passes the configuration to its primary before its next acknowledgement, and answers the sender with its own. A witness sends its configuration to a node with a higher epoch.
  - `check` reports each quarantine of diverged log as `diverged_log`, until it is removed.
- **What no fix can prevent:** the appends before the first message arrives. Until then the site receives exactly what it would if only its witnesses were down, and must save. The plan of the override announces that loss.
  A process that the site's configuration does not list cannot stop it either, or a removed one could.
- **Cost:** neither side knows which one lost, so the current primary also waits for one read from the witnesses, once for each separate override. Without their majority it waits until that returns.
- **Test:** `fault.TestPrimaryOfAnAbandonedOverrideSavesNothingOnceANodeHasReachedIt`, `sim.TestPrimarySavesNothingUntilTheWitnessesRejectASeparateOverride`.
