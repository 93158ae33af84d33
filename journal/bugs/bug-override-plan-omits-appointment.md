# The plan of an override omitted its second step

- **Found by:** a model tester of the operator's tools.
- **Symptom:** with restarted witnesses, `failover --allow-data-loss --dry-run` showed only the waiver. With `--yes` the command also gave up saved records.
- **Cause:** witnesses without a majority cannot plan the appointment, and the command's own plan did not mention it.
- **Fix:** that plan names the appointment as a risk, with each candidate's end offset, the recorded saved offset, and any warning of a live primary.
- **Test:** `fault.TestPlanForRestartedWitnessesShowsTheAppointmentThatFollows`.
