package placement

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// Step is what one log needs next in order to have its placement. The zero Step means that it has.
type Step struct {
	// Change is due now, unless its Kind is empty. Next is the record that it gives.
	Change topology.Change
	Next   *topology.Configuration
	// WaitingFor says why no change is due. IsBlocked is true if that may take an operator.
	WaitingFor string
	IsBlocked  bool
	// MissingNodes are to get a replica, in this step or a later one.
	MissingNodes []string
}

// IsSettled reports whether the log has its placement.
func (s *Step) IsSettled() bool { return s.Change.Kind == "" && s.WaitingFor == "" }

// logPlanner finds the Step of one log.
type logPlanner struct {
	*Planner
	view *topology.View
	// missing has the nodes that the placement needs and that are no members, and surplus the opposite.
	missing []candidate
	surplus []*topology.Member
	step    Step
}

// PlanLog returns the next step of a log. Its cost does not depend on the count of logs.
func (p *Planner) PlanLog(configuration *topology.Configuration) Step {
	if configuration.Log == ids.DefaultLog || configuration.IsDeleted {
		return Step{}
	}
	l := &logPlanner{Planner: p, view: topology.NewView(p.cluster, configuration)}
	l.compareMembers()
	finders := []func() bool{
		l.copyNodeSettings, l.cancelMove, l.copyWindow, l.dropUnreachable, l.addReplica, l.cancelRetirement,
		l.movePrimaryHome, l.replaceLonePrimary, l.removeSurplus,
	}
	if !slices.ContainsFunc(finders, func(findChange func() bool) bool { return findChange() }) {
		l.awaitRemovals()
	}
	// Only a primary completes a move, and each epoch would restart the round that appoints one.
	if primary := l.getPrimary(); !l.step.IsSettled() && (configuration.Term == 0 || !p.hosts.isRunning(primary.Name)) {
		l.step = Step{WaitingFor: "the log has no reachable primary", IsBlocked: true}
	}
	for _, node := range l.missing {
		l.step.MissingNodes = append(l.step.MissingNodes, node.Name)
	}
	return l.step
}

func (l *logPlanner) getPrimary() *topology.Member { return l.view.FindMember(l.view.Primary().Member) }

func (l *logPlanner) isLeaving(member *topology.Member) bool {
	node := l.cluster.FindNode(member.Name)
	return node == nil || node.IsLeaving
}

func (l *logPlanner) compareMembers() {
	selected := l.selectNodes(l.view.Placement, l.view.Policy, l.listCandidates(l.view.Log, l.rankNode))
	for index := range l.view.Members {
		member := &l.view.Members[index]
		if !slices.ContainsFunc(selected, func(node candidate) bool { return node.Name == member.Name }) {
			l.surplus = append(l.surplus, member)
		}
	}
	l.missing = slices.DeleteFunc(selected, func(node candidate) bool {
		member := l.view.FindMemberByName(node.Name)
		return member != nil && !member.Retiring
	})
}

// rankNode prefers every staying member to any other node, so that no replica moves without need.
func (l *logPlanner) rankNode(node *topology.Node) int {
	member, isReachable := l.view.FindMemberByName(node.Name), l.hosts.isReachable(node.Name)
	isStaying := member != nil && !member.Retiring && !isReplaced(&l.view.Configuration, node.Name)
	return slices.Index([]bool{
		isStaying && member.ID == l.view.Primary().Member,
		isStaying && (member.History != nil || member.Replaces != ""),
		isStaying && l.view.IsInCommitSet(member.ID),
		isStaying && isReachable && member.State != topology.StateNeedsResync,
		isStaying,
		member != nil && !member.Retiring,
		member == nil && isReachable && l.view.FindTombstone(node.Name) == nil,
		member == nil && isReachable,
		member == nil,
		true, // A retiring member can be added again once it has left.
	}, true)
}

// propose makes change the step, or records why it is refused. It reports whether the change is due.
func (l *logPlanner) propose(change topology.Change) bool {
	change.Log, change.IfEpoch = l.view.Log, l.view.Epoch
	next, err := topology.Apply(l.view, change)
	if err != nil {
		l.recordWait(true, "%v", err)
		return false
	}
	l.step = Step{Change: change, Next: &next.Configuration}
	return true
}

// recordWait keeps the last reason, since the later steps are those that would end an earlier refusal.
func (l *logPlanner) recordWait(isBlocked bool, format string, arguments ...any) {
	l.step = Step{WaitingFor: fmt.Sprintf(format, arguments...), IsBlocked: isBlocked}
}

