# An override preferred an empty log to one of a lost term

- **Found by:** a model tester, from reading. It was shown by a unit test only.
- **Symptom:** after a first forced term that kept its primary, `--allow-data-loss` appointed an empty node beside one whose log ended in a lost term.
- **Cause:** a log that no override abandoned ranks first, and an empty one, with last term 0, counted as such.
- **Fix:** `--allow-data-loss` ranks any log above an empty one, unless the commit set names the empty process. The other kinds are unchanged, since the length of an abandoned log could hide a loss from them.
- **Test:** `topology.TestOverridePrefersALogOfALostTermToAnEmptyOne`.
