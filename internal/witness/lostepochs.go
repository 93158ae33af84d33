package witness

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// What a log may do while a node that has not reported may know epochs which the witnesses have lost; see recoverystate.go.
// The return of that node would replace what was committed and saved since, so topology.Apply skips those epochs.

var surveyBlocker = blocker{description: "the witnesses are comparing their records with those of the data nodes"}

// getDueWaivedTerm returns the WaivedTerm that the state must reach. A legacy override needs one survey.
func (c *Core) getDueWaivedTerm() uint64 {
	if c.replica.hasLegacyOverride() {
		return max(c.waivedTerm, 1)
	}
	return c.waivedTerm
}

// hasLegacyOverride reports whether the last override or restore may be that of a release
// which neither surveyed the members nor skipped epochs.
func (s *state) hasLegacyOverride() bool {
	isLegacyRestore := s.getDefaultLog().History[0].Change.Kind == topology.KindAdopt && s.RestoreID == "" && !s.NeedsRestoreID
	return len(s.defaultView.EarlierForcedTerms) == 0 && (s.defaultView.ForcedTerm != 0 || isLegacyRestore)
}

// mayArchiveHaveLostTerms reports whether the archive of ids.DefaultLog may hold lost terms, which a restore would prefer.
func (s *state) mayArchiveHaveLostTerms() bool {
	return s.hasLegacyOverride() && s.defaultView.Policy.Archive.URL != ""
}

// listUnreportedHolders returns who may know lost epochs of id that its record does not outrank: members, topology.ArchiveHolder, and
// topology.OtherNode, since a lost epoch may have moved the log to any node. It returns nil unless an operator has allowed a skip.
func (s *state) listUnreportedHolders(id ids.LogID) (unreported []ids.MemberID) {
	log := s.Logs[id]
	if !s.MayLackEpochs || s.Halt != nil || log == nil || log.OutrankedIndex > s.Recovery.LossIndex {
		return nil
	}
	for _, name := range s.listUnreportedNodes(s.Recovery.LossIndex) {
		if member := log.Configuration.FindMemberByName(name); member != nil {
			unreported = append(unreported, member.ID)
		} else if !slices.Contains(unreported, topology.OtherNode) {
			unreported = append(unreported, topology.OtherNode)
		}
	}
	if id == ids.DefaultLog && s.mayArchiveHaveLostTerms() {
		unreported = append(unreported, topology.ArchiveHolder)
	}
	return unreported
}

// findRecoveryBlocker returns why log id takes no change, or the zero blocker. The description is the same for logs that wait alike.
func (s *state) findRecoveryBlocker(id ids.LogID) blocker {
	log, recovery := s.Logs[id], &s.Recovery
	switch cause := s.findHalt(id); {
	case s.Halt != nil:
		return blocker{s.describeHalt(*s.Halt), commandTrustDisks}
	case cause != nil:
		return s.findHaltBlocker(cause)
	case log == nil:
		return blocker{}
	}
	if s.hasLoss() && log.OutrankedIndex <= recovery.LossIndex {
		if unreported := s.listUnreportedNodes(recovery.LossIndex); len(unreported) > 0 {
			return s.findLossBlocker(log.Configuration, unreported)
		}
	}
	// The restart rule itself has waited for a read quorum of ids.DefaultLog.
	hasReported := func(member *topology.Member) bool { return s.hasReported(member.Name, recovery.RestartIndex) }
	if id == ids.DefaultLog || recovery.RestartIndex == 0 || log.OutrankedIndex > recovery.RestartIndex {
		return blocker{}
	}
	switch missing := listExcludedNames(log.Configuration, hasReported); {
	case len(missing) == 0:
	case !s.isSettled(recovery.RestartIndex):
		return surveyBlocker
	case !isReadQuorum(log.Configuration, hasReported):
		slices.Sort(missing)
		description := "too few replicas have answered since the witnesses restarted; start or reconnect " + formatNames(missing)
		return blocker{description, commandTrustDisks}
	}
	return blocker{}
}

func (s *state) findHaltBlocker(cause *halt) blocker {
	switch {
	case s.MayLackEpochs && s.Halt == nil:
		return blocker{description: "a data node knows an epoch that the witnesses have lost, and have yet to adopt"}
	case cause.IsDeleted:
		return blocker{"deleted in an epoch that the witnesses have lost", commandTrustDisks}
	case s.Logs[cause.Log] == nil:
		return blocker{"created in an epoch that the witnesses have lost", commandTrustDisks}
	default:
		return blocker{"changed in an epoch that the witnesses have lost", commandTrustDisks}
	}
}