// copyNodeSettings passes on to the replicas what an operator did to their nodes.
func (l *logPlanner) copyNodeSettings() bool {
	return slices.ContainsFunc(l.view.Members, func(member topology.Member) bool {
		node := l.cluster.FindNode(member.Name)
		switch {
		case node == nil:
			return false
		case member.Retiring && l.mayLoseHistory(&member) && !member.MayLoseHistory:
			return l.removeMember(&member)
		case member.Retiring || node.IsLeaving:
			return false
		case member.State == topology.StateNeedsResync && member.HoldNodeID != node.ID:
			return l.propose(topology.Change{Kind: topology.KindResyncStandby, Name: member.Name, Reason: "an operator resynced the node"})
		case member.SyncEligible != node.SyncEligible:
			return l.propose(topology.Change{
				Kind: topology.KindSetMember, Name: member.Name, Key: "sync_eligible", Value: fmt.Sprint(node.SyncEligible),
				Reason: "an operator set it for the node",
			})
		}
		return false
	})
}

// cancelMove ends a move whose source the placement needs after all.
func (l *logPlanner) cancelMove() bool {
	return slices.ContainsFunc(l.view.Members, func(member topology.Member) bool {
		source := l.view.FindMemberByName(member.Replaces)
		return source != nil && !source.Retiring && !slices.Contains(l.surplus, source) &&
			l.propose(topology.Change{Kind: topology.KindCancelMove, Name: member.Name})
	})
}

// copyWindow gives a replacement the history window that its source got after the move began.
func (l *logPlanner) copyWindow() bool {
	return slices.ContainsFunc(l.view.Members, func(member topology.Member) bool {
		source := l.view.FindMemberByName(member.Replaces)
		isDue := source != nil && member.History == nil && !member.Retiring && member.State != topology.StateNeedsResync
		return isDue && !l.view.HasWindowSuccessor(source) && l.propose(topology.Change{
			Kind: topology.KindSetMember, Name: member.Name, Key: "history", Value: formatWindow(*source.History),
			Reason: "it takes over from " + source.Name,
		})
	})
}

// formatWindow is the exact inverse of topology.ParseHistoryWindow.
func formatWindow(window topology.HistoryWindow) string {
	switch {
	case window.UntilTrim:
		return "until_trim"
	case window.Age > 0:
		return window.Age.String()
	default:
		return fmt.Sprintf("%dB", window.Bytes)
	}
}

// cancelRetirement keeps a member that the placement needs again, which undoes a move. One that an operator
// removes stays only if its successor in the commit set would have to be on a node that leaves.
func (l *logPlanner) cancelRetirement() bool {
	isStaying := func(member *topology.Member) bool { return !member.MustLeaveCommitSet() && !l.isLeaving(member) }
	lacksSuccessor := !l.view.CanFillCommitSet(isStaying)
	isMoveUndone := slices.ContainsFunc(l.surplus, func(member *topology.Member) bool { return !member.Retiring })
	return slices.ContainsFunc(l.missing, func(node candidate) bool {
		change := topology.Change{Kind: topology.KindCancelRetirement, Name: node.Name, Reason: "no other node can replace it"}
		switch member := l.view.FindMemberByName(node.Name); {
		case member == nil:
			return false
		case isMoveUndone && l.view.MayUndoRetirement(member) && l.hosts.isReachable(node.Name):
			change.Reason = "the placement needs this replica again"
		case !lacksSuccessor || !node.SyncEligible || !l.view.IsInCommitSet(member.ID):
			return false
		}
		return l.propose(change)
	})
}

// removeMember carries no evidence, so the member only starts to retire, and the primary applies the guard for last copies.
func (l *logPlanner) removeMember(member *topology.Member) bool {
	change := topology.Change{Kind: topology.KindRemoveStandby, Name: member.Name, Reason: "the placement does not need this replica"}
	if l.isLeaving(member) {
		change.Reason, change.AllowHistoryLoss = "the node is being removed", l.mayLoseHistory(member)
	}
	return l.propose(change)
}

// mayLoseHistory uses the operator's permission only where waiting cannot save the log. A window first gets its successor, if a node can
// take it, because the primary uses the permission for such a member only while it is silent.
func (l *logPlanner) mayLoseHistory(member *topology.Member) bool {
	node := l.cluster.FindNode(member.Name)
	switch {
	case node == nil || !node.MayLoseHistory:
		return false
	case l.view.HasWindowSuccessor(member):
		return !l.hosts.isRunning(member.Name)
	}
	return !slices.ContainsFunc(l.missing, func(other candidate) bool {
		return l.hosts.isReachable(other.Name) && l.view.FindMemberByName(other.Name) == nil
	})
}

// dropUnreachable does not wait for a replacement, because log is held for the member meanwhile.
func (l *logPlanner) dropUnreachable() bool {
	return slices.ContainsFunc(l.surplus, func(member *topology.Member) bool {
		return !member.Retiring && l.isLeaving(member) && !l.hosts.isRunning(member.Name) && l.removeMember(member)
	})
}

