# An override ignored `offset` without `name`

**Found by.** A model tester of the fix that bound an override to its dry run.

**Symptom.** Over HTTP, such a request could appoint a log that ends before `offset`.

**Cause.** The witnesses compare `offset` only if `name` is set.

**Fix.** The request gets status 400 `malformed`.

**Cost.** None.

**Test.** `httpapi.TestOverrideWithAnOffsetAndNoNameIsRefused`
