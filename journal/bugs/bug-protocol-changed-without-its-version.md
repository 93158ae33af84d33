# The protocol changed without its version

**Found by:** a model tester of upgrades.

**Symptom:** This build and 12a52cf4b6b3 both printed protocol 3, so the runbook prescribed a rolling upgrade. Each upgraded standby stayed disconnected, and writes stopped with the first synchronous one.

**Cause:** `Ship` and `Ack` had changed their required fields, and frame types had been added and retired.

**Fix:** The version is 4. The builds refuse each other with a message that names both versions, and the changelog gives the upgrade.

**Cost:** The upgrade stops the cluster for the time of a restart.

**Test:** `internal/network/transport/server_test.go` sends a Hello of version 3.
