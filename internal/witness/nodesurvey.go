package witness

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// surveyRetryInterval lets a request be lost twice before its node counts as unreachable.
const surveyRetryInterval = roundTimeout / 4

// nodeSurvey is the leader's progress in reading what each node knows, since the event at index.
type nodeSurvey struct {
	index uint64
	// includesRecords is true once an operator has allowed adoptions.
	includesRecords bool
	cursors         map[string]*surveyCursor
	// progressAt is the latest time at which a cursor began or advanced.
	progressAt time.Time
	// offers is filled only if includesRecords is true.
	offers map[ids.LogID]*logOffer
	// blockers says why the last attempt did not end a halt.
	blockers map[ids.LogID]blocker
	// adoptedAt and transitionCount are from the latest proposal of adoptions.
	adoptedAt       time.Time
	transitionCount uint64
	// blockedIndex, unless a page has arrived since, is a Raft index at which nothing could be adopted.
	blockedIndex uint64
}

// surveyCursor is the pending request to one node.
type surveyCursor struct {
	wire.Survey
	disk   ids.DiskID
	sentAt time.Time
	isDone bool
}

// logOffer is what the nodes know of one log.
type logOffer struct {
	// newest is the newest lost record, or nil.
	newest  *topology.Configuration
	entries map[string]wire.SurveyEntry
}

// advanceRecovery runs on each of the leader's ticks.
func (c *Core) advanceRecovery() {
	s, leading := c.replica.state, c.leadership
	if s.term != c.group.term {
		return
	}
	if c.restartTerm > s.Recovery.RestartTerm {
		c.proposeCommand(command{RestartTerm: c.restartTerm})
	}
	if term := c.getDueWaivedTerm(); term > s.WaivedTerm {
		c.proposeCommand(command{WaivedTerm: term})
	}
	if c.isSurveyDue() {
		return
	}
	if survey := leading.survey; survey == nil || survey.index != s.getSurveyIndex() || survey.includesRecords != s.MayLackEpochs {
		leading.survey = &nodeSurvey{
			index: s.getSurveyIndex(), includesRecords: s.MayLackEpochs, progressAt: c.now,
			cursors: map[string]*surveyCursor{}, offers: map[ids.LogID]*logOffer{},
		}
	}
	if c.requestSurveyPages() && !c.hasElapsed(leading.survey.progressAt, roundTimeout) {
		return
	}
	if index := max(leading.survey.index, 1); s.Recovery.SettledIndex < index {
		c.proposeCommand(command{Survey: &surveyUpdate{SettledIndex: index}})
	}
	c.adoptLostRecords()
}

// isSurveyDue reports whether this witness knows of an event that is not committed yet.
func (c *Core) isSurveyDue() bool {
	return c.getDueWaivedTerm() > c.replica.WaivedTerm || c.restartTerm > c.replica.Recovery.RestartTerm
}

// isSurveying reports whether a reachable node may have yet to report.
func (c *Core) isSurveying() bool {
	return c.isSurveyDue() || !c.replica.isSettled(c.replica.getSurveyIndex())
}

// requestSurveyPages reports whether any page is outstanding. An adoption needs the records, which only this leader's own pages have.
func (c *Core) requestSurveyPages() (isIncomplete bool) {
	survey := c.leadership.survey
	needsRecords := survey.includesRecords && len(c.replica.Recovery.Halts) > 0
	for _, node := range c.getCluster().Nodes {
		cursor := survey.cursors[node.Name]
		if cursor == nil && (needsRecords || !c.replica.hasReported(node.Name, survey.index)) {
			cursor = &surveyCursor{Survey: wire.Survey{Nonce: c.newNonce(), IncludesRecords: survey.includesRecords}}
			survey.cursors[node.Name], survey.progressAt = cursor, c.now
		}
		if cursor == nil || cursor.isDone {
			continue
		}
		isIncomplete = true
		if c.hasElapsed(cursor.sentAt, surveyRetryInterval) {
			c.requestSurveyPage(wire.Endpoint{Name: node.Name, Address: node.Address}, cursor)
		}
	}
	for name := range survey.cursors {
		if c.getCluster().FindNode(name) == nil { // A later node of that name must report for itself.
			delete(survey.cursors, name)
		}
	}
	return isIncomplete
}

