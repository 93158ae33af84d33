# Moves fill a node, or leave a log with a copy less (open)

- **Found by:** a model tester of [readiness](../readiness.md).
- **Symptom:** four logs that each fitted were placed on a node together, and then refused writes. `rebalance` deleted complete replicas while their successor could not copy the history.
- **Cause:** space is judged for each log, and only for `log place`. A move ends once the successor has joined.
- **Fixed:** one `log place` sums its logs.
- **Fix to try:** the host reports its free bytes less what all its replicas have yet to copy, and a move retires a replica only once its successor has the history.
- **Test:** `moves.TestLogsThatFitOnlyOneByOneAreNotBothPlaced`, marked. The case of `rebalance` has none.
