# A certificate renewal reverted a node's S3 keys

**Found by:** a model tester of the operator's tools.

**Symptom:** `install` of a renewed bundle reported only a new certificate, and overwrote `archive.toml`, whose keys had been rotated on the host.

**Cause:** A renewal copied the bundle's `archive.toml`, as a first installation does.

**Fix:** A renewal copies it only if the node has none.

**Cost:** Keys are replaced in the installed file, not through a bundle.

**Test:** `TestRenewalKeepsTheInstalledArchiveKeys`.
