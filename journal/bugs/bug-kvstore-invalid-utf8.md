# The kvstore example changed invalid UTF-8

**Found by** a model tester of the clients.

**Symptom.** `set` acknowledged a Latin-1 key or value, and stored replacement characters.

**Cause.** `json.Marshal` replaces invalid bytes.

**Fix.** `Update` refuses such input.

**Cost.** None.

**Test.** `kvstore.TestInvalidUTF8IsRefused`
