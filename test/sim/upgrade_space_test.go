package sim

import (
	"strings"
	"testing"
	"time"
)

// restartOnFullVolumes restarts every node on a copy-on-write volume without a free byte or a spare file, and requires that the primary serves reads.
func (c *scenario) restartOnFullVolumes(hasBallast bool) {
	nodes := c.listHosts(kindNode)
	applyToEach(nodes, (*host).killProcess)
	for _, h := range nodes {
		for _, path := range h.disk.listFiles(dataDirectory + "/log") {
			if strings.Contains(path, "spare-") || !hasBallast && strings.HasSuffix(path, "ballast") {
				h.disk.inspect(func() { c.require(h.disk.memory.Remove(path) == nil, "cannot remove %s on %s", path, h) })
			}
		}
		h.disk.memory.SetCopyOnWrite()
	}
	applyToEach(nodes, c.fillDisk)
	applyToEach(nodes, (*host).startProcess)
	c.waitForNewTerm()
	c.runFor(3 * time.Second)
	c.require(c.getPrimaryHost().getNode().isReadable, "the primary serves no read after a restart on a full volume")
}

func TestRestartOnFullVolumesServesReads(t *testing.T) {
	runScenario(t, keepHistory, func(c *scenario) { c.restartOnFullVolumes(true) })
}

// A directory of 12a52cf4b6b3 or earlier has no ballast, from which the term's start marker would get its space.
func TestUpgradeOnFullVolumesServesReads(t *testing.T) {
	const issue = "A node that is upgraded on a full volume can serve no read"
	runKnownBugScenario(t, issue, "the primary serves no read", keepHistory, func(c *scenario) { c.restartOnFullVolumes(false) })
}
