package witness

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// maxBatchedAdoptions bounds the Raft entry of each tick.
const maxBatchedAdoptions = 128

// adoptLostRecords ends the halts of the logs other than ids.DefaultLog, once every reachable node has sent its records.
// That of ids.DefaultLog is ended by the operator's own change, which also allows these.
func (c *Core) adoptLostRecords() {
	s, survey := c.replica.state, c.leadership.survey
	isInFlight := survey.transitionCount == s.Recovery.TransitionCount && !c.hasElapsed(survey.adoptedAt, roundTimeout)
	if !s.MayLackEpochs || s.Halt != nil || s.NeedsRestoreID || isInFlight || survey.blockedIndex == s.index || c.isHaltInFlight() {
		return
	}
	proposal := &batch{IfClusterEpoch: s.Cluster.ClusterEpoch}
	survey.blockers, c.recoverySummary = map[ids.LogID]blocker{}, recoverySummary{}
	for _, id := range slices.Sorted(maps.Keys(s.Recovery.Halts)) {
		if len(proposal.Transitions) >= maxBatchedAdoptions {
			break
		}
		adopted, found := c.chooseAdoption(*s.Recovery.Halts[id])
		if adopted == nil {
			survey.blockers[id] = found
			continue
		}
		if adopted = c.resolveNameConflict(adopted, proposal); adopted == nil {
			continue
		}
		if next, err := c.newAdoptionTransition(adopted); err != nil {
			survey.blockers[id] = blocker{description: "its record cannot be adopted: " + err.Error()}
		} else {
			proposal.Transitions = append(proposal.Transitions, next)
		}
	}
	if len(proposal.Transitions) == 0 {
		survey.blockedIndex = s.index
	} else if c.proposeCommand(command{Batch: proposal}) {
		survey.adoptedAt, survey.transitionCount = c.now, s.Recovery.TransitionCount
	}
}

// adoption is the record from which a log continues.
type adoption struct {
	// base is the witnesses' record, or else the unedited lost one.
	base   *topology.View
	record topology.Configuration
	// skipsEpochs is true if record was advanced past epochs that the adoption abandons.
	skipsEpochs bool
	// isEdited is true unless record is exactly a lost one, whose epoch then needs no successor.
	isEdited bool
	summary  string
}

// chooseAdoption returns nil, and what the log waits for, if cause cannot be resolved now.
func (c *Core) chooseAdoption(cause halt) (*adoption, blocker) {
	current, evidence := c.replica.findView(cause.Log), &topology.Evidence{}
	offer := cmp.Or(c.leadership.survey.offers[cause.Log], &logOffer{})
	if c.isLostRecord(offer.newest) {
		evidence.Configuration = topology.NewView(c.getCluster(), offer.newest)
	}
	holders := []string{cause.Node}
	if cause.IsRemoved {
		holders = c.replica.listUnreportedNodes(c.replica.Recovery.LossIndex)
	}
	base := cmp.Or(current, evidence.Configuration)
	if base == nil {
		return nil, blocker{description: fmt.Sprintf("no reachable data node has its record; start or reconnect %s", formatNames(holders))}
	}
	for _, name := range slices.Sorted(maps.Keys(offer.entries)) {
		report := topology.Report{ForcedTerm: offer.entries[name].ForcedTerm}
		if member := base.FindMemberByName(name); member != nil {
			report.Process.Member = member.ID
		}
		evidence.Reports = append(evidence.Reports, report)
	}
	mayLoseData, suffix := cause.MayLoseData, ""
	if cause.IsDeleted {
		newest := cmp.Or(evidence.Configuration, current).Configuration
		switch missing, isFinal := c.assessDeletion(&newest, offer); {
		case isFinal:
			newest.Epoch, newest.IsDeleted = max(newest.Epoch, cause.Epoch), true
			return &adoption{base: base, record: newest, isEdited: true, summary: "repeated a lost deletion"}, blocker{}
		case len(missing) > 0 && !mayLoseData:
			reason := "a lost epoch deleted it, but it may have saved records since; start or reconnect " + formatNames(missing)
			return nil, blocker{reason, commandAllowDataLoss}
		}
		mayLoseData, suffix = true, "; a lost epoch deleted this log, but its commit set may have saved records since, so delete it again"
	}
	if found := chooseAdoptedRecord(base, cause, holders, evidence, mayLoseData); found != nil {
		return nil, *found
	}
	chosen := &adoption{base: base, record: evidence.Configuration.Configuration, skipsEpochs: evidence.SkipsEpochs}
	chosen.isEdited = chosen.skipsEpochs || current != nil && current.Epoch == chosen.record.Epoch
	chosen.summary = fmt.Sprintf("continued from epoch %d, which the witnesses had lost%s", chosen.record.Epoch, suffix)
	return chosen, blocker{}
}

