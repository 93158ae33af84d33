package topology

import (
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/version"
)

// GetActiveVersion returns the cluster version at which every process writes.
func (c *Cluster) GetActiveVersion() version.Cluster { return max(c.ActiveVersion, version.First) }

// GetMinVersion returns the cluster version that every build must support.
func (c *Cluster) GetMinVersion() version.Cluster { return max(c.MinVersion, c.GetActiveVersion()) }

// IsFinalizing reports whether the cluster is between the two phases of a finalization.
func (c *Cluster) IsFinalizing() bool { return c.GetMinVersion() > c.GetActiveVersion() }

// ListProcessNames returns the names of the witnesses, and then those of the data nodes.
func (c *Cluster) ListProcessNames() (names []string) {
	for _, witness := range c.Witnesses {
		names = append(names, witness.Name)
	}
	for _, node := range c.Nodes {
		names = append(names, node.Name)
	}
	return names
}

// GetRequiredVersion returns the cluster version that a build must support to store both records whole.
func (c *View) GetRequiredVersion() version.Cluster { return max(c.GetMinVersion(), c.RecordVersion) }

// finalizeUpgrade is the first phase. While the second waits, it may be repeated to skip further processes.
func finalizeUpgrade(c *View, change Change) error {
	active, names := c.GetActiveVersion(), c.ListProcessNames()
	for _, name := range change.Skipped {
		if !slices.Contains(names, name) {
			return Refuse("cannot skip %.80q: no data node or witness has that name", name)
		}
	}
	skipped := slices.Compact(slices.Sorted(slices.Values(slices.Concat(c.SkippedProcesses, change.Skipped))))
	switch {
	case change.Version < version.First || change.Version > active+1:
		return Refuse("cannot finalize cluster version %d: the active version is %d, and only %d can follow it",
			change.Version, active, active+1)
	case change.Version <= active, c.IsFinalizing() && len(skipped) == len(c.SkippedProcesses):
		return ErrAlreadyDone
	}
	c.MinVersion, c.SkippedProcesses = change.Version, skipped
	return nil
}

// activateVersion is the second phase.
func activateVersion(c *View, _ Change) error {
	if !c.IsFinalizing() {
		return Refuse("cluster version %d is active already", c.GetActiveVersion())
	}
	c.ActiveVersion, c.MinVersion, c.SkippedProcesses = c.MinVersion, 0, nil
	return nil
}

// markRecordVersion lets a host recognize a record that it cannot store whole, even if it has yet to get the cluster's.
func (c *View) markRecordVersion() {
	active := c.GetActiveVersion()
	if active > version.First {
		c.RecordVersion = max(c.RecordVersion, active)
	}
	if version.GateRehearsalConfiguration.IsOpen(active) {
		c.SetRehearsal(uint64(c.Epoch))
	}
}
