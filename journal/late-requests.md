# Late copies of requests

## Problem

A client gives an attempt up, repeats it, and returns. TCP still delivers the first attempt seconds later, even on a closed socket.
A consumer's reset then skipped records, and its deletion removed the next consumer of that name.

## Options for consumers

| Option | Verdict |
|---|---|
| Refuse a request whose connection has closed | Only narrows the window. |
| A request ID in the consumer's state | A new stored format, and a deleted consumer has no state. |
| `if_id`, read first | Needs the right to read, and "absent" looks the same before a creation and after the next deletion. |
| A position in `/v1/bounds` | `client.Bounds` is compared with `==`, and 0.4.0 refuses an unknown parameter. |
| **A revision in a header, obtained by a conflict** | Chosen. 0.4.0 ignores the header, so it needs no gate. |

The first attempt has the revision 0:0, and can change nothing. Its refusal is linearizable, and has the saved position. A consumer's ID is the position of its creation,
and the primary remembers the deletions of its term, so it knows whether the name has changed since.

The first guess was to answer any outdated request as already done. That is wrong for a reset that meets another caller's plain creation, which would have left it alone.
So a creation or reset gets a conflict, and a caller that still waits repeats it. Only a deletion counts as done, since it can be ordered before the later consumer.
A reset whose reply is lost can therefore apply twice, but both times before its call returns.

It costs one more round trip for each creation, reset and deletion. Clients of 0.4.0, and HTTP requests without the header, stay as they were.

## The other repeated requests

| Request | A late copy |
|---|---|
| Append | Is deduplicated. |
| Commit | Names the consumer's ID, and never moves it back. |
| Trim | Never lowers the offset. |
| Deletion of a log | Names the log's ID. |
| A change that was committed | Meets its ID in the history. |
| A change that was already in effect | **Was applied**, since no ID was stored: an `unfence` lifted a later fence. The client now commits `settle_request` under that ID, if an attempt is unanswered. That needs cluster version 2. |
| Writer fence | Meets its ID, or its own token. Only after a later fence and the eviction of its entry does it fence again. The holder is then refused, and sets another. |
