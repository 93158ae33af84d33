# A restored `default` had a retired key, or came from the store that it had left

**Found by** two model testers (`restored-cluster-reverts-to-retired-key`, `restore-takes-default-from-the-store-it-left`).

**Cause.** The catalog had no entry for `default`. So a restore took its key from its last segment, which is old if it is idle, and had no epoch by which to choose between two stores.

**Fix.** `default` stores an entry like any log. 0.4.0 ignores that key, so this needs no finalization. The epoch of a store's identity counts too, which archives of 0.4.0 have.
The settings, the writer fence and the forced trim come from the store with the highest epoch, even if the records come from the other.
A description is not authenticated, so one without a key no longer ends the encryption of a log whose last segment has one.

An archive of 0.4.0 does not show the present key of an idle `default`. `init` then warns if later objects have another.

**Cost.** One listing in each audit of `default`.

**Test.** `provision.TestRestoredDefaultLogHasItsLastKeyStoreAndFence`.
