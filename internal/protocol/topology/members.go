package topology

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// CanEnterCommitSet reports whether the member may become a synchronous standby.
func (m *Member) CanEnterCommitSet() bool {
	return m.State == StateActive && !m.MustLeaveCommitSet()
}

// MustLeaveCommitSet reports whether an operator has excluded the member from being the primary or a synchronous standby.
func (m *Member) MustLeaveCommitSet() bool { return m.Retiring || !m.SyncEligible }

// SelectFormerWindow returns the part of set that the member's window can have covered before it was shortened.
func (m *Member) SelectFormerWindow(set ids.RangeSet) ids.RangeSet {
	if m.ShortenedEpoch == 0 {
		return nil
	}
	return set.Subtract(ids.NewSuffix(cmp.Or(m.ShortenedEnd, ids.UnboundedPoint)))
}

func addStandby(c *View, change Change) error {
	existing := c.FindMemberByName(change.Member.Name)
	if existing != nil && existing.Retiring {
		return Refuse("%s is being removed; add it again once the removal is complete", existing.Name)
	}
	if existing != nil && c.Log != ids.DefaultLog {
		return existing.checkRepeatedAddition(Member{History: change.Member.History, SyncEligible: existing.SyncEligible})
	}
	if existing != nil && existing.Site == change.Member.Site && existing.Address == change.Member.Address {
		return existing.checkRepeatedAddition(change.Member)
	}
	if err := c.revokeFormerHolder(change.Member.Name, change); err != nil {
		return err
	}
	return c.insertMember(change.Member, StateJoining)
}

// checkRepeatedAddition returns ErrAlreadyDone only if m has every setting that requested names.
func (m *Member) checkRepeatedAddition(requested Member) error {
	switch {
	case requested.History != nil && (m.History == nil || *m.History != *requested.History):
		return Refuse("%s is already a member, with another history window; to change that, run `epochlog standby set %[1]s history WINDOW`", m.Name)
	case requested.SyncEligible != m.SyncEligible:
		return Refuse("%s is already a member, with sync_eligible = %t; to change that, run `epochlog standby set %[1]s sync_eligible %[3]t`",
			m.Name, m.SyncEligible, requested.SyncEligible)
	}
	return ErrAlreadyDone
}

func removeStandby(c *Configuration, change Change) error {
	if c.FindTombstone(change.Name) != nil {
		return ErrAlreadyDone
	}
	member, err := c.requireMember(change.Name)
	if err != nil {
		return err
	}
	isPermitted := member.MayLoseHistory && (!member.AwaitsGuard || c.defersGuard(change)) // One with evidence has no condition.
	if member.Retiring && (isPermitted || !change.AllowHistoryLoss) {
		return ErrAlreadyDone
	}
	member.MayLoseHistory, member.AwaitsGuard = change.AllowHistoryLoss, c.defersGuard(change) && (member.AwaitsGuard || !member.Retiring)
	if member.Retiring {
		return nil
	}
	if member.ID == c.Primary().Member && c.Policy.SyncStandbys == 0 {
		return errNoSuccessor
	}
	if err := c.checkSyncSetWithout(member); err != nil {
		return err
	}
	// A member stays until the primary has had the other copies verified. A silent one need not, unless it has log that the commit set lacks.
	subject := c.assessCopies(member.ID, change.Copies).subject
	hasOlderLog := !c.KeepsWindow(nil, member.History) || len(member.SelectFormerWindow(subject.Ranges)) > 0
	id, mayLeave := member.ID, subject.IsSilent && !member.AwaitsGuard && (change.AllowHistoryLoss || !hasOlderLog)
	member.Retiring, member.IsDraining = true, change.HasOtherLogs && c.Log == ids.DefaultLog
	c.completeRemovals(func(member Member) bool { return member.ID == id && mayLeave })
	return nil
}

// defersGuard reports whether change is a removal of a replica for which the primary applies the guard for last copies.
// The witnesses move replicas in that way, because they have no evidence.
func (c *Configuration) defersGuard(change Change) bool {
	return change.Kind == KindRemoveStandby && c.Log != ids.DefaultLog && len(change.Copies) == 0
}

