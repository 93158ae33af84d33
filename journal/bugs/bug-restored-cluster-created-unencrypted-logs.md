# A restored cluster created unencrypted logs

`init --from-archive` gave `default` the key of its own last segment. With only named logs in use, `default` has no segment, or an old unencrypted one.
It then lost `archive_key` but kept `archive_url`. Each later `log create` copied that policy, and its records reached the store unencrypted.

The store has no policy of `default`, and storing one would change the format for a single field. So `default` now falls back to the key of the newest encrypted last segment of any restored log.
That errs toward encryption, and `init` has read with that key already. The topology's `archive_key` still comes first.

An independent model tester found it by reading. `TestRestoredDefaultLogTakesTheKeyOfAnotherLog` fails without the fix.
