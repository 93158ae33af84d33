# 3,000 clients needed up to a minute to start

**Found by** an independent model tester.

**Symptom.** With 3,000 Go clients in six processes, on the same three cores as six nodes and three witnesses, the last first append took 49 and 64 s, and at least 129 timed out once.
The clients of 14876c23 took 5 to 15 s.

**Cause.** The witnesses were late for every client, so each fetched the configuration from every node too. Handshakes then exceeded their timeout, and were repeated.

**Fix.** A client asks two nodes, and another only for each that fails. That alone took 6.2 s against 2.5 s for 1,020 clients, and over 50 s for 3,000.
The clients of a process now also share concurrent fetches. One run then took 17 s, against 15 s for 14876c23 directly after it.
Clients in separate processes still cost each witness one handshake; 3,000 processes were not measured.

**Test.** `transport.TestSurveyAsksFewNodesUnlessTheyFail`. The sharing was only measured.