func (l *logPlanner) addReplica() bool {
	return slices.ContainsFunc(l.missing, func(node candidate) bool {
		if !l.hosts.isReachable(node.Name) {
			l.recordWait(true, "%s is to get a replica once it runs; start it or, if it is lost, remove it", node.Name)
			return false
		}
		if l.view.FindMemberByName(node.Name) != nil {
			return false
		}
		return l.propose(newAddition(node.Name, l.findPredecessor(node), "the placement needs this replica"))
	})
}

// findPredecessor returns the surplus member that node takes over from, or nil.
func (l *logPlanner) findPredecessor(node candidate) *topology.Member {
	var elsewhere *topology.Member
	for _, member := range l.surplus {
		isSiteMissing := slices.ContainsFunc(l.missing, func(other candidate) bool { return other.Site == member.Site })
		switch {
		case isReplaced(&l.view.Configuration, member.Name):
		case member.Site == node.Site:
			return member
		case !isSiteMissing:
			elsewhere = cmp.Or(elsewhere, member)
		}
	}
	return elsewhere
}

// newAddition gives the new member the history window of predecessor, which may be nil.
func newAddition(name string, predecessor *topology.Member, reason string) topology.Change {
	change := topology.Change{Kind: topology.KindAddStandby, Member: topology.Member{Name: name}, Reason: reason}
	if predecessor != nil {
		change.Member.Replaces, change.Member.History = predecessor.Name, predecessor.History
		change.Reason += ", instead of the one on " + predecessor.Name
	}
	return change
}

func (l *logPlanner) movePrimaryHome() bool {
	if !l.view.IsHomeSitePending || l.sites[l.view.Placement.HomeSite].EligibleCount == 0 {
		return false
	}
	var best *topology.Member
	for _, member := range l.listSuccessors(&l.view.Configuration, l.view.Placement.HomeSite) {
		isBetter := best == nil || l.load.getNode(member.Name).primaryCount < l.load.getNode(best.Name).primaryCount
		if isBetter && !slices.Contains(l.surplus, member) {
			best = member
		}
	}
	switch {
	case l.view.SwitchoverTarget != 0:
		l.recordWait(false, "the switchover to %s", l.view.FindMember(l.view.SwitchoverTarget).Name)
	case best != nil:
		return l.propose(topology.Change{Kind: topology.KindRequestSwitchover, Name: best.Name, Reason: "the home site has changed"})
	case l.step.IsSettled():
		l.recordWait(false, "an active, reachable and sync_eligible replica in home site %s", l.view.Placement.HomeSite)
	}
	return false
}

// replaceLonePrimary requests the switchover that a primary without a synchronous standby needs before it can give up its role.
func (l *logPlanner) replaceLonePrimary() bool {
	isSuccessor := func(member *topology.Member) bool {
		node := l.cluster.FindNode(member.Name)
		return node != nil && node.SyncEligible && !member.Retiring && !slices.Contains(l.surplus, member)
	}
	primary := l.getPrimary()
	if l.view.Policy.SyncStandbys > 0 || isSuccessor(primary) {
		return false
	}
	if l.view.SwitchoverTarget != 0 {
		l.recordWait(false, "the switchover to %s", l.view.FindMember(l.view.SwitchoverTarget).Name)
		return false
	}
	candidates := slices.Concat(l.listSuccessors(&l.view.Configuration, l.view.Placement.HomeSite), l.view.ListMembersInOrder())
	return slices.ContainsFunc(candidates, func(member *topology.Member) bool {
		return l.isUsable(member) && isSuccessor(member) && l.propose(topology.Change{
			Kind: topology.KindRequestSwitchover, Name: member.Name, Reason: primary.Name + " is to give up the primary's role",
		})
	})
}

// listSuccessors returns the members in site that could lead the log now.
func (p *Planner) listSuccessors(configuration *topology.Configuration, site string) []*topology.Member {
	return slices.DeleteFunc(configuration.ListMembersInOrder(), func(member *topology.Member) bool {
		return member.Site != site || !p.isUsable(member)
	})
}

func (p *Planner) isUsable(member *topology.Member) bool {
	return member.CanEnterCommitSet() && p.hosts.isReachable(member.Name)
}

