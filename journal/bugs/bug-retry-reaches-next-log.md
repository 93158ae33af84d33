# A retry by name could delete or trim the next log of that name

**Found by.** Reading.

**Symptom.** An HTTP client lost the answer to `DELETE /v1/logs/NAME`, or to a trim with a `request_id`, and repeated it after the name had been used again. The new log lost its records.

**Cause.** The name was resolved anew, and request IDs belong to one log's history. The commands and the Go client were safe, since they send `log_id`.

**Fix.** A deletion, and any change that asks with a `request_id` to be made only once, must have `log_id`. The refusal gives it.
To remember the request IDs of deleted logs instead would not protect a request whose first attempt never arrived.

**Tests.** The HTTP test in `test/logcommands/http_test.go`.
