# `verify` missed the hole after an ancestor's objects

- **Found by:** a model tester of the operator's tools.
- **Symptom:** a restored cluster had expired its own log, and its ancestor's objects stayed. `verify` called the whole range intact, and `read --include-archive` always failed at the hole.
- **Cause:** both assumed that expired objects are deleted.
- **Fix:** `verify` names that gap, and such a read starts after it.
- **Cost:** none.
- **Test:** `archive.TestExpiredLogAfterTheObjectsOfAnAncestorIsAGap`.
