# Log that a restart brought back was called released

- **Found by:** the simulator (seed 51015971 at fe98d9d), whose check exempted most of it.
- **Symptom:** a node reported a release, and lost power before its manifest had it. The window then grew. Reads skipped that log, or called it `released`, although the node had it again and the window covered it.
- **Cause:** a report described the log in memory, and a release reaches the disk later.
- **Fix:** a node reports such log as pending until the manifest is stored. It is then no copy, and not absent either. The check now exempts [only an old disk image](../remaining-exemptions.md).
- **Cost:** one more report for each release. If a node dies in between and a window then grows, that log is `unavailable` until the node returns or is removed.
- **Test:** `sim.TestLogThatARestartBringsBackIsNotReleased`, `wal.TestReleaseIsListedUntilTheManifestHasIt`.
