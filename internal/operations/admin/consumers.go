package admin

import "github.com/epochlog/epochlog/internal/units"

func (l *findingList) diagnoseConsumers(status *Status) {
	const command = "epochlog consumer list"
	summary := status.Consumers
	if summary == nil {
		return
	}
	if summary.DivergedCount > 0 {
		l.add(SeverityWarning, "consumer_diverged", command, "%d consumer(s) cannot resume until they are reset, because "+
			"an override may have given up records that they have read", summary.DivergedCount)
	}
	if summary.HoldDroppedCount > 0 {
		l.add(SeverityWarning, "consumer_hold_dropped", command, "the nodes keep no log for %d consumer(s), which fell too far behind; "+
			"reset or delete each, unless it can catch up from the archive", summary.HoldDroppedCount)
	}
	if len(summary.Slowest) == 0 || summary.Slowest[0].HeldBytes == 0 {
		return
	}
	slowest, severity, limit := summary.Slowest[0], SeverityOK, "before it would fill a disk"
	if maxBytes := status.Configuration.Policy.MaxHoldBytes; maxBytes > 0 {
		if limit = "at max_hold_bytes, which is " + units.FormatBytes(maxBytes) + ", or " + limit; summary.HeldBytes > maxBytes/2 {
			severity = SeverityWarning
		}
	}
	l.add(severity, "consumer_hold", command, "consumer %s is %d records behind, and holds %s on each node; its hold is dropped %s",
		slowest.Name, slowest.LagRecords, units.FormatBytes(slowest.HeldBytes), limit)
}
