# A log that was cut at its damage won over an intact one, or without one

**Found by** a model tester that tried to break [the fix that introduced the cut](bug-damaged-log-is-skipped-whole.md).

**Symptom.** Two cases, each with `sync_standbys = 1`:

- The primary restarted with an intact disk, and its running standby had damage. Nobody was appointed, and the override that `status` offered appointed the standby and lost 41 acknowledged records.
- The primary returned with an empty disk, and the standby had a flipped bit in a record of its last second. The witnesses cut the standby's log there by themselves, and lost 7 to 12 acknowledged records that an async standby had.

**Cause.** A running process of the commit set ranked first because it has every saved record, which is not true of a part of its log. And a cut is safe only because an undamaged log
that is no longer has every saved record, but it was also made beside a log that was known to lack some.

**Fix.** A cut log competes only by its term and end. It does not compete, except in `--allow-data-loss`, if the best undamaged log ends before the known saved offset.

**Failed attempts.** Refusing every empty log beside a damaged one, also while no offset is known to be saved. The first primary can restart before its first flush,
with an intact and empty disk, and 2 of about 2,000 simulator seeds then waited for an override. [A later fix](bug-emptied-disk-replaces-damaged-log.md) tells the two apart.

**Cost.** If no disk of the commit set is intact, the cluster waits for a node that can repair the damage, or for the override, even where the cut would have lost nothing.

**Test.** `topology.TestLogIsCutAtItsDamageOnlyIfThatLosesNoSavedRecord`.
