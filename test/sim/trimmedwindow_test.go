package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// The trim offset is in the first segment, and only the window of n6 covers the records before it.
func TestShorterWindowIsRefusedIfItHidesTrimmedRecords(t *testing.T) {
	const issue = "A shorter window of a member can hide trimmed records without a refusal"
	configure := func(p *parameters) { useSteadyLoad(p); useLargeSegments(p); keepHistory(p); giveLongWindow(p) }
	runScenario(t, configure, func(c *scenario) {
		c.stopLoad()
		c.commitChange(topology.Change{Kind: topology.KindTrim, Offset: c.getNewestTimeline().getSavedOffset() / 2})
		c.runFor(time.Second)
		c.requireRecord(c.n6, 0)
		shortening := c.attachCopies(topology.Change{Kind: topology.KindSetMember, Name: c.n6.Name, Key: "history", Value: "default"})
		submitted := c.submitChange(c.waitForWitnessLeader(c.witnesses...), shortening)
		c.waitFor("the change of the window is answered", func() bool { return submitted.isAnswered })
		c.runFor(time.Second)
		var err error
		if refusal := c.findRefusal(c.n6, 0); refusal != nil {
			err = fmt.Errorf("set_member without AllowHistoryLoss has isCommitted = %v, and n6 then refuses offset 0: %w", submitted.isCommitted, refusal)
		}
		knownbug.ExpectFailure(t, issue, "isCommitted = true, and n6 then refuses offset 0: .*released", err)

		// The segment is still stored, so the former window makes its records readable again.
		c.setOwnWindow(c.n6, "1h")
		c.runFor(time.Second)
		c.requireRecord(c.n6, 0)
		c.isLoadEnabled = true
	})
}
