# The simulator expected the ledger to survive an override of the witnesses

- **Found by:** the stored plan `TestRandomFaultsWithManyLogs-1799613180`, at 02926ca0.
- **Symptom:** the check `holds` failed: a primary held log from position 0 for a stopped standby that was known to have more.
- **Cause:** an operator had given up the witnesses' lost epochs, which forces a term in `default` too. A forced term drops the ledger by design, since positions may be used again, and the primary then keeps more log, never less. The check knew that only of the other logs.
- **Fix:** the check treats all logs alike. The product is unchanged.
- **Test:** that plan, which passes at 02926ca0 with this change alone.
