package witness

import (
	"cmp"
	"maps"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/version"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// The witnesses' disks may have lost epochs of any log, and only the data nodes can show that. So the leader surveys every node
// (nodesurvey.go) after each event that may have lost some. What a log may do meanwhile follows from the replicated state alone
// (lostepochs.go). The leader brings the lost records back once an operator has overridden (adoption.go). The two kinds of event:
//
//   - A restart without a leader loses nothing while most disks are current. A log waits for a read quorum of its own members.
//   - A waiver, a restore, an adoption or a halt is a loss. Until every node has reported, a log's first change skips epochs.
//
// See journal/witness-recovery-of-many-logs.md.

// maxWaivers bounds recoveryState.Waivers.
const maxWaivers = 64

// recoveryState is the replicated state of the survey. Each Raft index marks an event, and only later reports count for that.
type recoveryState struct {
	RestartTerm  uint64 `json:"restart_term,omitempty"`
	RestartIndex uint64 `json:"restart_index,omitempty"`
	LossIndex    uint64 `json:"loss_index,omitempty"`
	// SettledIndex is the latest event since which every reachable node has reported.
	SettledIndex uint64 `json:"settled_index,omitempty"`
	// AllowsDataLoss is true once an operator has given up what the nodes that are unreported since LossIndex know.
	AllowsDataLoss bool `json:"allows_data_loss,omitempty"`
	// MayLackLogs is true from a restart until every node has reported, since a log without a synchronous standby may be on one alone.
	MayLackLogs bool `json:"may_lack_logs,omitempty"`
	// Reports holds the latest complete report of each node.
	Reports map[string]nodeReport `json:"reports,omitempty"`
	// Halts has the halt of each log other than ids.DefaultLog, including logs that the witnesses do not have.
	Halts map[ids.LogID]*halt `json:"halts,omitempty"`
	// Waivers holds the latest values of state.WaivedTerm.
	Waivers []uint64 `json:"waivers,omitempty"`
	// ChangedWaivedTerm is the state.WaivedTerm at the latest of the transitions that TransitionCount counts.
	ChangedWaivedTerm uint64 `json:"changed_waived_term,omitempty"`
	// TransitionCount counts the transitions of logs other than ids.DefaultLog, which that log's epoch does not show.
	TransitionCount uint64 `json:"transition_count,omitempty"`

	// appliedNonce is that of the last surveyUpdate with halts.
	appliedNonce wire.Nonce
}

type nodeReport struct {
	// Index is the latest event that the report follows.
	Index uint64     `json:"index"`
	Disk  ids.DiskID `json:"disk,omitempty"`
}

// halt records that a data node knows an epoch of Log that the witnesses have lost. That of ids.DefaultLog stops the changes of every log.
type halt struct {
	Log   ids.LogID `json:"log,omitempty"`
	Node  string    `json:"node"`
	Epoch ids.Epoch `json:"epoch"`
	// LacksAdoption is true if the node's Epoch is known not to be an adoption.
	LacksAdoption bool `json:"lacks_adoption,omitempty"`
	// IsRemoved and IsDeleted are those of a wire.SurveyEntry.
	IsRemoved bool `json:"removed,omitempty"`
	IsDeleted bool `json:"deleted,omitempty"`
	// Name is set once a node has reported a record of the log.
	Name string `json:"name,omitempty"`
	// MayLoseData is true if an operator has given up Epoch, unless a reachable node has it.
	MayLoseData bool `json:"may_lose_data,omitempty"`
}

func newHalt(name string, log ids.LogID, report topology.Report) halt {
	return halt{Log: log, Node: name, Epoch: report.Epoch, LacksAdoption: !report.IsAdoption}
}

func newSurveyedHalt(name string, entry wire.SurveyEntry) halt {
	return halt{
		Log: entry.Log, Node: name, Epoch: entry.Epoch, LacksAdoption: !entry.IsAdoption && !entry.IsRemoved,
		IsRemoved: entry.IsRemoved, IsDeleted: entry.IsDeleted, Name: entry.Name,
	}
}

// surveyUpdate is the Raft entry that records what the leader has learned from the nodes.
type surveyUpdate struct {
	Nonce wire.Nonce `json:"nonce,omitzero"`
	// Halts are judged when they are applied. An epoch that a node knew was committed before this entry, or else it is lost.
	Halts []halt `json:"halts,omitempty"`
	// Node is set once that node has sent its last page.
	Node         string     `json:"node,omitempty"`
	Report       nodeReport `json:"report,omitzero"`
	SettledIndex uint64     `json:"settled_index,omitempty"`
}

// findHalt returns nil unless log itself is halted.
func (s *state) findHalt(log ids.LogID) *halt {
	if log == ids.DefaultLog {
		return s.Halt
	}
	return s.Recovery.Halts[log]
}

// hasLoss reports whether epochs are known to be lost, or an operator has accepted that they may be.
func (s *state) hasLoss() bool { return s.MayLackEpochs || s.Halt != nil || len(s.Recovery.Halts) > 0 }

// isOrphan reports whether cause is only a removal from a log of which neither the witnesses nor any node so far has a record.
func (s *state) isOrphan(cause *halt) bool {
	return s.Logs[cause.Log] == nil && cause.IsRemoved && cause.Name == ""
}

// hasHaltedLog reports whether a log other than ids.DefaultLog awaits an adoption that no operator has given up.
func (s *state) hasHaltedLog() bool {
	for _, cause := range s.Recovery.Halts {
		if !s.isOrphan(cause) && (!cause.MayLoseData || s.Logs[cause.Log] != nil) {
			return true
		}
	}
	return false
}

// getSurveyIndex returns the latest event.
func (s *state) getSurveyIndex() uint64 { return max(s.Recovery.RestartIndex, s.Recovery.LossIndex) }

// hasReported reports whether node has been surveyed since the event at index.
func (s *state) hasReported(node string, index uint64) bool {
	report, isFound := s.Recovery.Reports[node]
	return isFound && report.Index >= index
}

func (s *state) listUnreportedNodes(index uint64) (names []string) {
	for _, node := range s.Cluster.Nodes {
		if !s.hasReported(node.Name, index) {
			names = append(names, node.Name)
		}
	}
	return names
}

// isSettled reports whether the reachable nodes have reported since the event at index.
func (s *state) isSettled(index uint64) bool {
	return s.Recovery.SettledIndex >= max(index, 1) || len(s.listUnreportedNodes(index)) == 0
}

// lacksEpoch reports whether the epoch of cause is a lost one. An adoption is the only change that may share its number with one.
func (s *state) lacksEpoch(cause halt) bool {
	log := s.Logs[cause.Log]
	switch {
	case cause.Epoch == 0 || cause.Epoch > maxPlausibleEpoch || s.deleted[cause.Log] != nil:
		return false
	case log == nil: // A removal alone proves no loss, since the witnesses forget old deletions.
		return !cause.IsRemoved || s.hasLoss()
	case cause.Epoch != log.Configuration.Epoch:
		return cause.Epoch > log.Configuration.Epoch
	case cause.IsRemoved:
		return cause.IsDeleted || log.Configuration.FindMemberByName(cause.Node) != nil
	default:
		return log.Configuration.IsAdoption && cause.LacksAdoption
	}
}

// mergeHalt returns the halt that follows once cause is recorded, or nil if that changes nothing.
func (s *state) mergeHalt(cause halt) *halt {
	previous := s.findHalt(cause.Log)
	switch {
	case !s.lacksEpoch(cause):
		return nil
	case previous == nil:
		return &cause
	case cause.Epoch > previous.Epoch || cause.Epoch == previous.Epoch && cause.IsDeleted && !previous.IsDeleted:
		cause.Name = cmp.Or(cause.Name, previous.Name)
		return &cause
	case previous.Name == "" && cause.Name != "":
		named := *previous
		named.Name = cause.Name
		return &named
	default:
		return nil
	}
}

func (s *state) recordHalt(cause halt) {
	merged := s.mergeHalt(cause)
	if merged == nil {
		return
	}
	// A restart since the loss may have been another rollback, which the earlier reports, skips and overrides do not cover.
	if !s.hasLoss() || s.Recovery.RestartIndex > s.Recovery.LossIndex {
		s.beginLoss()
	}
	if cause.Log == ids.DefaultLog {
		s.Halt = merged
		return
	}
	if s.Recovery.Halts == nil {
		s.Recovery.Halts = map[ids.LogID]*halt{}
	}
	s.Recovery.Halts[cause.Log] = merged
}

func (s *state) beginLoss() { s.Recovery.LossIndex, s.Recovery.AllowsDataLoss = s.index, false }

func (s *state) recordRestart(term uint64) {
	s.Recovery.RestartTerm, s.Recovery.RestartIndex = term, s.index
	s.Recovery.MayLackLogs = s.defaultView.Term != 0 // A new cluster need not start all its nodes.
}

func (s *state) recordWaiver(term uint64) {
	s.WaivedTerm, s.MayLackEpochs = term, true
	s.Recovery.Waivers = append(slices.Clip(s.Recovery.Waivers[max(0, len(s.Recovery.Waivers)+1-maxWaivers):]), term)
	s.beginLoss()
}

func (s *state) applySurveyUpdate(update *surveyUpdate) {
	recovery := &s.Recovery
	for _, cause := range update.Halts {
		s.recordHalt(cause)
		recovery.appliedNonce = update.Nonce
	}
	recovery.SettledIndex = max(recovery.SettledIndex, update.SettledIndex)
	if s.Cluster.FindNode(update.Node) != nil {
		if recovery.Reports == nil {
			recovery.Reports = map[string]nodeReport{}
		}
		recovery.Reports[update.Node] = update.Report
	}
}

// observeTransition runs after next was applied.
func (s *state) observeTransition(next *transition) {
	id, change := next.Configuration.Log, next.Entry.Change
	if id != ids.DefaultLog {
		s.Recovery.TransitionCount++
		s.Recovery.ChangedWaivedTerm = s.WaivedTerm
	}
	if log := s.Logs[id]; log != nil && change.Kind == topology.KindAdopt {
		log.OutrankedIndex = 0
	} else if log != nil && (change.Kind == topology.KindCreateLog || next.Configuration.Epoch > change.IfEpoch+1) {
		log.OutrankedIndex = s.index
	}
	if cause := s.findHalt(id); cause != nil && !s.lacksEpoch(*cause) {
		delete(s.Recovery.Halts, id)
		if id == ids.DefaultLog {
			s.Halt = nil
		}
	}
	switch {
	case id != ids.DefaultLog:
	case change.Kind == topology.KindAdopt || change.Kind == topology.KindAdoptLogs:
		s.MayLackEpochs = true
		s.beginLoss()
	case change.Kind == topology.KindAbandonEpochs:
		s.Recovery.AllowsDataLoss, s.Recovery.MayLackLogs = true, false
		for _, cause := range s.Recovery.Halts {
			cause.MayLoseData = true
		}
	}
}

// reviewRecovery runs after each entry. It ends a loss once every node has reported and every lost record is back.
func (s *state) reviewRecovery() {
	recovery := &s.Recovery
	toleratedCount := 1
	if version.GateLogIdentity.IsOpen(s.Cluster.GetActiveVersion()) {
		toleratedCount = 0
	}
	recovery.MayLackLogs = recovery.MayLackLogs && len(s.listUnreportedNodes(recovery.RestartIndex)) > toleratedCount
	if !s.hasLoss() || s.Halt != nil || len(s.listUnreportedNodes(recovery.LossIndex)) > 0 {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(recovery.Halts)) {
		switch cause := recovery.Halts[id]; {
		case s.Logs[id] != nil:
		case s.isOrphan(cause):
			delete(recovery.Halts, id)
			if cause.IsDeleted {
				s.deleteLog(&deletedLog{Log: id, Entry: topology.HistoryEntry{Epoch: cause.Epoch, Summary: "deleted in a lost epoch"}})
			}
		case s.Cluster.FindNode(cause.Node) == nil: // Any other node with a replica halts it again.
			delete(recovery.Halts, id)
		}
	}
	if len(recovery.Halts) == 0 && !s.mayArchiveHaveLostTerms() {
		s.MayLackEpochs = false
	}
}
