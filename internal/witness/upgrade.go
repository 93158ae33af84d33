package witness

import (
	"fmt"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/version"
)

// acceptCluster must precede any use of a record, and any snapshot of it. It stops a build that is too old,
// and otherwise makes the record's minimum version durable.
func (c *Core) acceptCluster(cluster *topology.Cluster) error {
	minimum := cluster.GetMinVersion()
	if err := c.options.Versions.CheckMinimum(minimum); err != nil {
		return err
	}
	if err := c.minVersionWriter.RaiseMinimum(c.options.FS, c.options.Directory, minimum); err != nil {
		return fmt.Errorf("store the minimum cluster version %d: %w", minimum, err)
	}
	c.storedMinVersion = minimum
	return nil
}

// checkAdoptable refuses a data node's record of which this build has dropped the unknown fields. record may be nil.
func (c *Core) checkAdoptable(record *topology.View) error {
	if record == nil {
		return nil
	}
	if err := c.options.Versions.CheckMinimum(record.GetRequiredVersion()); err != nil {
		return topology.Refuse("witness %s cannot continue from epoch %d of a data node: %v", c.options.Self.Name, record.Epoch, err)
	}
	return nil
}

// getReportedMinVersion returns 0 unless the leader may be waiting for it.
func (c *Core) getReportedMinVersion() version.Cluster {
	if !c.getCluster().IsFinalizing() {
		return 0
	}
	return c.storedMinVersion
}

// listUnpreparedProcesses returns those for which the second phase of a finalization waits. Only the leader hears from all.
func (c *Core) listUnpreparedProcesses() (names []string) {
	cluster := c.getCluster()
	if !c.isLeader() || !cluster.IsFinalizing() {
		return nil
	}
	for _, witness := range cluster.Witnesses {
		if witness.ID != c.group.id && c.group.peers[witness.ID].minVersion < cluster.MinVersion {
			names = append(names, witness.Name)
		}
	}
	for _, node := range cluster.Nodes {
		if host := c.detector.hosts[node.Name]; host == nil || host.minVersion < cluster.MinVersion {
			names = append(names, node.Name)
		}
	}
	return slices.DeleteFunc(names, func(name string) bool { return slices.Contains(cluster.SkippedProcesses, name) })
}

// advanceUpgrade finishes a finalization without the operator.
func (c *Core) advanceUpgrade() {
	if c.getCluster().IsFinalizing() && len(c.listUnpreparedProcesses()) == 0 {
		c.proposeChanges(c.newOwnChange(topology.KindActivateVersion))
	}
	if version.GateRehearsalCommand.IsOpen(c.getCluster().GetActiveVersion()) && !c.leadership.hasRehearsed {
		var rehearsal command
		rehearsal.SetRehearsal(c.group.term)
		c.leadership.hasRehearsed = c.proposeCommand(rehearsal)
	}
}
