# An advancing download timed out

**Found by** a model tester of the clients.

**Symptom.** An HTTP reader at 10 kB/s was disconnected, although the documented minimum is 6.6 kB/s. Separately, `TestSlowUploadsAndDownloadsOutlastEveryTimeout` had failed once on a machine that lost processor time.

**Cause.** The write deadline measured when the socket became writable, which takes 128 KiB. The Go client counted only whole TLS records as progress, and abandoned a partly received message after a pause of 1.5 s. Its `Timeout` had then expired during the download. That is a possible cause of the test's failure, whose output was not kept.

**Fix.** The node renews an expired deadline while the peer acknowledges data. The client counts ciphertext, and waits 5 s inside a frame, as the documents say.

**Cost.** A reader that stops after it has been slow is disconnected after up to 19 s. A reader leaves a node that freezes inside a frame after about 6.5 s.

**Test.** `transport.TestExpiredWriteDeadlineEndsOnlyAWriteThatDoesNotAdvance`, `client.TestPauseInsideAMessageDoesNotRestartItsDownload`
