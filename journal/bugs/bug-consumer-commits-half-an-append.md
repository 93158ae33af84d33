# `read --consumer` committed half an append

- **Found by:** a model tester of clients and consumers.
- **Symptom:** a job that ran `read --consumer --json --count 100`, and applied only whole appends, lost the records after the last whole one, and took the rest of that append for another.
- **Cause:** the command committed the last printed record. So did the Python example, and the loop in the Go client's manual.
- **Fix:** they commit whole appends only, and with `--json`, `--count` goes on to the end of one. The other formats have no mark, so no reader of them can drop a part: they still end and commit at exactly `--count`.
- **Cost:** `--json --count` can print more records than asked.
- **Test:** `httpapi.TestRequestsHaveNoUnintendedEffect`.
