package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

func TestNodeWithAFullDiskStoresANewEpochOrReportsTheFailure(t *testing.T) {
	runScenario(t, keepHistory, func(c *scenario) {
		c.fillToReserve(c.n5)
		c.runFor(time.Second) // It frees its spare files.
		c.fillDisk(c.n5)
		c.commitChange(topology.Change{Kind: topology.KindSetPolicy, Key: "max_record_bytes", Value: "2MiB"})
		c.waitFor("n5 has stored the epoch", func() bool { return c.getDisk(c.n5).readStoredEpoch() == c.getNewest().Epoch })

		getError := func() string { return c.n5.getNode().getStatus().MaintenanceError }
		c.n5.disk.memory.SetCapacity(0)
		c.commitChange(topology.Change{Kind: topology.KindSetPolicy, Key: "max_record_bytes", Value: "3MiB"})
		c.waitFor("n5 reports the failure", func() bool { return strings.Contains(getError(), "no space left") })
		c.n5.disk.memory.SetCapacity(vfs.DefaultMemoryCapacity)
		c.waitFor("n5 has recovered", func() bool { return getError() == "" })
	})
}
