# A late acknowledgement failed every test of a fast link

- **Found by:** a run of the tests on a starved machine.
- **Symptom:** a standby that needed a resync did not join for 108 s, although its link was fast.
- **Cause:** the test lasted for 2 s, and left a quarter of that for the last acknowledgement.
- **Fix:** if a test has sent all of its log and only that acknowledgement is missing, the next lasts twice as long, up to 30 s. The required rate is the same.
- **Cost:** a slow link whose buffers take a whole test is tested for longer.
- **Test:** `history.TestLateAcknowledgementsFailOnlyTheTestOfASlowLink`.
