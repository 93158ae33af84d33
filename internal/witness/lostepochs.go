package witness

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// epochSurvey records which members know no later epoch than the witnesses. After a waiver, a restore or an adoption, any other
// may return with one, which would replace what was committed and saved since. So topology.Apply skips those epochs if need be.
type epochSurvey struct {
	since    time.Time
	reported map[string]bool
}

func (c *Core) advanceEpochSurvey() {
	leading := c.leadership
	if term := c.getDueWaivedTerm(); term > c.replica.WaivedTerm {
		c.proposeCommand(command{WaivedTerm: term})
	}
	if !c.replica.MayLackEpochs || c.replica.Halt != nil {
		leading.epochSurvey = nil
		return
	}
	if leading.epochSurvey == nil {
		leading.epochSurvey = &epochSurvey{since: c.now, reported: map[string]bool{}}
	}
	unreported := c.listUnreportedMembers()
	if len(unreported) == 0 {
		c.proposeCommand(command{HasAllEpochs: true})
	}
	for _, id := range unreported {
		if id != topology.ArchiveHolder {
			c.probeNodes([]string{c.getConfiguration().FindMember(id).Name})
		}
	}
}

// getDueWaivedTerm returns the WaivedTerm that the state must reach. A legacy override needs one survey.
func (c *Core) getDueWaivedTerm() uint64 {
	if c.replica.hasLegacyOverride() {
		return max(c.waivedTerm, 1)
	}
	return c.waivedTerm
}

// hasLegacyOverride reports whether the last override or restore may be that of a release which neither surveyed the members nor skipped epochs.
func (s *state) hasLegacyOverride() bool {
	isLegacyRestore := s.getDefaultLog().History[0].Change.Kind == topology.KindAdopt && s.RestoreID == "" && !s.NeedsRestoreID
	return len(s.defaultView.EarlierForcedTerms) == 0 && (s.defaultView.ForcedTerm != 0 || isLegacyRestore)
}

func (c *Core) recordNodeEpoch(name string, report topology.Report) {
	if c.leadership != nil && c.leadership.epochSurvey != nil {
		hasLostEpoch := c.replica.lacksEpoch(newHalt(name, report)) || report.ForcedTerm > c.getConfiguration().ForcedTerm
		c.leadership.epochSurvey.reported[name] = !hasLostEpoch
	}
}

// listUnreportedMembers returns nil unless a survey is running.
func (c *Core) listUnreportedMembers() (unreported []ids.MemberID) {
	survey := c.leadership.epochSurvey
	if survey == nil || !c.replica.MayLackEpochs {
		return nil
	}
	for _, member := range c.getConfiguration().Members {
		if !survey.reported[member.Name] {
			unreported = append(unreported, member.ID)
		}
	}
	if c.replica.hasLegacyOverride() && c.getConfiguration().Policy.Archive.URL != "" { // It may hold lost terms, which a restore would prefer.
		unreported = append(unreported, topology.ArchiveHolder)
	}
	return unreported
}

// canSkipEpochs reports whether a process would run the forced term that a skip starts.
// Without one, an unreported member's return should halt the witnesses instead.
func (c *Core) canSkipEpochs(kind topology.Kind) bool {
	isAppointment := kind.IsOverride() || kind == topology.KindFailover || kind == topology.KindRecover
	return isAppointment || kind.GetOrigin() == topology.OriginPrimary || c.hasPrimaryReplied(ids.DefaultLog)
}

// mustAwaitPrimary reports whether a change would take the number of an epoch that may be lost. Skipping that number
// would give up its saved records, which the return of a member can still restore.
func (c *Core) mustAwaitPrimary(kind topology.Kind) bool {
	return c.replica.MayLackEpochs && c.replica.Halt == nil && !c.canSkipEpochs(kind)
}

// isAwaitingEpochSurvey reports whether the reachable members have yet to report.
func (c *Core) isAwaitingEpochSurvey() bool {
	survey := c.leadership.epochSurvey
	return c.getDueWaivedTerm() > c.replica.WaivedTerm ||
		c.replica.MayLackEpochs && c.replica.Halt == nil && (survey == nil || !c.hasElapsed(survey.since, roundTimeout))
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