// HasUnrecordedLoss reports whether the change that completes the member's removal must carry the evidence of what that gives up.
func (m *Member) HasUnrecordedLoss() bool { return m.AwaitsGuard && m.MayLoseHistory }

func finishRemoval(c *Configuration, change Change) error {
	if member := c.FindMemberByName(change.Name); member == nil || !c.IsRemovalDue(member) {
		return Refuse("%.80q is not a retiring member outside the commit set", change.Name)
	}
	c.completeRemovals(func(member Member) bool { return member.Name == change.Name })
	return nil
}

// IsRemovalDue reports whether only the copies of its log can keep member from leaving.
func (c *Configuration) IsRemovalDue(member *Member) bool {
	return member.Retiring && !member.IsDraining && !c.IsInCommitSet(member.ID)
}

func resyncStandby(c *View, change Change) error {
	if tombstone := c.FindTombstone(change.Name); tombstone != nil {
		return c.insertMember(tombstone.Member, StateJoining)
	}
	member, err := c.requireMember(change.Name)
	if err != nil {
		return err
	}
	if c.IsInCommitSet(member.ID) {
		return Refuse("%s is in the commit set; run `epochlog standby remove %[1]s` first", member.Name)
	}
	if member.Retiring {
		return Refuse("%s is being removed; resync it once the removal is complete", member.Name)
	}
	if member.State == StateJoining {
		return ErrAlreadyDone
	}
	if err := c.checkSyncSetWithout(member); err != nil {
		return err
	}
	member.ID, member.State = ids.MemberID(c.allocateID()), StateJoining
	c.clearUnusableSwitchoverTarget()
	return nil
}

func setMember(c *View, change Change) error {
	member, err := c.requireMember(change.Name)
	if err != nil {
		return err
	}
	switch change.Key {
	case "sync_eligible":
		return c.setSyncEligible(member, change.Value)
	case "history":
		return c.setMemberHistory(member, change.Value, change.Copies)
	default:
		return Refuse("unknown member key %q; expected sync_eligible or history", change.Key)
	}
}

func (c *View) setSyncEligible(member *Member, value string) error {
	eligible, err := strconv.ParseBool(value)
	if err != nil {
		return Refuse("sync_eligible must be true or false, not %q", value)
	}
	if eligible == member.SyncEligible {
		return ErrAlreadyDone
	}
	if node := c.FindNode(member.Name); c.Log != ids.DefaultLog && (node == nil || node.SyncEligible != eligible) {
		return Refuse("sync_eligible belongs to the node, for all its logs; repeat the change without --log or EPOCHLOG_LOG")
	}
	if !eligible {
		if member.ID == c.Primary().Member && c.Policy.SyncStandbys == 0 {
			return errNoSuccessor
		}
		if err := c.checkSyncSetWithout(member); err != nil {
			return err
		}
	}
	member.SyncEligible = eligible
	c.clearUnusableSwitchoverTarget()
	return nil
}

func (c *Configuration) setMemberHistory(member *Member, value string, copies []Copy) error {
	window, err := parseMemberHistory(value)
	if err != nil {
		return err
	}
	if window == member.History || window != nil && member.History != nil && *window == *member.History {
		return ErrAlreadyDone
	}
	if !c.KeepsWindow(window, member.History) {
		member.ShortenedEpoch, member.ShortenedEnd = c.Epoch+1, ids.Point{}
		for _, entry := range copies {
			if entry.Member == member.ID && !entry.IsSilent && entry.Epoch == c.Epoch || entry.IsCurrent {
				member.ShortenedEnd = member.ShortenedEnd.RaiseTo(entry.Ranges.GetEnd())
			}
		}
	}
	member.History = window
	return nil
}

func finishJoin(c *Configuration, change Change) error {
	return c.transitionMember(change.Name, StateActive, StateJoining)
}

func dropHold(c *View, change Change) error {
	if err := c.transitionMember(change.Name, StateNeedsResync, StateJoining, StateActive); err != nil {
		return err
	}
	if node := c.FindNode(change.Name); node != nil && c.Log != ids.DefaultLog {
		c.FindMemberByName(change.Name).HoldNodeID = node.ID
	}
	return nil
}

func rejoinMember(c *Configuration, change Change) error {
	return c.transitionMember(change.Name, StateJoining, StateNeedsResync)
}

