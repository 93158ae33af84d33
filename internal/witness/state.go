package witness

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// maxHistoryBytes bounds the history, to about 25,000 typical epochs, so that a
// snapshot fits in one frame. A request ID is forgotten with its epoch.
const maxHistoryBytes = 8 << 20

// command is the content of a Raft entry. At most one field is set.
type command struct {
	Transition *transition  `json:"transition,omitempty"`
	Saved      *savedOffset `json:"saved,omitempty"`
	Halt       *halt        `json:"halt,omitempty"`
	// Barrier changes nothing. Its commit admits the restarted witness that
	// sent this nonce.
	Barrier *wire.Nonce `json:"barrier,omitempty"`
	// WaivedTerm is the Raft term in which a witness joined because an operator waived the restart rule.
	WaivedTerm uint64 `json:"waived_term,omitempty"`
	// HasAllEpochs says that every member has reported, and none knows a later epoch.
	HasAllEpochs bool `json:"has_all_epochs,omitempty"`
	// RestoreID names the Raft history that a restore began, unless an earlier entry has.
	RestoreID ids.BootID `json:"restore_id,omitempty"`
}

// transition carries the result of topology.Apply and not only its input, so
// that witnesses of different releases cannot disagree about an epoch.
type transition struct {
	Configuration *topology.Configuration `json:"configuration"`
	Entry         topology.HistoryEntry   `json:"entry"`
	// GroupKey is set if the change publishes its public key.
	GroupKey ed25519.PrivateKey `json:"group_key,omitempty"`
}

// savedOffset is a lower bound on what the primary of Term has saved.
type savedOffset struct {
	Term   ids.Term   `json:"term"`
	Offset ids.Offset `json:"offset"`
}

// halt records that a data node knows an epoch that the witnesses have lost.
type halt struct {
	Node  string    `json:"node"`
	Epoch ids.Epoch `json:"epoch"`
	// LacksAdoption is true if the node's Epoch is known not to be an adoption.
	LacksAdoption bool `json:"lacks_adoption,omitempty"`
}

func newHalt(name string, report topology.Report) halt {
	return halt{Node: name, Epoch: report.Epoch, LacksAdoption: !report.IsAdoption}
}

// state is the replicated state machine. Its JSON form is the snapshot.
type state struct {
	Configuration *topology.Configuration `json:"configuration"`
	History       []topology.HistoryEntry `json:"history"`
	HistoryBytes  int                     `json:"history_bytes"`
	RecordedSaved ids.Offset              `json:"recorded_saved_offset"`
	Halt          *halt                   `json:"halt,omitempty"`
	// MayLackEpochs is true from an override of the witnesses' disks; see lostepochs.go. WaivedTerm is the latest command's.
	MayLackEpochs bool   `json:"may_lack_epochs,omitempty"`
	WaivedTerm    uint64 `json:"waived_term,omitempty"`
	// NeedsRestoreID is true from a restore until RestoreID is set; see restore.go.
	NeedsRestoreID bool       `json:"needs_restore_id,omitempty"`
	RestoreID      ids.BootID `json:"restore_id,omitempty"`
	// GroupKey is the private key of Configuration.WitnessKey. It never leaves the witnesses.
	GroupKey ed25519.PrivateKey `json:"group_key,omitempty"`

	// index and term identify the last applied Raft entry.
	index, term uint64
	requests    map[ids.RequestID]topology.HistoryEntry
}

func decodeState(snapshot *raftpb.Snapshot) (*state, error) {
	decoded := &state{
		index:    snapshot.GetMetadata().GetIndex(),
		term:     snapshot.GetMetadata().GetTerm(),
		requests: map[ids.RequestID]topology.HistoryEntry{},
	}
	if err := json.Unmarshal(snapshot.GetData(), decoded); err != nil {
		return nil, fmt.Errorf("decode snapshot: %w", err)
	}
	if decoded.Configuration == nil || decoded.index == 0 {
		return nil, errors.New("snapshot has no configuration or no index")
	}
	for _, entry := range decoded.History {
		decoded.indexRequest(entry)
	}
	return decoded, decoded.Configuration.Validate()
}

func (s *state) encodeSnapshot() *raftpb.Snapshot {
	members := &raftpb.ConfState{}
	for _, witness := range s.Configuration.Witnesses {
		if witness.Learner {
			members.Learners = append(members.Learners, uint64(witness.ID))
		} else {
			members.Voters = append(members.Voters, uint64(witness.ID))
		}
	}
	return &raftpb.Snapshot{
		Data:     encodeJSON(s),
		Metadata: &raftpb.SnapshotMetadata{ConfState: members, Index: new(s.index), Term: new(s.term)},
	}
}