// assessDeletion decides whether a lost deletion is repeated. The primary of newest goes on saving records until a member of its commit
// set deletes its replica, and users may have relied on those ever since. missing names the nodes that can still show that.
// A member without an entry proves nothing: it may have lost its disk, or have reported only to an earlier leader.
func (c *Core) assessDeletion(newest *topology.Configuration, offer *logOffer) (missing []string, isFinal bool) {
	holderCount, hasMoved := 0, false
	for _, name := range newest.ListCommitSetNames() {
		switch entry, hasEntry := offer.entries[name]; {
		case entry.IsDeleted:
			return nil, true
		case entry.IsRemoved:
			hasMoved = hasMoved || entry.Epoch > newest.Epoch
		case hasEntry:
			holderCount++
		}
	}
	if holderCount == len(newest.CommitSet) {
		return nil, false
	}
	for _, node := range c.getCluster().Nodes {
		if cursor := c.leadership.survey.cursors[node.Name]; cursor == nil || !cursor.isDone {
			missing = append(missing, node.Name)
		}
	}
	return missing, len(missing) == 0 && (holderCount == 0 || hasMoved)
}

// resolveNameConflict returns the adoption to propose now, or nil. Two logs with one name prove that the earlier was deleted.
// It is kept under another name, since nothing shows that it has saved no record since.
func (c *Core) resolveNameConflict(adopted *adoption, proposal *batch) *adoption {
	record := &adopted.record
	isTaken := slices.ContainsFunc(proposal.Transitions, func(next transition) bool {
		return next.Configuration.Name == record.Name || next.Configuration.Log == record.Log
	})
	other := c.FindLog(record.Name)
	switch {
	case isTaken:
		return nil
	case record.IsDeleted || other == nil || other.Log == record.Log:
		return adopted
	case cmp.Or(record.CreatedAt.Compare(other.CreatedAt), cmp.Compare(record.Log, other.Log)) < 0:
		return adopted.rename()
	case proposal.findTransition(other.Log) != nil:
		return nil
	}
	if cause := c.replica.findHalt(other.Log); cause != nil {
		if earlier, _ := c.chooseAdoption(*cause); earlier != nil { // That may delete it, and has its newest record.
			return earlier.rename()
		}
	}
	return (&adoption{base: other, record: other.Configuration, summary: "found a later log of this name"}).rename()
}

// rename also fences the log's writers. They know it by its ID, and would go on appending where no reader of the name looks.
func (a *adoption) rename() *adoption {
	if !a.record.IsDeleted {
		a.record.Name, a.isEdited = topology.FormatOldLogName(a.record.Name, a.record.Log), true
		a.summary += "; renamed this log to " + a.record.Name
		if !a.record.HasDatabase() {
			a.record.WriterFence = topology.WriterFence{IsSet: true, Epoch: a.record.Epoch + 1}
		}
	}
	return a
}

// newAdoptionTransition returns a transition whose IfEpoch is 0 if the witnesses do not have the log.
func (c *Core) newAdoptionTransition(adopted *adoption) (transition, error) {
	change := c.newOwnChange(topology.KindAdopt)
	change.Log, change.IfEpoch = adopted.record.Log, adopted.base.Epoch
	next := topology.NewView(c.getCluster(), &adopted.record)
	if err := c.checkAdoptable(next); err != nil {
		return transition{}, err
	}
	if adopted.isEdited {
		edit := change
		edit.Evidence = &topology.Evidence{Configuration: next, SkipsEpochs: adopted.skipsEpochs}
		var err error
		if next, err = c.applyChange(adopted.base, &edit); err != nil {
			return transition{}, err
		}
	}
	if c.replica.Logs[change.Log] == nil {
		change.IfEpoch = 0
	}
	entry := topology.HistoryEntry{Epoch: next.Epoch, Term: next.Term, Change: change, Summary: adopted.summary}
	return transition{Configuration: &next.Configuration, Entry: entry}, nil
}
