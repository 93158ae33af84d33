# A stored append matched ErrRefused

**Found by** a model tester of the clients.

**Symptom.** Under `errgroup`, one append's conflict canceled the others. Their errors matched `ErrRefused` as well as `ErrUnknown`, although the records were stored. A cause of `io.EOF` made `Reader.Next` look complete.

**Cause.** Every call wrapped `context.Cause` with `%w`.

**Fix.** `getContextError` keeps only the text of a cause that matches one of the client's errors or `io.EOF`, and wraps `ctx.Err()`. Appends, pipelines, queries, `Trim` and readers use it.

**Cost.** None.

**Test.** `client.TestErrorMatchesOnlyItsOwnOutcomeWhateverTheContextsCause`
