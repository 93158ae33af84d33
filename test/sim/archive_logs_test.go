package sim

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// The nodes have yet to learn the agreed ID, and so replace their fingerprints with those of another proposal.
func TestNewLogUsesTheStoreAfterALossOfItsDocuments(t *testing.T) {
	runScenario(t, func(p *parameters) { useArchive(p); useLightLoad(p) }, func(c *scenario) {
		c.waitFor("a segment is archived", func() bool { return len(c.objects.segments) > 0 })
		c.setPolicy("failure_timeout", "30s")
		lab, until := c.createNamedLog("lab", "all"), c.now+12*time.Second
		isAgreed := func() bool { return lab.getNewest().Archive.ID != "" }
		c.delayControl = func(route, *wire.Control) time.Duration {
			if isAgreed() {
				return max(0, until-c.now)
			}
			return 0
		}
		c.waitFor("the log agrees on its archive", isAgreed)
		c.deleteMetadata()
		c.runFor(until - c.now)
		c.waitFor("a segment of the new log is archived", func() bool { return len(lab.objects.segments) > 0 })
	})
}