func decodeCommand(entry *raftpb.Entry) (command, error) {
	var decoded command
	data := entry.GetData()
	if entry.GetType() == raftpb.EntryConfChangeV2 {
		var change raftpb.ConfChangeV2
		if err := proto.Unmarshal(data, &change); err != nil {
			return decoded, fmt.Errorf("decode Raft entry %d: %w", entry.GetIndex(), err)
		}
		data = change.GetContext()
	}
	if len(data) == 0 {
		return decoded, nil
	}
	if err := json.Unmarshal(data, &decoded); err != nil {
		return decoded, fmt.Errorf("decode Raft entry %d: %w", entry.GetIndex(), err)
	}
	if decoded.Transition == nil {
		return decoded, nil
	}
	if decoded.Transition.Configuration == nil {
		return decoded, fmt.Errorf("the transition in Raft entry %d has no configuration", entry.GetIndex())
	}
	return decoded, decoded.Transition.Configuration.Validate()
}

// applyEntry applies a committed entry and returns its command.
func (s *state) applyEntry(entry *raftpb.Entry) (command, error) {
	decoded, err := decodeCommand(entry)
	if err != nil {
		return decoded, err
	}
	s.index, s.term = entry.GetIndex(), entry.GetTerm()
	switch {
	case decoded.Transition != nil && decoded.Transition.Entry.Change.IfEpoch == s.Configuration.Epoch:
		s.applyTransition(decoded.Transition)
	case decoded.Saved != nil && decoded.Saved.Term == s.Configuration.Term:
		s.RecordedSaved = max(s.RecordedSaved, decoded.Saved.Offset)
	case decoded.Halt != nil && s.isHaltNeeded(*decoded.Halt):
		s.Halt = decoded.Halt
	case decoded.WaivedTerm > s.WaivedTerm:
		s.WaivedTerm, s.MayLackEpochs = decoded.WaivedTerm, true
	case decoded.HasAllEpochs:
		s.MayLackEpochs = false
	case decoded.RestoreID != "" && s.NeedsRestoreID:
		s.RestoreID, s.NeedsRestoreID = decoded.RestoreID, false
	}
	return decoded, nil
}

func (s *state) isHaltNeeded(cause halt) bool {
	return s.lacksEpoch(cause) && (s.Halt == nil || cause.Epoch > s.Halt.Epoch)
}

// lacksEpoch reports whether the epoch of cause is a lost one. An adoption is the only change that may share its number with one.
func (s *state) lacksEpoch(cause halt) bool {
	return cause.Epoch > s.Configuration.Epoch || cause.Epoch == s.Configuration.Epoch && s.Configuration.IsAdoption && cause.LacksAdoption
}

func (s *state) applyTransition(next *transition) {
	if next.Configuration.AbandonsLogOf(s.Configuration) {
		s.RecordedSaved = min(s.RecordedSaved, next.findAppointedEnd())
	}
	if next.Entry.Change.Kind == topology.KindAdopt {
		s.Halt, s.MayLackEpochs = nil, true
	} else if next.Configuration.Epoch > s.Configuration.Epoch+1 {
		s.MayLackEpochs = false
	}
	if next.GroupKey != nil {
		s.GroupKey = next.GroupKey
	}
	s.Configuration = next.Configuration
	s.appendHistory(next.Entry)
}

// findAppointedEnd returns the offset up to which the new primary continues its log, or 0 if the evidence does not show it.
func (t *transition) findAppointedEnd() ids.Offset {
	if cut := t.Configuration.ForcedEnd; cut.Position > 0 {
		return cut.Offset
	}
	if evidence := t.Entry.Change.Evidence; evidence != nil {
		if report := evidence.FindReport(t.Configuration.Primary().Member); report != nil {
			return report.End.Offset
		}
	}
	return 0
}

func (s *state) appendHistory(entry topology.HistoryEntry) {
	s.History = append(s.History, entry)
	s.HistoryBytes += len(encodeJSON(entry))
	s.indexRequest(entry)
	for s.HistoryBytes > maxHistoryBytes && len(s.History) > 1 {
		delete(s.requests, s.History[0].Change.Request)
		s.HistoryBytes -= len(encodeJSON(s.History[0]))
		s.History = s.History[1:]
	}
}

func (s *state) indexRequest(entry topology.HistoryEntry) {
	if entry.Change.Request != "" {
		s.requests[entry.Change.Request] = entry
	}
}

// encodeJSON encodes a value of this package's own types. Every change in one
// was encoded or decoded before, so an error is a bug.
func encodeJSON(value any) []byte {
	data, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return data
}
