# After an override, the primary reported its windows from the lost end of the log

- **Found by:** seed 8101054 of `TestRandomFaultsWithLaggingSites`.
- **Symptom:** the prediction of a site's loss named no missing record, although only that site had the start of a window.
- **Cause:** a lagging standby measures a window in bytes from the last saved position that a primary has sent. As the appointee it gets no further one, so its report put the window beyond the end of the log. The guards of removals read the same field.
- **Fix:** an override that may give up log clears that position.
- **Cost:** none.
- **Test:** `sim.TestAppointeeMeasuresItsWindowFromItsOwnEnd`, and the stored plan.
