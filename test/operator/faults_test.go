package operator

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/linkemulator"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// slowDisk makes a backfill of a few seconds of log take longer than those.
var slowDisk = devcluster.Limits{DiskBytesPerSecond: 1 << 20}

// store is an archive's directory, behind a symbolic link that stands for its mount point.
type store struct{ directory, mountPoint string }

func (c *cluster) newStore() *store {
	created := &store{directory: c.t.TempDir(), mountPoint: filepath.Join(c.t.TempDir(), "archive")}
	c.mountStore(created, created.directory)
	return created
}

func (c *cluster) mountStore(s *store, target string) {
	c.Must(errors.Join(os.Symlink(target, s.mountPoint+".next"), os.Rename(s.mountPoint+".next", s.mountPoint)))
}

// failStore leaves an empty directory at the mount point, or else makes every access fail.
func (c *cluster) failStore(isEmpty bool) (undo func()) {
	failed, target := c.store, os.DevNull
	if isEmpty {
		target = c.t.TempDir()
	}
	c.logf("fault: the store's path leads to %s", target)
	c.mountStore(failed, target)
	return func() {
		c.logf("the store is mounted again")
		c.mountStore(failed, failed.directory)
	}
}

// deleteObject may destroy the last copy of its records.
func (c *cluster) deleteObject(object archivedObject) {
	c.logf("fault: the archived object with %s is deleted", formatOffsets(object.offsets))
	c.ledger.excuse(object.offsets, append(slices.Clip(c.ledger.orphans), c.ledger.archive)...)
	c.ledger.excuse(object.offsets.Intersect(c.listUnprotected("")), c.ledger.listPromises()...)
	_ = os.Remove(object.path) // It may have expired meanwhile.
}

// lowerCopyCounts allows for unreachable members: they take no copy, and are removed at once.
func (c *cluster) lowerCopyCounts(unreachable ...string) {
	for name, started := range c.removals {
		if started.copyCount = min(started.copyCount, len(c.listHolders(unreachable...))); slices.Contains(unreachable, name) {
			started.copyCount = 0
		}
	}
}

// isolateNode cuts a node off from the other processes, but not from the commands. Its undo ends every partition.
func (c *cluster) isolateNode(name string) (undo func()) {
	c.logf("fault: %s is cut off", name)
	c.lowerCopyCounts(name)
	c.isolated = append(c.isolated, name)
	c.Must(c.AddPartition(linkemulator.Partition{From: []string{name}}))
	return func() {
		c.logf("no node is cut off")
		c.isolated = nil
		c.Heal()
	}
}

// stopProcesses kills or pauses the named processes.
func (c *cluster) stopProcesses(isKill bool, names ...string) (undo func()) {
	c.logf("fault: %v stop, killed %t", names, isKill)
	c.lowerCopyCounts(names...)
	if isKill {
		c.Must(c.Kill(names...))
	} else {
		c.Must(c.Pause(names...))
	}
	return func() {
		c.logf("%v run again", names)
		c.Must(errors.Join(c.Resume(names...), c.Start(names...)))
	}
}

func (c *cluster) limitProcess(name string, limits devcluster.Limits) (undo func()) {
	c.logf("fault: %s has the limits %+v", name, limits)
	c.mayForceLoss = c.mayForceLoss || limits.DiskCapacityBytes > 0
	c.Must(c.SetLimits(limits, name))
	return func() {
		c.logf("%s has no limits", name)
		c.Must(c.SetLimits(devcluster.Limits{}, name))
	}
}

// mayLoseDisk reports whether the fault model lets the stopped node name lose its disk: the rest of the commit set
// is intact, and each promised record has another copy that will be kept.
func (c *cluster) mayLoseDisk(name string) bool {
	time.Sleep(500 * time.Millisecond) // The others delete what they have released.
	c.refreshStatus()
	if c.status.findMember(name).Name == "" {
		return true
	}
	if len(c.wiped) > 0 || !slices.ContainsFunc(c.status.Members, func(other memberStatus) bool {
		return other.Name != name && (other.Role == topology.RolePrimary || other.Role == topology.RoleSync)
	}) {
		return false
	}
	stored := c.takeInventory(c.status.listMembers())
	var copied, kept offsetSet
	for other, d := range stored.disks {
		if other != name && c.removals[other] == nil {
			copied, kept = copied.Union(d.certain), kept.Union(d.certain.Intersect(c.ledger.listRequiredOf(other)))
		}
	}
	// The others hold what a member or the archive was known to lack, but not what this one was known to have.
	endangered := c.ledger.listRequired(append(slices.Clip(c.ledger.orphans), c.ledger.policy, c.ledger.own[name])...).Subtract(kept).
		Union(c.ledger.listRequired(c.ledger.listMemberPromises()...).Subtract(copied)).
		Union(c.ledger.listRequired(c.ledger.archive).Subtract(copied).Subtract(stored.archived))
	return len(endangered.Intersect(stored.disks[name].possible).Intersect(stored.finished)) == 0
}

// destroyData applies a fault to the disk of a stopped node, if the fault model allows that.
func (c *cluster) destroyData(name, description string, destroy func(names ...string) error) bool {
	if !c.mayLoseDisk(name) {
		return false
	}
	c.logf("fault: %s %s", name, description)
	c.Must(destroy(name))
	c.wiped = append(c.wiped, name)
	for _, started := range c.removals {
		started.copyCount = 0
	}
	return true
}

func (c *cluster) wipeDisk(name string) bool { return c.destroyData(name, "loses its disk", c.Wipe) }
