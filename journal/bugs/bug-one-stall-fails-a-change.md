# A stall of 1 s failed a command that changes the cluster

**Found by.** A fixer who ran the PostgreSQL tests while pausing all of their processes at random.

**Symptom.** `postgres attach` failed with "no process of the cluster reported its status", although the cluster was healthy. Every change and `history` could fail alike. Nothing was changed.

**Cause.** A command starts with one status round of 1 s to find a witness. If its own host stalls during that round, all requests time out together, and that error was final.

**Fix.** Such a round is repeated once, with a timeout of 3 s. `status` and `check` keep their single round.

**Cost.** If every process is silent, such a command fails after 4 s instead of 1 s.

**Test.** `TestSlowRepliesOfAllProcessesDoNotFailTheSearchForAWitness`
