# Windows that change between power cuts were followed by a recorded loss

This is the first report. The bug was then [traced and fixed](bug-empty-account-passes-for-a-lost-disk.md), and a stored plan replaced the test below.

- **Found by:** a sweep of 12,000 seeds, at seed 27052437.
- **Symptom:** offsets 0 to 8 are recorded as lost, without a disk fault, a limit or an operator's permission.
- **The run:** the policy's window is 1 byte. Between power cuts, n4 gets a window of 8 KiB in epoch 4, n1 one in epoch 6, and n4 one of 64 KiB in epoch 7. No primary is appointed until epoch 9. The first baseline is epoch 13, and the loss epoch 14.
- **Cause:** not traced. A guess is that those records had been released before epoch 4, and that the late baseline made a window owe them, perhaps from an outdated report. The record of the loss would then be false.
- **Test:** `sim.TestWindowsThatChangeBetweenPowerCutsRecordNoLoss`, which is marked as expected to fail.
