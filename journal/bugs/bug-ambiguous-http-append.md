# Ambiguous HTTP appends were saved with other bytes

**Found by** a model tester of the clients.

**Symptom.** A chunked body under HTTP/1.0 stored an empty record. Two content types in one line stored a JSON batch as one record.

**Cause.** net/http removes `Transfer-Encoding` below HTTP/1.1. `mime.ParseMediaType` returns a type along with an error for its parameters, and the error was dropped.

**Fix.** A `POST` below HTTP/1.1 is `malformed`, since a handler cannot see whether it had that header. A content type that does not parse is refused.

**Cost.** A proxy must speak HTTP/1.1 to the nodes, as the documents always said.

**Test.** `httpapi.TestAmbiguousFramingOrTypeStoresNothing`
