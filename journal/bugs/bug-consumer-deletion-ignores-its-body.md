# The deletion of a consumer ignored its body

- **Found by:** a model tester of clients and consumers.
- **Symptom:** `DELETE /v1/consumers/NAME` with `{"dry_run": true}` deleted the consumer.
- **Cause:** only a creation and a commit read their bodies.
- **Fix:** every other request of a consumer refuses a body that has any field.
- **Cost:** none.
- **Test:** `httpapi.TestRequestsHaveNoUnintendedEffect`.
