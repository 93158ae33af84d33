# Grants

**Problem.** With many logs, a role alone let any `reader` or `writer` reach every team's log. A hospital needs a certificate to reach only
what it was granted, and the end of a grant to be as dependable as a revocation.

## Where grants live

They are a field of the cluster's record, beside the revocations. So they are stored by every node, enforced without witnesses, adopted and restored
by the code that already does that for the record, and nothing new can be lost.

| Option | Why not |
|---|---|
| In each log's record | A pattern covers logs that do not exist yet, and a revocation would be thousands of changes instead of one. |
| In the certificate | Ending a grant would need a revocation and a new key. |
| A third record with its own epoch, sent as deltas | It needs its own lineage, adoption and restore. It is the next step if the cost below matters. |

The record is a map of name, pattern and rights, which is replaced and never edited. An epoch that leaves it alone shares the map, so cloning and
comparing the record cost nothing more. A name stays after its last grant, or it would regain `default`.

**Size.** The record travels whole with each epoch of `default`, so the grants are bounded, at 512 KiB.
3,000 names with a log each take 130 KB. On six processes that shared three overloaded cores, granting them in 94 changes took 14 s, and a command then took 0.6 s.
The first bound was a count, 12,000. With the longest names that is 2 MB, and at 1.6 MB a change took 1 s and each witness 370 to 400 MB, so the bound is now in bytes.

HTTP responses never have the grants, except to a witness that restores the record from a node. With them, each of 3,000 clients would have fetched
all 3,000 grants to find its log, and seen the names of the others.

## One decision

`access.Caller.Check` takes a role, a name, the grants, a log's name and a right. It never looks the log up, so a refusal cannot show whether a name exists.

- **HTTP.** Each row of a route table that concerns a log has a right, and only `requireRight` makes a handler of it. The caller travels in the request's context, so a status
  or list that a server collects under its own certificate is filtered as the reports arrive, before any text is derived from them.
- **Native.** `resolveLog` takes the right. A link remembers its last permitted append with the record that permitted it, which leaves two pointer comparisons for each append.
- **Streams.** Reads register in `access.Streams`, which the node sweeps at each epoch of `default`. A goroutine for each stream would have doubled those of the readers.
  Closing the certificate's connections, as a revocation does, would make the outcome of its appends to other logs unknown, so single requests are refused instead.
- **`postgres serve`** passes records on under its own certificate. It asks `GET /v1/rights` for each replica, and again when the cluster's epoch changes.

## Finding the cluster without `default`

The members of `default` are the nodes, and clients learn of servers and revocations from its record. A client without a right on it gets the
membership alone, and announcements without the saved offset.

Clients take a refusal as final. So a process without a configuration answers `unavailable`, and a witness that is asked for a linearizable lookup repeats the check after the read.

## What failed

- With the witnesses down, a lookup of a forbidden log was retried until its timeout: it needed a majority of all servers to refuse. Now more refusals than acceptances end it.
- `request.WithContext` copies the request, and the copy did not get the trailer, so a `Content-Digest` there went unchecked. Its test caught that. The router now makes one copy.
- A receiver ignored the refusals of its reports, so a fenced one, which appends nothing, ran on without its grant. It now stops at the first.
- 256 grants in one change exceeded the 8 KiB of a change. 32 of the longest fit.

## Revoking a pattern

Subtracting `lab-a` from `lab-*` cannot be written as a pattern, and deny rules would make the list hard to read. A revocation removes the grants
that its pattern provably includes, and is refused if another may overlap it. So its success always means that the right is gone.
