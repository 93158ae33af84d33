# A hung S3 fault blocked a test's cleanup

A full CI run timed out after 30 minutes in `TestPostgresBackupsOfNamedLogsInS3`, whose assertions had all passed.
Its fault waits for the request's context. `net/http` notices a closed connection only once the body has been read, and an archiver's PUT had arrived while the fault was set, so `httptest.Server.Close` waited for ever.

The proxy now cancels the contexts of all requests at cleanup. `TestCleanupEndsAHungRequestWithAnUnreadBody` times out without that.
