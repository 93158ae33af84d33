# Intact copies were released before the only longer window's copy was read

- **Found by:** the simulator, in the stored plan `TestSeeds-27407287`. Its check [was changed at first](bug-simulator-omits-flip-in-unsaved-segment.md), and the product was not.
- **Symptom:** a bit flipped on the one member with a longer window. Eight standbys released their intact copies when the segment left the policy's window, and it was lost.
- **Cause:** a trim and a shorter window waited for that member to read its copy, but the ordinary movement of a window did not.
- **Fix:** the primary lists the log that a node could release, and that another member's own window covers, in that member's directory. The nodes keep it until the member reports that it has read it from its device.
  Damage makes that log missing, so it is held until it is repaired. A member says that it reads such log, so this works during an upgrade too.
- **Not waited for:** archived log, a node that is short of space, and a member that has been silent for 10 s. Waiting for a stopped member would keep a whole policy window more on every disk, on top of its hold.
- **Rejected:** starting the repair sooner, which helps only if a read happens to find the damage in time. Reading each segment when it is finished, which misses all damage during the policy's window.
- **Cost:** a member with a longer window and no archive reads each segment once more, at the priority of a verification. The other nodes release log about three maintenance intervals later. The commit path is unchanged.
- **Test:** `sim.TestLogLeavesThePolicyWindowOnceTheLongerWindowIsVerified`. In every run, `checkFlippedWindow` fails such a release, and a flip explains a loss only on a member.