// removeSurplus waits for the replicas that take over. A retiring primary hands over by itself.
func (l *logPlanner) removeSurplus() bool {
	if len(l.missing) > 0 && !l.view.Placement.IsAll {
		return false
	}
	usableCount := 0
	for index := range l.view.Members {
		usableCount += countFalse(!l.isUsable(&l.view.Members[index]))
	}
	return slices.ContainsFunc(l.surplus, func(member *topology.Member) bool {
		pending, unreachable := l.findPendingSuccessor(member), l.findSubstitutedMember(member)
		isOtherUsable := func(other *topology.Member) bool { return other != member && l.isUsable(other) }
		switch {
		case member.Retiring:
		case pending != nil && !l.hosts.isReachable(pending.Name):
			l.recordWait(true, "%s is to take over from %s, but is unreachable; start or remove it", pending.Name, member.Name)
		case pending != nil:
			l.recordWait(pending.State == topology.StateNeedsResync, "%s to join, and to take over from %s", pending.Name, member.Name)
		case l.isUsable(member) && usableCount <= l.view.Policy.SyncStandbys+1:
			l.recordWait(true, "without %s, %d reachable sync_eligible replicas would remain, but the primary and sync_standbys = %d need %d; "+
				"add or start a standby, or lower sync_standbys", member.Name, usableCount-1, l.view.Policy.SyncStandbys, l.view.Policy.SyncStandbys+1)
		case l.isUsable(member) && !l.view.CanFillCommitSet(isOtherUsable):
			l.recordWait(true, "without %s, the reachable sync_eligible replicas would span fewer sites than sync_sites = %d; "+
				"add or start a standby in another site, or lower sync_sites", member.Name, l.view.Policy.SyncSites)
		case unreachable != nil:
			l.recordWait(true, "%s stays as the last spare while %s is unreachable; start or remove %[2]s", member.Name, unreachable.Name)
		case member.ID == l.view.Primary().Member && l.view.SwitchoverTarget != 0:
			l.recordWait(false, "the switchover to %s", l.view.FindMember(l.view.SwitchoverTarget).Name)
		default:
			return l.removeMember(member)
		}
		return false
	})
}

// findSubstitutedMember returns an unreachable member that the placement counts, if only surplus gives the commit set
// a spare in its absence. Otherwise it returns nil.
func (l *logPlanner) findSubstitutedMember(surplus *topology.Member) (unreachable *topology.Member) {
	isLasting := func(member *topology.Member) bool {
		return l.isUsable(member) && !l.isLeaving(member) && !isReplaced(&l.view.Configuration, member.Name)
	}
	lastingCount := 0
	for _, member := range l.view.ListMembersInOrder() {
		if isLasting(member) {
			lastingCount++
		} else if !member.MustLeaveCommitSet() && !l.hosts.isReachable(member.Name) && !slices.Contains(l.surplus, member) {
			unreachable = member
		}
	}
	if !isLasting(surplus) || lastingCount > l.view.Policy.SyncStandbys+2 {
		return nil
	}
	return unreachable
}

// findPendingSuccessor returns a member that stays and has yet to become active before leaving may go, or nil.
func (l *logPlanner) findPendingSuccessor(leaving *topology.Member) *topology.Member {
	for index := range l.view.Members {
		member := &l.view.Members[index]
		isAwaited := member.Replaces == leaving.Name || member.State == topology.StateJoining && l.hosts.isReachable(member.Name)
		if isAwaited && member.State != topology.StateActive && !member.Retiring && !slices.Contains(l.surplus, member) {
			return member
		}
	}
	return nil
}

// hasSpareMember reports whether a member outside the commit set can enter it, now or once it has joined.
func (l *logPlanner) hasSpareMember() bool {
	return slices.ContainsFunc(l.view.Members, func(member topology.Member) bool {
		return !l.view.IsInCommitSet(member.ID) && !member.MustLeaveCommitSet() && l.hosts.isReachable(member.Name)
	})
}

// awaitRemovals names the guard that can hold a retiring member. Only the primary knows whether it does.
func (l *logPlanner) awaitRemovals() {
	const permission = "to give that log up, run `epochlog standby remove %[1]s --log %[2]s --allow-history-loss`"
	for _, member := range l.view.Members {
		switch {
		case !member.Retiring || l.step.IsBlocked:
		case member.AwaitsGuard && !member.MayLoseHistory && !l.view.HasWindowSuccessor(&member):
			l.recordWait(true, "%s has a history window that no other replica keeps; give it to one with "+
				"`epochlog standby set NODE history WINDOW --log %[2]s`; "+permission, member.Name, l.view.Name)
		case l.view.IsInCommitSet(member.ID) && !l.hasSpareMember():
			l.recordWait(true, "no reachable sync_eligible replica can replace %s in the commit set; add or start a standby, "+
				"or lower sync_standbys", member.Name)
		case l.view.IsInCommitSet(member.ID):
			l.recordWait(false, "%s to leave the commit set", member.Name)
		case !l.hosts.isReachable(member.Name) && !member.MayLoseHistory:
			l.recordWait(false, "the primary to confirm that unreachable %s has no last copy; if it has one, start it, or "+permission,
				member.Name, l.view.Name)
		default:
			l.recordWait(false, "other replicas to copy and verify the log of %s", member.Name)
		}
	}
}
