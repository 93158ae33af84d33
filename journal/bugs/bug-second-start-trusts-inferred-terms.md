# A second start took inferred terms for exact ones

**Found by** a model tester of [the shared journal](../shared-journal.md), before any release had it.

**Symptom.** Damage hid the start of a term, and the first start knew that its terms were uncertain. After another start they counted as exact, although a term was missing. The log refused the correct repair, and the node would have reported the wrong terms to its peers.

**Cause.** The first start moved the journal's saved point to the manifest, with the terms that it had inferred. The manifest's terms count as exact up to that point.

**Fix.** A start stores the saved point only as far as the terms are exact.

**Test.** `wal.TestSavedPointOfTheJournalDoesNotMakeUncertainTermsExact`, `wal.TestSharedJournalMatchesModel`
