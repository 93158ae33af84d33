# A zero-padded offset was read as octal

**Found by** a model tester of the clients.

**Symptom.** `read --from 0000000100` printed record 64.

**Cause.** pflag parses integers with base 0.

**Fix.** Every integer flag of every command is decimal.

**Cost.** Prefixes such as `0x` are usage errors.

**Test.** `datacommands.TestScripts/decimal`
