package admin

import "github.com/epochlog/epochlog/internal/protocol/topology"

// diagnoseReusedOffsets is a warning only once a writer is affected, since cursors need no action.
func (l *findingList) diagnoseReusedOffsets(status *Status) {
	const code, command = "offsets_untrusted", "epochlog trust-offsets"
	first := status.Configuration.ReusedOffset
	switch {
	case first == nil, status.Configuration.LogKind == topology.LogKindPostgres:
	case status.primary != nil && status.primary.Primary.RefusedOffsetCount > 0:
		l.add(SeverityWarning, code, command, "%s has refused %d conditional append(s) that named an offset instead of a cursor, because "+
			"an override or a restore may have reused the offsets from %d on; first rebuild the state of those writers from the log",
			status.Primary, status.primary.Primary.RefusedOffsetCount, *first)
	default:
		l.add(SeverityOK, code, command, "conditional appends that name an offset instead of a cursor are refused, because "+
			"an override or a restore may have reused the offsets from %d on; first rebuild the state of any such writer from the log", *first)
	}
}

// describeReusedOffsets belongs in the plan of every change, since one that skips lost epochs can reuse offsets too.
func (p planner) describeReusedOffsets() {
	if p.next.ReusedOffset != nil && (p.previous.ReusedOffset == nil || p.change.Kind.IsOverride()) {
		p.addNote("conditional appends that name an offset instead of a cursor are refused from then on, until 'epochlog trust-offsets'")
	}
}
