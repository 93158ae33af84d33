# An override kept losses at positions that it reused

- **Found by:** a model reviewer.
- **Symptom:** after an override appointed a log that ended before a recorded loss, the configuration listed new records as lost.
- **Cause:** the override cut the trims back to the new end, but neither the losses nor the baseline.
- **Fix:** it cuts those too.
- **Cost:** a loss beyond the new end is listed only in `history`, like the rest of what the override gave up.
- **Test:** `topology.TestOverrideListsNoLossAtPositionsThatItReuses`.