func (c *Configuration) transitionMember(name string, to State, from ...State) error {
	member, err := c.requireMember(name)
	if err != nil {
		return err
	}
	if c.IsInCommitSet(member.ID) {
		return Refuse("%s is in the commit set, so its state cannot become %s", name, to)
	}
	if !slices.Contains(from, member.State) {
		return Refuse("%s cannot go from state %s to %s", name, member.State, to)
	}
	member.State = to
	c.clearUnusableSwitchoverTarget()
	return nil
}

func (c *Configuration) requireMember(name string) (*Member, error) {
	if member := c.FindMemberByName(name); member != nil {
		return member, nil
	}
	if c.Log != ids.DefaultLog {
		return nil, Refuse("no data node named %.80q has a replica of log %s", name, c.Name)
	}
	return nil, Refuse("no data node is named %.80q", name)
}

// insertMember adds a member under a new ID. A tombstone of that name is no
// longer needed, since the old ID matches no member.
func (c *View) insertMember(member Member, state State) (err error) {
	if c.Log == ids.DefaultLog {
		member.Replaces, err = "", c.checkNewProcess(member.Name, member.Site, member.Address)
	} else {
		member, err = c.describeReplica(member)
	}
	if err != nil {
		return err
	}
	if len(c.Members) >= MaxMembers {
		return Refuse("the cluster already has the maximum of %d data nodes", MaxMembers)
	}
	if member.History != nil {
		window := *member.History
		if err := window.Validate(); err != nil {
			return err
		}
		member.History = &window
	}
	member.ID, member.State, member.Retiring, member.MayLoseHistory, member.ArchiveHold = ids.MemberID(c.allocateID()), state, false, false, nil
	member.AwaitsGuard, member.IsDraining, member.HoldNodeID = false, false, 0
	c.Members = append(c.Members, member)
	if c.Log == ids.DefaultLog {
		c.updateNodes()
	}
	c.Tombstones = slices.DeleteFunc(c.Tombstones, func(tombstone Tombstone) bool { return tombstone.Member.Name == member.Name })
	return nil
}

// completeRemovals turns the retiring members outside the commit set that may leave into tombstones.
func (c *Configuration) completeRemovals(mayLeave func(Member) bool) {
	var remaining []Member
	for _, member := range c.Members {
		if c.IsRemovalDue(&member) && mayLeave(member) {
			member.Retiring, member.MayLoseHistory, member.AwaitsGuard, member.Replaces = false, false, false, ""
			c.Tombstones = append(c.Tombstones, Tombstone{Member: member, Removed: c.Epoch + 1})
		} else {
			remaining = append(remaining, member)
		}
	}
	c.Members = remaining
	c.clearUnusableSwitchoverTarget()
}

// countCommitSetCandidates leaves out a primary that is not sync_eligible, since
// any failover would take it out of the count.
func (c *Configuration) countCommitSetCandidates() int {
	count := 0
	for index := range c.Members {
		if c.Members[index].CanEnterCommitSet() {
			count++
		}
	}
	return count
}

// checkSyncSetWithout refuses the loss of a member that the commit set needs.
func (c *Configuration) checkSyncSetWithout(member *Member) error {
	if !member.CanEnterCommitSet() && !c.IsInCommitSet(member.ID) {
		return nil
	}
	remaining := c.countCommitSetCandidates()
	if member.CanEnterCommitSet() {
		remaining--
	}
	if remaining <= c.Policy.SyncStandbys {
		return Refuse("without %s, %d active sync_eligible data nodes would remain, but the primary and sync_standbys = %d need %d; add a standby or lower sync_standbys first",
			member.Name, remaining, c.Policy.SyncStandbys, c.Policy.SyncStandbys+1)
	}
	sites := c.ListMemberSites(func(other *Member) bool { return other.ID != member.ID && other.CanEnterCommitSet() })
	if len(sites) < c.Policy.GetSyncSites() {
		return Refuse("without %s, the active sync_eligible data nodes would span fewer sites than sync_sites = %d; "+
			"add a standby in another site or lower sync_sites first", member.Name, c.Policy.SyncSites)
	}
	return nil
}
