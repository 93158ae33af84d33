# The right `append` could set or lift a PostgreSQL fence

**Symptom.** A certificate with `read,append` could run `postgres fence --lift`, and a Go program with it could append a fence. Only the fence's query to the receivers needed the right `fence`.

**Fix.** The node looks at the record headers of a writer that declares the kind `postgres`, which is the only writer that such a log accepts. A fence or a lift needs the right `fence`.
A receiver repeats the fence in force after each append of an old timeline's WAL, so a fence that follows WAL in the same append needs only `append`.

The nodes cannot tell forged WAL from a server's, so the right to append remains the right to damage that database's log. `docs/operating/security.md` says so.

**Tests.** `access.TestFenceRecordNeedsTheFenceRight`, and `logview.TestNodeRecognizesTheAppendsThatChangeAFence` for the format.
