package witness

import (
	"slices"
	"testing"

	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestReportDoesNotOvertakeTheRecordOfItsNode(t *testing.T) {
	newDelivery := func(name string, control *wire.Control) *delivery {
		return &delivery{from: wire.Peer{Endpoint: wire.Endpoint{Name: name}}, control: control}
	}
	report := &wire.Control{ProbeReply: &wire.ProbeReply{}}
	earlier, record := newDelivery("main-1", report), newDelivery("main-1", &wire.Control{Announce: &wire.Announce{}})
	later, other := newDelivery("main-1", report), newDelivery("main-2", report)
	merged, separate := partitionDeliveries([]*delivery{earlier, record, later, other})
	if !slices.Equal(merged, []*delivery{earlier, other}) || !slices.Equal(separate, []*delivery{record, later}) {
		t.Fatalf("%d messages are merged and %d separate, expected the later report of main-1 to follow its record", len(merged), len(separate))
	}
}
