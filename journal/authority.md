# Authority is current membership

## Problem

In `c337096ee795` a role was enough. A removed node's certificate could send one `Announce` with a higher epoch and a trim offset:
the nodes adopted it and deleted log, and the witnesses halted. A removed witness could step Raft, and both could read `/v1/process`.

The hard part is not the check but the stale checker. To a process that was away, a new member and a removed one look alike: both are
names that its configuration lacks.

## Options

1. **Revoke on removal.** It breaks `standby resync`, and fills the 1,024 revocations. Rejected.
2. **Refuse names in the tombstones.** A certificate that was never added passes, and so does one whose tombstone was dropped; witnesses
   kept only nine. Rejected.
3. **Sign each configuration with a majority of witnesses, and chain the signatures.** A stale process would verify its way forward. It needs
   the chain kept forever and a new stored format, and old keys of a removed majority could still fork it. Not built.
4. **Members only, with one narrow exception.** Chosen. A stale process first asks the peers that it knows. After 5 s without contact it
   accepts an unknown *witness* whose certificate is newer than the last witness removal that it knows of. One time in the configuration
   covers every earlier removal, remembered or not. An unknown *node* is never believed: its `Attach` only says which witnesses to ask.

What remains: a process cannot refuse a peer whose removal it has not learned. A witness certificate that
was issued and never added is [refused](bugs/bug-stale-process-believes-non-members.md).

## What went wrong

- Simulator seed 158, twice. Of two witnesses, one committed its own removal while the other crashed before learning that. The survivor
  heard of the removal by announcement and stopped listening to the only disk that had it. The first fix, to accept the witnesses of the
  newest reported log, failed too, since that log no longer names its own sender. A restarting witness now also accepts that sender.
- A follower dropped the announced configuration as soon as it had a leader, before it had applied the epoch that names that leader. It
  refused the next append, and started over every 5 s.
- A sweep found a node that knew only a removed witness. That witness knew its successors, but answered only after a linearizable read,
  which it could never finish.
- Another sweep found an older fault. A suspended witness handled the refusals of its old dials after it had learned of a new term on the same
  address, and voted against a live primary. A refusal now carries the time of its dial.

## On the released commit

| Test, ported to `c337096ee795` | Result |
|---|---|
| `TestOnlyMembersChangeState` | The removed node moved the data nodes from epoch 9 to 1000. With the removed witness's messages, a witness process ended. |
| The simulator's `authority` check | Failed in 27 of 300 seeds. |
| `TestAddingAUsedNameRevokesItsEarlierCertificates` | Every process accepted the earlier certificates. |
| `TestKeyThatEveryoneCanReadIsRefused` | A node's, a client's and the authority's key were all accepted with mode 0644. |
| `TestOverrideWarnsOfAPrimaryThatOnlyAStandbyHeard` | The plan did not mention the primary. |
