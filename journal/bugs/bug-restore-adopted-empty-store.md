# A restored cluster adopted an empty mount point

- **Found by:** a model tester of the operator's tools.
- **Symptom:** after the mount, the nodes refused the real archive for good.
- **Cause:** the identity was created in any store.
- **Fix:** a restored cluster creates it only in a store that has objects of its ancestor.
- **Cost:** none.
- **Test:** `archive.TestRestoredClusterTakesNoStoreWithoutItsAncestor`.
