package topology

import (
	"cmp"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

var errNoSuccessor = Refuse("the primary has no synchronous standby to hand over to, because sync_standbys is 0; " +
	"run `epochlog switchover --to NAME` first")

// CountSyncStandbys returns how many standbys belong in a commit set whose first standby is first. That is
// sync_standbys, but the target of a switchover always enters, since only a synchronous standby can take over.
// One in the primary's site does not displace a standby that sync_sites needs.
func (c *Configuration) CountSyncStandbys(first ids.MemberID) int {
	switch {
	case c.SwitchoverTarget == 0 || first != c.SwitchoverTarget:
		return c.Policy.SyncStandbys
	case c.FindMember(first).Site == c.FindMember(c.Primary().Member).Site:
		return max(c.Policy.GetSyncSites(), c.Policy.SyncStandbys)
	default:
		return max(1, c.Policy.SyncStandbys)
	}
}

// setCommitSet accepts the current set too: the primary commits that empty
// change to learn that an earlier proposal can no longer be applied. A member that
// is on its way out may still renew its boot ID, since it may have no replacement.
func setCommitSet(c *Configuration, change Change) error {
	proposed := change.CommitSet
	standbyCount := c.Policy.SyncStandbys
	if len(proposed) > 1 {
		standbyCount = c.CountSyncStandbys(proposed[1].Member)
	}
	if len(proposed) != standbyCount+1 && !slices.Equal(proposed, c.CommitSet) {
		return Refuse("commit_set has %d entries, but sync_standbys = %d needs %d", len(proposed), c.Policy.SyncStandbys, standbyCount+1)
	}
	if proposed[0] != c.Primary() {
		return Refuse("commit_set must start with the primary")
	}
	for index, process := range proposed {
		member := c.FindMember(process.Member)
		switch {
		case member == nil:
			return Refuse("commit_set names member ID %d, which is not a member", process.Member)
		case slices.ContainsFunc(proposed[:index], func(earlier Process) bool { return earlier.Member == process.Member }):
			return Refuse("commit_set names %s twice", member.Name)
		case slices.Contains(c.CommitSet, process):
		case process.Boot == "":
			return Refuse("the new commit_set entry for %s has no boot ID", member.Name)
		case !member.CanEnterCommitSet() && !c.IsInCommitSet(member.ID):
			return Refuse("%s cannot enter the commit set: it must be active, sync_eligible and not retiring", member.Name)
		}
	}
	isSame := slices.Equal(proposed, c.CommitSet)
	c.CommitSet = slices.Clone(proposed)
	if !isSame && c.LacksSyncSites() {
		return Refuse("sync_sites is %d, but commit_set spans only %d", c.Policy.SyncSites, len(c.ListProcessSites(proposed)))
	}
	c.completeRemovals(func(member Member) bool {
		return !slices.Contains(change.Retained, member.ID) && !member.HasUnrecordedLoss()
	})
	return nil
}

// FindCommitSetDisk returns the disk on which member id has flushed every saved record, or "" if it is not in the commit set.
func (c *Configuration) FindCommitSetDisk(id ids.MemberID) ids.DiskID {
	if entry := findElement(c.CommitSet, func(process Process) bool { return process.Member == id }); entry != nil {
		return cmp.Or(entry.Disk, ids.UpgradedDisk)
	}
	return ""
}

// hasCommitSetDisk reports whether report comes from a disk that has held every saved record. It may be an old image of that disk.
func (c *Configuration) hasCommitSetDisk(report *Report) bool {
	disk := c.FindCommitSetDisk(report.Process.Member)
	if c.Term == 0 || disk == ids.AnyDisk {
		return report.End.Offset >= c.Archive.GetInheritedEnd()
	}
	return disk != "" && (disk == report.Process.Disk || disk == report.ReplacedDisk)
}

// IsCandidateNeeded reports whether an operator's change waits for the member id, or for any member, to enter the commit set.
func (c *Configuration) IsCandidateNeeded(id ids.MemberID) bool {
	return id == c.SwitchoverTarget || len(c.CommitSet) <= c.Policy.SyncStandbys || c.LacksSyncSites() ||
		slices.ContainsFunc(c.CommitSet, func(process Process) bool { return c.FindMember(process.Member).MustLeaveCommitSet() })
}

func requestSwitchover(c *Configuration, change Change) error {
	target, err := c.chooseSwitchoverTarget(change.Name)
	switch {
	case err != nil:
		return err
	case target.ID == c.Primary().Member && c.SwitchoverTarget != 0:
		c.SwitchoverTarget = 0
		return nil
	case target.ID == c.Primary().Member || target.ID == c.SwitchoverTarget:
		return ErrAlreadyDone
	case !target.CanEnterCommitSet():
		return Refuse("%s cannot become primary: it must be active, sync_eligible and not retiring", target.Name)
	}
	c.SwitchoverTarget, c.AutomaticSwitchoverCount = target.ID, 0
	return nil
}

func (c *Configuration) chooseSwitchoverTarget(name string) (*Member, error) {
	if name != "" {
		return c.requireMember(name)
	}
	if pending := c.FindMember(c.SwitchoverTarget); pending != nil {
		return pending, nil
	}
	for _, process := range c.CommitSet[1:] {
		if member := c.FindMember(process.Member); process.Boot != "" && member.CanEnterCommitSet() {
			return member, nil
		}
	}
	return nil, Refuse("the primary has no synchronous standby that can take over; name a standby with --to")
}

func cancelSwitchover(c *Configuration, _ Change) error {
	c.SwitchoverTarget = 0
	return nil
}

func (c *Configuration) clearUnusableSwitchoverTarget() {
	if target := c.FindMember(c.SwitchoverTarget); target == nil || !target.CanEnterCommitSet() {
		c.SwitchoverTarget = 0
	}
}

// appointSuccessor swaps roles inside the commit set. The old primary stays in
// it, so the successor saves nothing without it until a further change.
func appointSuccessor(c *Configuration, change Change) error {
	successor, standbys := change.Successor, c.CommitSet[1:]
	index := slices.Index(standbys, successor)
	if index < 0 || successor.Boot == "" {
		return Refuse("successor (member ID %d, boot ID %.32q) is not a synchronous standby of epoch %d", successor.Member, successor.Boot, c.Epoch)
	}
	c.startTerm(slices.Concat([]Process{successor}, standbys[:index], standbys[index+1:], c.CommitSet[:1]))
	return nil
}

func (c *Configuration) startTerm(commitSet []Process) {
	c.Term, c.CommitSet, c.SwitchoverTarget, c.ForcedEnd = ids.Term(c.Epoch+1), commitSet, 0, ids.Point{}
}

// ListMembersInOrder returns the commit set, then the other members.
func (c *Configuration) ListMembersInOrder() []*Member {
	members := make([]*Member, 0, len(c.Members))
	for _, process := range c.CommitSet {
		members = append(members, c.FindMember(process.Member))
	}
	for index := range c.Members {
		if member := &c.Members[index]; !c.IsInCommitSet(member.ID) {
			members = append(members, member)
		}
	}
	return members
}
