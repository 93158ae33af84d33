# A condition, and some hints, reached another log

**Found by.** An independent model tester, with the commands.

**Symptom.**

1. `log delete orders --if-epoch 1` deleted a later log of that name, which was also at epoch 1. Any change or trim with `if_epoch` could do the like.
2. With `EPOCHLOG_LOG` set, a refused `standby add` or `standby remove` suggested a command for `default` without `--log`, which then acted on the other log.
3. When one log had filled a disk, a log of 107 bytes was refused with the advice to trim itself. That destroys records and frees nothing.

**Cause.** An epoch identifies a configuration only with the log's ID. The hints were written for a cluster with one log.

**Fix.** `--if-epoch` needs `--if-log-id` for a log other than `default`, and `if_epoch` needs `log_id`. Continuing the epochs of the deleted log would need no flag, but the witnesses forget old deletions.
A command of the cluster names `default` in its hints if the variable is set. A log that is not the largest on a full disk points to `log list`.

**Tests.** `logcommands.TestConditionalChangeDoesNotReachALaterLogOfThatName`, `logcommands.TestHintsOfAClusterCommandIgnoreTheLogOfTheEnvironment` and `moves.TestFullDiskIsBlamedOnTheLargestLog`.
