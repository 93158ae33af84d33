# Health probes, metrics and the dashboard

## `/primary` asks other processes

A primary that is cut off does not learn that it was deposed, and a load balancer may still reach it. Its own status would pass the
probe beside the new primary's. A lease would need a clock assumption that nothing else makes. So every probe runs the confirmation
behind the linearizable saved offset, with a timeout of 900 ms. Behind HAProxy 2.6, the cut-off primary's check failed after 909 ms.

The probe ignores whether appends are accepted. A primary that cannot meet its synchronous set answers with a refusal and a reason;
a proxy without a backend closes the connection, which is an unknown outcome.

## A role below reader

Prometheus and HAProxy need a certificate, and the lowest role could read records. The `monitor` role was added for them.

## Gauges are computed at scrape time

A gauge vector that is updated on events needs a matching delete on every path by which a member leaves. A missed one reports a hold
that does not exist. Computing gauges from the status leaves nothing to delete.

A standby's series come from the primary, because the standby that leaks log is the one that is down. Two consequences for the rules:

- A failover changes the `instance` label, which would restart the leak alert's 15 minutes. A recording rule drops the label.
- A cut-off primary goes on exporting its old view. The rules for holds and writability use only the process with the highest term.

The leak alert needs size and growth together. Size alone fires for every joining standby, whose hold starts at the whole window.

## The dashboard's session is not a cookie

Browsers send a cookie to every port of a host, so another user's server on 127.0.0.1 could collect it. The one-time token travels in
the URL fragment and is exchanged for a bearer value in `sessionStorage`, which is scoped by port.

Samples were first dated by the end of the status request. With a frozen member that is a second after the primary's answer, and the
first screenshot showed two samples almost on top of each other when the member resumed. They are now dated by the request's start.
