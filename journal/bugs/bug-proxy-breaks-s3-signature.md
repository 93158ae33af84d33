# A proxy that changes Accept-Encoding broke every S3 request

- **Found by:** a test with a reverse proxy.
- **Symptom:** every request failed with `SignatureDoesNotMatch`, and the server's message said to check the key.
- **Cause:** the library signs nearly all headers, among them `Accept-Encoding` and its own `Amz-Sdk-*`.
- **Fix:** only `Host`, `X-Amz-*`, `Content-*`, `Range` and `If-None-Match` are signed. The last two stay, since a request without them does something else.
  The error names all three causes: a proxy, the region and the key. A compressed body is an error of the store, and not a damaged object.
- **Cost:** none.
- **Test:** `archive.TestS3Store`, the three cases of `s3_proxy_test.go` on headers.
