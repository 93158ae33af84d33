# The archive gained keys without a new version

- **Found by:** a model reviewer of the formats.
- **Symptom:** by its code, 12a52cf opens an archive of fe98d9d and ignores two kinds of key. Without `trims/`, the nodes of a restored cluster copy trimmed log again. Without a numbered gap record, it reports that gap as lost log.
- **Cause:** both were added as keys that an earlier reader ignores, although they change what the archive means.
- **Fix:** documents have version 2. Every term stores one, with which a restore starts, so an earlier build refuses the archive and names the version. Segments and `archive.toml` are unchanged, and keep version 1. No object is rewritten.
- **Cost:** `archive show`, `init --from-archive` and `postgres restore --archive` need the new binary once a new node has uploaded. During a rolling upgrade, an earlier node cannot read a new gap record, or a new archive.
- **Test:** `archive.TestReaderOfVersion1RefusesTheArchive`, `upgrade.TestArchiveHoldAndDetachedRangeOfEachReleaseOpenWhole`.
