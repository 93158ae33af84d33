# Ordinary input was misread or refused, and some messages misled

- **Found by:** a model tester, as a DBA.
- **Symptom:** `Sync_Sites` beside `sync_sites`, a URL with a trailing space and the port `07400` were accepted. `48 hours`, `5w`, `Forever` and psql's time for `read --since` were refused. Type errors named Go's structs, and `attach` advised a flag that it lacks.
- **Cause:** the decoder ignores case, and the values of a policy are parsed by `topology.Apply`, in one spelling.
- **Fix:** values are normalized or refused before they become a change, in the witness's handler and in the topology file. A wider `ParseDuration` would make witnesses of two releases compute different records. `init` warns of a window in minutes, and the messages name the remedy.
- **Cost:** a file with one key in two spellings no longer loads.
- **Test:** `config.TestErrorsNameTheFileAndTheCause`, `config.TestPolicyWordsAndUnitsIgnoreTheirSpelling`, `units.TestDurationsOfOperatorsMayHaveWords`.