func (c *Core) requestSurveyPage(to wire.Endpoint, cursor *surveyCursor) {
	cursor.sentAt = c.now
	c.options.Send(to, &wire.Control{Survey: new(cursor.Survey)})
}

func (c *Core) handleSurveyPage(from wire.Endpoint, page *wire.SurveyPage) {
	isMalformed := len(page.Entries) > wire.MaxSurveyEntries || page.Next != 0 && page.Next <= page.From
	if !c.isLeader() || c.leadership.survey == nil || isMalformed {
		return
	}
	survey := c.leadership.survey
	cursor := survey.cursors[from.Name]
	if cursor == nil || cursor.isDone || cursor.Survey != page.Survey {
		return
	}
	if page.From != 0 && page.Disk != cursor.disk {
		delete(survey.cursors, from.Name)
		return
	}
	update := &surveyUpdate{}
	for _, entry := range page.Entries {
		cause := newSurveyedHalt(from.Name, entry)
		if c.replica.mergeHalt(cause) != nil && !c.replica.isForgotten(from.Name, entry) {
			update.Halts = append(update.Halts, cause)
		}
		if survey.includesRecords {
			c.recordOffer(from.Name, entry)
		}
	}
	// Only a skip of epochs outranks a separate override that has a lower epoch, so such a node stays unreported until then.
	hasOtherOverride := c.replica.MayLackEpochs && slices.ContainsFunc(page.Entries, func(entry wire.SurveyEntry) bool {
		own := c.getConfiguration()
		return entry.Log == ids.DefaultLog && entry.ForcedTerm > own.ForcedTerm && entry.Epoch <= own.Epoch
	})
	if page.Next == 0 && !hasOtherOverride {
		update.Node, update.Report = from.Name, nodeReport{Index: survey.index, Disk: page.Disk}
	}
	if !c.proposeSurveyUpdate(update) || hasOtherOverride {
		return
	}
	survey.blockedIndex = 0
	cursor.From, cursor.disk, cursor.isDone, survey.progressAt = page.Next, page.Disk, page.Next == 0, c.now
	if !cursor.isDone {
		c.requestSurveyPage(from, cursor)
	}
}

func (c *Core) recordOffer(node string, entry wire.SurveyEntry) {
	offers := c.leadership.survey.offers
	if offers[entry.Log] == nil {
		offers[entry.Log] = &logOffer{entries: map[string]wire.SurveyEntry{}}
	}
	offer, record := offers[entry.Log], entry.Record
	entry.Record = nil
	offer.entries[node] = entry
	if !c.isLostRecord(record) || record.Log != entry.Log || record.Cluster != c.options.Cluster || record.IsDeleted ||
		record.Validate() != nil || topology.ValidateLogName(record.Name) != nil {
		return
	}
	if !c.isLostRecord(offer.newest) || record.Epoch > offer.newest.Epoch {
		offer.newest = record
	}
}

// isLostRecord is false for nil.
func (c *Core) isLostRecord(record *topology.Configuration) bool {
	return record != nil && c.replica.lacksEpoch(halt{Log: record.Log, Epoch: record.Epoch, LacksAdoption: !record.IsAdoption})
}

// proposeSurveyUpdate reports whether update is empty, or Raft accepted it.
func (c *Core) proposeSurveyUpdate(update *surveyUpdate) bool {
	if len(update.Halts) == 0 {
		return update.Node == "" || c.proposeCommand(command{Survey: update})
	}
	update.Nonce = c.newNonce()
	if !c.proposeCommand(command{Survey: update}) {
		return false
	}
	c.leadership.haltNonce = update.Nonce
	c.logger.Error("halting configuration changes", "reason", c.replica.describeHalt(update.Halts[0]), "log_count", len(update.Halts))
	return true
}

// isHaltInFlight reports whether this witness leads, and has proposed a halt that is not applied yet.
func (c *Core) isHaltInFlight() bool {
	return c.leadership != nil && c.leadership.haltNonce != (wire.Nonce{}) && c.leadership.haltNonce != c.replica.Recovery.appliedNonce
}
