# A lost manifest turned gaps into damage, and a corrupt `node.json` stopped the start

**Found by** a model reviewer, from the code.

**Symptom.** Without `log/hint`, the gap after a detached range counted as damage, and that range's last segment as no copy. One flipped bit in `node.json` kept the node down.

**Cause.** Only the manifest listed the detached ranges. And `node.json` was replaced if it was missing or unreadable, but not if it was corrupt.

**Fix.** Without a manifest, each gap between the files ends a detached range. A corrupt `node.json` is treated as an unreadable one.

**Cost.** None.

**Test.** `TestDetachedRangeOutlastsTheManifest` and `TestCorruptIdentityFileIsReplaced`.
