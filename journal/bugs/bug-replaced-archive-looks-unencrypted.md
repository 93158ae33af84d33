# A wholly replaced archive looks unencrypted (open)

- **Found by:** the author of the refusal of unencrypted objects, who took it for a limit. A model tester showed that it is a choice.
- **Cause:** the offset from which a log is encrypted is in its encrypted segments, so it goes with them.
- **Fix to try:** a reader with keys refuses an unencrypted log unless it is told otherwise for that log. `accept_unencrypted` covers all logs, so a store with both kinds would lose the protection.
- **Test:** `archive.TestReaderWithAKeyRefusesAnArchiveThatWasReplacedByPlaintext`, marked.
