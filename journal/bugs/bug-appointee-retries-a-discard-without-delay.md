# An appointee with a full disk retried its discard without a delay

- **Found by:** a model tester, from reading. It was shown in the simulator only.
- **Symptom:** an appointee that had no space to quarantine a damaged tail tried again about 800 times a second, and logged an error each time.
- **Cause:** the end of a discard resumes the appointment, which started the same discard.
- **Fix:** after a lack of space, the appointment waits for a second.
- **Cost:** the term starts up to a second after space is freed.
- **Test:** `sim.TestAppointeeWithAFullDiskRetriesItsReattachmentAfterADelay`.
