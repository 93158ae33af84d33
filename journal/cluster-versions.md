# Cluster versions

## The problem

Each of the three releases before 0.4.0 needed a restart of every process at once, and one start of the new binary made the old one refuse the directory.
Four things caused that: `Hello` needed equal protocol numbers, writers used their newest format, an old process dropped the JSON fields that it did not know
when it stored or passed on a record, and a witness applied a command that it did not know as nothing.

## Options

| Question | Options | Choice |
|---|---|---|
| What selects a format | Negotiation on each connection; one version in the cluster's record | The record. Negotiation cannot cover files, Raft entries or records that a third process relays. |
| Unknown fields | Keep them as raw JSON; never write them while an old build may run | Never write them. A kept field is still not obeyed, and every `clone` and `Equal` would have to carry it. |
| Where a directory's minimum is | In the metadata and the Raft log; a file of its own | A file whose format never changes. Opening the store recovers it, which writes, and a later metadata format would hide the number. |
| How a process confirms the first phase | A new message with retries; a field in what it sends anyway | A field of probe replies and Raft messages. A new leader learns everything again within one probe, so the wait needs no replicated state. |
| Who checks the builds before the first phase | The witness's state machine; the guards of a change | The guards. A follower hears no other follower, and safety does not depend on the check: a build that is too old exits. |
| What `Hello` refuses | Every connection without the active version; all but the control service | All but that. An old build on an empty disk that is refused everywhere never learns why, and would run forever. |

`Hello` alone is no fence, because a paused process keeps its connections through a finalization that skipped it. Its next record may also be that of
another log than `default`, without the cluster's. So each log's record carries the version at which it was written, and a replica halts before it adopts a later one.

A build is too new only by a linearizable answer. Any other may be from before the last finalization, as may a skipped node's own disk.

## Golden encodings

A list of samples misses the field that nobody added to it. Reflection needs a list of root types, and cannot name a witness's unexported ones or enumerate constants.
So `test/encodings` type-checks the source, and lists every struct with a JSON tag, all that those contain, and the enumerations: about 1,400 lines for version 1.
Binary types are found the same way, and filled by reflection with values that depend on each field's path, so a new field changes no other.
The cost is that a renamed Go type changes the file although no encoding has.

## The rehearsal

A mechanism that the next release uses first would be untested when it matters. The build tag `nextversion` therefore adds a version now. Its frame, command and
metadata are ones that the untagged build refuses, so a writer that ignores its gate fails the rolling test instead of passing unnoticed.
The PostgreSQL record only gains a field, because its readers are never counted.

## What went wrong

- The witness first stored its minimum before it reported the transition. A crash in between left a file for an epoch that the simulator had not seen
  committed (1 of 40 seeds). The epoch was committed, so this was the order of observation, not a loss.
- The first rule for restarts counted a member that had restarted as synchronous while the commit set still named its previous process. It now compares processes.
- The go command records no commit in a linked worktree, even with `-buildvcs=true`. The package's build passes it through the linker.
