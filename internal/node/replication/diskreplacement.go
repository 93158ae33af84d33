package replication

import "github.com/epochlog/epochlog/internal/protocol/ids"

// DiskReplacement says that disk New received all the saved log while the commit set named disk Old for the same member.
// The swap that records New may be delayed without bound, and the other disks of the commit set may be lost meanwhile.
type DiskReplacement struct {
	Old ids.DiskID `json:"old"`
	New ids.DiskID `json:"new"`
}

// findDueReplacement returns false unless the commit set names another disk for this member.
func (n *Node) findDueReplacement() (due DiskReplacement, isFound bool) {
	due = DiskReplacement{Old: n.GetConfiguration().FindCommitSetDisk(n.identity.Member), New: n.diskID}
	return due, due.Old != "" && due.Old != due.New
}

// isReplacingDisk reports whether the witnesses would take this member for an emptied one after a restart.
func (n *Node) isReplacingDisk() bool {
	due, isFound := n.findDueReplacement()
	return isFound && due != n.disk.storedIdentity.DiskReplacement
}

// recordDiskReplacement requires a log that is durable through a saved position that a primary has sent to this process.
// That position includes every record that was saved on the old disk: a primary counts no acknowledgement of an earlier process.
func (f *follower) recordDiskReplacement() {
	node, saved := f.node, f.primarySaved.Position
	if saved == 0 {
		return
	}
	if due, isFound := node.findDueReplacement(); isFound {
		if state := node.log.GetState(); state.Durable != state.First && state.Durable.Position >= saved {
			node.identity.DiskReplacement = due
		}
	}
}
