package witness

import (
	"cmp"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// minPrefixDigits keeps the short serial numbers of an authority that counts from being taken for prefixes of each other.
const minPrefixDigits = 4

// refusalTimeout is how long a change waits for missing replies before it is refused.
const refusalTimeout = 3500 * time.Millisecond

// Evidence is what an operator needs to assess an override.
type Evidence struct {
	// Votes maps each witness that finds the primary unreachable to its reason.
	Votes map[string]string `json:"votes"`
	// Members lists the commit set, then the other members.
	Members []MemberEvidence `json:"members"`
	// Appointee is empty if the override can appoint nobody.
	Appointee string `json:"appointee,omitempty"`
	// EndOffset is where the appointee's log ends. Any later record is lost.
	EndOffset ids.Offset `json:"end_offset"`
	// KnownSavedOffset is a lower bound on what was saved. The members that do
	// not report may have saved more.
	KnownSavedOffset ids.Offset `json:"known_saved_offset"`
}

// MemberEvidence is one member's part of Evidence.
type MemberEvidence struct {
	Name        string `json:"name"`
	InCommitSet bool   `json:"in_commit_set"`
	// Report is nil if the member did not report.
	Report *topology.Report `json:"report,omitempty"`
}

// surveyCluster runs a round for a request that depends on the state of other
// processes. It reports whether the request can be decided now.
func (c *Core) surveyCluster(pending *submission, current *topology.View) bool {
	change := pending.request.Change
	if c.mustAwaitRecovery(change) && !c.hasElapsed(pending.since, refusalTimeout) {
		return false
	}
	isBeyondKnownSaved := change.Kind == topology.KindTrim && change.Offset > c.getKnownSavedOffset(change.Log)
	if !change.Kind.IsOverride() && change.Kind != topology.KindRemoveWitness && !isBeyondKnownSaved && !current.IsStartOver(change) {
		return true
	}
	pending.round = c.renewRound(change.Log, pending.round)
	active := pending.round
	if change.Kind.IsOverride() {
		c.widenRound(active)
	}
	if change.Kind == topology.KindRemoveWitness && len(c.listUninformedNodes()) > 0 {
		c.widenRound(active)
		return c.hasElapsed(active.since, reportTimeout)
	}
	if !c.isRoundComplete(active) || c.lacksReportedRecord(active) && !c.hasElapsed(active.firstSince, refusalTimeout) {
		return false
	}
	if !change.Kind.IsOverride() || c.hasAllReports(active) && c.hasAllVotes(active) || c.hasElapsed(active.firstSince, refusalTimeout) {
		return true
	}
	change.IfEpoch = cmp.Or(change.IfEpoch, active.epoch)
	_, err := c.checkChange(&change, active)
	return err == nil
}

func (c *Core) getKnownSavedOffset(id ids.LogID) ids.Offset {
	log := c.replica.Logs[id]
	return max(log.RecordedSaved, c.detector.primaries[id].savedOffset, log.Configuration.TrimOffset)
}

// checkChange adds the survey's evidence to change, and applies it with the
// checks that topology.Apply lacks the facts for.
func (c *Core) checkChange(change *topology.Change, survey *round) (*topology.View, error) {
	current := c.replica.findView(change.Log)
	if change.Kind.IsOverride() || current.IsStartOver(*change) {
		change.Evidence = c.collectEvidence(survey)
	}
	if err := c.resolveRecovery(change); err != nil {
		return nil, err
	}
	next, err := c.applyChange(current, change)
	switch {
	case err != nil:
		return nil, err
	case change.Kind == topology.KindRemoveWitness:
		return next, cmp.Or(c.checkWitnessMajority(next, survey), c.checkNodesAreInformed(next))
	case change.Kind == topology.KindRevoke:
		return next, c.checkSerialIsWhole(*change)
	case change.Kind == topology.KindTrim && change.Offset > c.getKnownSavedOffset(change.Log):
		if err := checkTrimIsSaved(&next.Configuration, change.Offset, c.collectEvidence(survey)); err != nil {
			return nil, err
		}
	}
	return next, nil
}

// unknownSavedError is ErrUnavailable for a trim at an offset that may have been saved, or may be soon.
type unknownSavedError ids.Offset

func (e unknownSavedError) Error() string {
	return fmt.Sprintf("no data node has confirmed that offset %d is saved; repeat the trim once the log has a primary", ids.Offset(e))
}

func (unknownSavedError) Unwrap() error { return ErrUnavailable }

// checkTrimIsSaved refuses offset only on the report of a process that has every saved record, since the known saved offset is a lower bound.
func checkTrimIsSaved(configuration *topology.Configuration, offset ids.Offset, evidence *topology.Evidence) error {
	saved := evidence.GetKnownSaved(configuration)
	if offset <= saved {
		return nil
	}
	for _, process := range configuration.CommitSet {
		if report := evidence.FindReport(process.Member); report != nil && report.Process == process && report.End.Offset < offset {
			return topology.Refuse("offset %d is beyond the saved offset, %d", offset, saved)
		}
	}
	return unknownSavedError(offset)
}

// applyChange is topology.Apply or, if current is nil, topology.CreateLog. It first adds to change what depends on other logs.
// It also refuses a result that would end every witness that encodes or decodes it.
func (c *Core) applyChange(current *topology.View, change *topology.Change) (next *topology.View, err error) {
	change.HasOtherLogs = change.Kind == topology.KindRemoveStandby && change.Log == ids.DefaultLog &&
		(len(c.replica.Logs) > 1 || c.replica.hasHaltedLog())
	if current == nil {
		next, err = topology.CreateLog(c.getCluster(), &c.getConfiguration().Configuration, *change)
	} else {
		next, err = topology.Apply(current, *change)
	}
	if err == nil {
		err = c.checkOtherLogs(next, change)
	}
	if err != nil {
		return nil, err
	}
	if err := checkStorable(next); err != nil {
		return nil, topology.Refuse("the resulting configuration cannot be stored: %v", err)
	}
	return next, nil
}

// checkStorable skips the cluster's record unless next is of ids.DefaultLog, whose changes alone can edit that.
func checkStorable(next *topology.View) error {
	var record interface{ Validate() error } = &next.Configuration
	if next.Log == ids.DefaultLog {
		record = next
	}
	_, err := json.Marshal(record)
	return cmp.Or(err, record.Validate())
}

// checkSerialIsWhole refuses the revocation of a prefix of a known serial number, such as the history's table shows.
func (c *Core) checkSerialIsWhole(change topology.Change) error {
	serial, _ := topology.NormalizeSerial(change.Revocation.Serial)
	for _, entry := range append(c.GetHistory(), topology.HistoryEntry{Change: change}) {
		if known := entry.Change.Certificate; len(serial) >= minPrefixDigits && len(known) >= len(serial)+minPrefixDigits && strings.HasPrefix(known, serial) {
			return topology.Refuse("serial %s is only the start of serial %s of %s; give the whole number", serial, known, entry.Change.Actor)
		}
	}
	return nil
}

func (c *Core) checkWitnessMajority(next *topology.View, survey *round) error {
	reachableCount := 0
	for _, witness := range next.Witnesses {
		if _, replied := survey.votes[witness.ID]; !witness.Learner && (replied || witness.ID == c.group.id) {
			reachableCount++
		}
	}
	if reachableCount < next.GetMajority() {
		return topology.Refuse("only %d of the remaining %d voting witnesses are reachable, and a majority is %d; remove an unreachable witness first",
			reachableCount, next.CountVoters(), next.GetMajority())
	}
	return nil
}

func (c *Core) checkNodesAreInformed(next *topology.View) error {
	if uninformed := c.listUninformedNodes(); len(uninformed) > 0 && next.CountVoters() != c.getCluster().CountVoters() {
		return topology.Refuse("%s; start, reconnect or remove %s", uninformedNodesReason, strings.Join(uninformed, ", "))
	}
	return nil
}

func describeEvidence(current *topology.View, change topology.Change) *Evidence {
	described := &Evidence{Votes: map[string]string{}, KnownSavedOffset: change.Evidence.GetKnownSaved(&current.Configuration)}
	for _, vote := range change.Evidence.Votes {
		described.Votes[current.FindWitness(vote.Witness).Name] = vote.Reason
	}
	for _, member := range current.ListMembersInOrder() {
		described.Members = append(described.Members, MemberEvidence{
			Name: member.Name, InCommitSet: current.IsInCommitSet(member.ID), Report: change.Evidence.FindReport(member.ID),
		})
	}
	if best, err := current.ChooseBestLog(change.Kind, change.Evidence); err == nil {
		described.Appointee, described.EndOffset = current.FindMember(best.Process.Member).Name, best.End.Offset
	}
	return described
}
