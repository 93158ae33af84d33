package admin

import (
	"fmt"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/units"
)

// describeConsumers says which consumers keep or lose records by the change.
func (p planner) describeConsumers() {
	if !p.previous.HasConsumers {
		return
	}
	limit, previousLimit := p.next.Policy.MaxHoldBytes, p.previous.Policy.MaxHoldBytes
	isBeforeTrim := func(consumer wire.ConsumerStatus) bool { return consumer.NextOffset < p.change.Offset }
	switch names := p.nameConsumers(isBeforeTrim); {
	case p.change.Kind == topology.KindTrim && names != "" && p.next.ForcedTrimOffset > p.previous.ForcedTrimOffset:
		p.addRisk("this drops the hold of %s, and deletes the unread records before offset %d", names, p.change.Offset)
	case p.change.Kind == topology.KindTrim && names != "":
		p.addRisk("the records that are held for %s stay on the nodes, and any reader gets them by offset; --allow-history-loss drops those holds", names)
		p.limitFreeBytes()
	case p.change.Kind == topology.KindDeleteLog && (p.status.Consumers != nil || p.status.primary == nil):
		p.addRisk("the log's consumers are deleted too, with their unread records")
	case limit > 0 && (previousLimit == 0 || limit < previousLimit):
		p.addRisk("a consumer that falls more than %s behind loses its unread records outside the history window", units.FormatBytes(limit))
		if names := p.nameConsumers(func(consumer wire.ConsumerStatus) bool { return consumer.HeldBytes > limit }); names != "" {
			p.addRisk("this drops the hold of %s at once", names)
		}
	case p.change.Kind.IsOverride() && p.next.AbandonsLogOf(&p.previous.Configuration):
		p.addNote("every consumer is then diverged, and needs a reset")
	}
}

// nameConsumers returns the consumers with a hold that match, or "" if there is none. Only slower ones may match than one that does not.
func (p planner) nameConsumers(matches func(wire.ConsumerStatus) bool) string {
	summary := p.status.Consumers
	if p.status.primary == nil {
		return "any consumer that is that far behind"
	} else if summary == nil {
		return ""
	}
	var names []string
	for _, consumer := range summary.Slowest {
		if matches(consumer) {
			names = append(names, consumer.Name)
		}
	}
	switch {
	case len(names) == 0:
		return ""
	case len(names) == wire.MaxSlowestConsumers && summary.Count > len(names):
		return fmt.Sprintf("consumer %s, and perhaps of others", formatNames(names))
	default:
		return "consumer " + formatNames(names)
	}
}

// limitFreeBytes scales the estimate of a trim down to the records before the slowest consumer.
func (p planner) limitFreeBytes() {
	if p.FreeBytes != nil && p.status.primary != nil {
		first := p.status.primary.Report.First.Offset
		freed := max(p.status.Consumers.Slowest[0].NextOffset, first) - first
		*p.FreeBytes = int64(float64(*p.FreeBytes) * float64(freed) / float64(max(p.change.Offset-first, ids.Offset(1))))
	}
}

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