func (s *state) findLossBlocker(record *topology.Configuration, unreported []string) blocker {
	switch {
	case !s.isSettled(s.Recovery.LossIndex):
		return surveyBlocker
	case !s.MayLackEpochs:
		return blocker{"the witnesses have lost epochs of other logs; start or reconnect " + formatNames(unreported), commandTrustDisks}
	// The plan of the override has shown the commit set of ids.DefaultLog.
	case record.Log != ids.DefaultLog && !s.Recovery.AllowsDataLoss && s.mayHaveSavedInLostEpoch(record, len(unreported)):
		return blocker{"records may have been saved in a lost epoch; start or reconnect " + formatNames(unreported), commandAllowDataLoss}
	default:
		return blocker{}
	}
}

// mayHaveSavedInLostEpoch reports whether a skip could give up saved records. The primary knows each epoch in which it has saved
// one. A later term has its first primary in the commit set, and saves only with sync_standbys others.
func (s *state) mayHaveSavedInLostEpoch(record *topology.Configuration, unreportedCount int) bool {
	isUnreported := func(process topology.Process) bool { // Another disk knows nothing of that process's epochs.
		name := record.FindMember(process.Member).Name
		return !s.hasReported(name, s.Recovery.LossIndex) || s.Recovery.Reports[name].Disk != process.Disk
	}
	return isUnreported(record.Primary()) ||
		unreportedCount > record.Policy.SyncStandbys && slices.ContainsFunc(record.CommitSet, isUnreported)
}

// canSkipEpochs reports whether a process would run the forced term that a skip starts.
// Without one, an unreported member's return should halt the witnesses instead.
func (c *Core) canSkipEpochs(change topology.Change) bool {
	switch kind := change.Kind; {
	case kind.IsOverride(), kind == topology.KindFailover, kind == topology.KindRecover, kind == topology.KindAbandonEpochs:
		return true
	default:
		return kind.GetOrigin() == topology.OriginPrimary || c.hasPrimaryReplied(change.Log)
	}
}

// mustAwaitPrimary reports whether a change would take the number of an epoch that may be lost. Skipping that number
// would give up its saved records, which the return of a member can still restore.
func (c *Core) mustAwaitPrimary(change topology.Change) bool {
	return len(c.replica.listUnreportedHolders(change.Log)) > 0 && !c.canSkipEpochs(change)
}

// findChangeBlocker returns what the recovery of lost epochs makes change wait for, or the zero blocker.
func (c *Core) findChangeBlocker(change topology.Change) blocker {
	s := c.replica.state
	found := s.findRecoveryBlocker(change.Log)
	switch {
	case c.getDueWaivedTerm() > s.WaivedTerm || change.Log != ids.DefaultLog && c.isSurveyDue():
		return surveyBlocker
	case change.Kind == topology.KindAdopt && s.Halt != nil:
		return blocker{}
	case change.Kind == topology.KindAdopt:
		return blocker{description: "the halt has ended"}
	case change.Kind == topology.KindCreateLog:
		return c.findAbsenceBlocker(hasName(change.Name))
	case s.Halt != nil || s.findHalt(change.Log) != nil || found == surveyBlocker:
		return found
	case change.Kind == topology.KindAdoptLogs && !s.MayLackEpochs:
		return blocker{}
	// The override of one log shows its own evidence, and always skips epochs.
	case change.Kind == topology.KindAllowDataLoss, change.Kind == topology.KindTrustDisks && !s.hasLoss():
		return blocker{}
	case found != blocker{}:
		return found
	case c.mustAwaitPrimary(change):
		return blocker{description: fmt.Sprintf("a data node that has not answered since the witnesses' disks were overridden "+
			"could undo this change; start every data node, or appoint a primary first, if need be with `%s`", commandTrustDisks)}
	default:
		return blocker{}
	}
}

// repeatLostRemoval removes a witness that an adopted epoch had removed, under the conditions of an operator's request.
func (c *Core) repeatLostRemoval() {
	current := c.getConfiguration()
	for _, witness := range current.Witnesses {
		if !slices.Contains(current.RemovedWitnesses, witness.Name) {
			continue
		}
		if uninformed := c.listUninformedNodes(); len(uninformed) > 0 {
			c.probeNodes(uninformed)
			return
		}
		remaining := slices.DeleteFunc(append(c.listCurrentPeers(raft.ProgressTypePeer), c.group.id), func(id ids.WitnessID) bool { return id == witness.ID })
		if 2*len(remaining) >= current.CountVoters() {
			change := c.newOwnChange(topology.KindRemoveWitness)
			change.Name, change.Reason = witness.Name, "it was removed in an epoch that the witnesses lost"
			c.proposeChanges(change)
		}
	}
}
