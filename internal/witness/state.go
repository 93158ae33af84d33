package witness

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/epochlog/epochlog/internal/fastjson"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/version"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// command is the content of a Raft entry. At most one field is set.
type command struct {
	version.RehearsalCommand
	Batch            *batch            `json:"batch,omitempty"`
	SavedOffsets     []savedOffset     `json:"saved_offsets,omitempty"`
	Acknowledgements []acknowledgement `json:"acknowledgements,omitempty"`
	Survey           *surveyUpdate     `json:"survey,omitempty"`
	// RestartTerm is the Raft term in which a witness joined without a leader.
	RestartTerm uint64 `json:"restart_term,omitempty"`
	// Barrier changes nothing. Its commit admits the restarted witness that
	// sent this nonce.
	Barrier *wire.Nonce `json:"barrier,omitempty"`
	// WaivedTerm is the Raft term in which a witness joined because an operator waived the restart rule.
	WaivedTerm uint64 `json:"waived_term,omitempty"`
	// Only earlier releases wrote Halt, and HasAllEpochs, which ended their survey.
	Halt         *halt `json:"halt,omitempty"`
	HasAllEpochs bool  `json:"has_all_epochs,omitempty"`
	// RestoreID names the Raft history that a restore began, unless an earlier entry has.
	RestoreID ids.BootID `json:"restore_id,omitempty"`

	// jsonBytes is the uncompressed size of a decoded entry.
	jsonBytes int
}

func (c command) encode() []byte { return compressJSON(encodeJSON(c)) }

// savedOffset is a lower bound on what the primary of Term has saved.
type savedOffset struct {
	Log    ids.LogID  `json:"log,omitempty"`
	Term   ids.Term   `json:"term"`
	Offset ids.Offset `json:"offset"`
	Bytes  int64      `json:"bytes,omitempty"`
	// Position is that of wire.SavedOffset.
	Position ids.Position `json:"position,omitempty"`
}

// state is the replicated state machine. Its JSON form is the snapshot.
type state struct {
	Cluster *topology.Cluster `json:"cluster"`
	catalog
	// Halt is that of ids.DefaultLog.
	Halt     *halt         `json:"halt,omitempty"`
	Recovery recoveryState `json:"recovery,omitzero"`
	// MayLackEpochs is true from an override of the witnesses' disks; see recoverystate.go. WaivedTerm is the latest command's.
	MayLackEpochs bool   `json:"may_lack_epochs,omitempty"`
	WaivedTerm    uint64 `json:"waived_term,omitempty"`
	// NeedsRestoreID is true from a restore until RestoreID is set; see restore.go.
	NeedsRestoreID bool       `json:"needs_restore_id,omitempty"`
	RestoreID      ids.BootID `json:"restore_id,omitempty"`
	// GroupKey is the private key of Cluster.WitnessKey. It never leaves the witnesses.
	GroupKey ed25519.PrivateKey `json:"group_key,omitempty"`

	// index and term identify the last applied Raft entry.
	index, term uint64
	// resizedLogs holds the logs whose Bytes have changed since updateLoadBytes.
	resizedLogs []ids.LogID
	// snapshotBytes is the size of the JSON form when that was last encoded or decoded.
	snapshotBytes int
	// defaultView joins Cluster and the record of ids.DefaultLog. It is a new pointer exactly when that log has a new epoch.
	defaultView *topology.View
}

// newState returns the state of a cluster that has only ids.DefaultLog.
func newState(view *topology.View, first topology.HistoryEntry) *state {
	built := &state{Cluster: &view.Cluster, defaultView: view}
	built.buildIndexes()
	built.putLog(&view.Configuration, first)
	return built
}

func (s *state) getDefaultLog() *logState { return s.Logs[ids.DefaultLog] }

// findView returns nil if there is no such log.
func (s *state) findView(id ids.LogID) *topology.View {
	if log := s.Logs[id]; log != nil {
		return topology.NewView(s.Cluster, log.Configuration)
	}
	return nil
}

func decodeState(snapshot *raftpb.Snapshot) (*state, error) {
	decoded := &state{index: snapshot.GetMetadata().GetIndex(), term: snapshot.GetMetadata().GetTerm()}
	data, err := decompressJSON(snapshot.GetData())
	if err == nil {
		decoded.snapshotBytes, err = len(data), fastjson.Unmarshal(data, decoded)
	}
	if err == nil && decoded.Logs == nil {
		err = decoded.decodeLegacyRecords(data)
	}
	if err != nil {
		return nil, fmt.Errorf("decode snapshot: %w", err)
	}
	if decoded.defaultView = decoded.findView(ids.DefaultLog); decoded.defaultView == nil || decoded.index == 0 {
		return nil, errors.New("snapshot has no configuration or no index")
	}
	for id, log := range decoded.Logs {
		if err := log.finishDecoding(id); err != nil {
			return nil, err
		}
	}
	decoded.buildIndexes()
	return decoded, decoded.Cluster.Validate()
}

func (s *state) encodeSnapshot() *raftpb.Snapshot {
	members := &raftpb.ConfState{}
	for _, witness := range s.Cluster.Witnesses {
		if witness.Learner {
			members.Learners = append(members.Learners, uint64(witness.ID))
		} else {
			members.Voters = append(members.Voters, uint64(witness.ID))
		}
	}
	data := encodeJSON(s)
	s.snapshotBytes = len(data)
	return &raftpb.Snapshot{
		Data:     compressJSON(data),
		Metadata: &raftpb.SnapshotMetadata{ConfState: members, Index: new(s.index), Term: new(s.term)},
	}
}

func decodeCommand(entry *raftpb.Entry) (command, error) {
	var decoded storedCommand
	data := entry.GetData()
	if entry.GetType() == raftpb.EntryConfChangeV2 {
		var change raftpb.ConfChangeV2
		if err := proto.Unmarshal(data, &change); err != nil {
			return command{}, fmt.Errorf("decode Raft entry %d: %w", entry.GetIndex(), err)
		}
		data = change.GetContext()
	}
	if len(data) == 0 {
		return command{}, nil
	}
	data, err := decompressJSON(data)
	if err == nil {
		err = fastjson.Unmarshal(data, &decoded)
	}
	if err != nil {
		return command{}, fmt.Errorf("decode Raft entry %d: %w", entry.GetIndex(), err)
	}
	// To skip it would make this witness's state differ from the others'.
	if reflect.ValueOf(decoded).IsZero() && string(data) != "{}" {
		return command{}, fmt.Errorf("the Raft entry %d has a command that this build (release %s, cluster version %v) does not know: %.40s",
			entry.GetIndex(), version.GetBuild().Release, version.GetSupported(), data)
	}
	migrated := decoded.migrate()
	migrated.jsonBytes = len(data)
	if err := migrated.Batch.validate(); err != nil {
		return command{}, fmt.Errorf("decode Raft entry %d: %w", entry.GetIndex(), err)
	}
	return migrated, nil
}

// applyEntry applies a committed entry and returns its command. A batch in that has only the transitions that took effect.
func (s *state) applyEntry(entry *raftpb.Entry) (command, error) {
	decoded, err := decodeCommand(entry)
	if err != nil {
		return decoded, err
	}
	s.index, s.term = entry.GetIndex(), entry.GetTerm()
	switch {
	case decoded.Batch != nil:
		decoded.Batch.Transitions = s.applyBatch(decoded.Batch)
	case decoded.SavedOffsets != nil:
		s.recordSavedOffsets(decoded.SavedOffsets)
	case decoded.Acknowledgements != nil:
		s.dropRemovals(decoded.Acknowledgements)
	case decoded.Survey != nil:
		s.applySurveyUpdate(decoded.Survey)
	case decoded.Halt != nil:
		s.recordHalt(*decoded.Halt)
	case decoded.RestartTerm > s.Recovery.RestartTerm:
		s.recordRestart(decoded.RestartTerm)
	case decoded.WaivedTerm > s.WaivedTerm:
		s.recordWaiver(decoded.WaivedTerm)
	case decoded.HasAllEpochs:
		s.MayLackEpochs = false
	case decoded.RestoreID != "" && s.NeedsRestoreID:
		s.RestoreID, s.NeedsRestoreID = decoded.RestoreID, false
	}
	s.reviewRecovery()
	return decoded, nil
}

func (s *state) recordSavedOffsets(offsets []savedOffset) {
	for _, saved := range offsets {
		if log := s.Logs[saved.Log]; log != nil && saved.Term == log.Configuration.Term {
			log.RecordedSaved, log.RecordedPosition = max(log.RecordedSaved, saved.Offset), max(log.RecordedPosition, saved.Position)
			if log.Bytes != saved.Bytes && saved.Log != ids.DefaultLog { // That log is on every node, so its size decides nothing.
				log.Bytes, s.resizedLogs = saved.Bytes, append(s.resizedLogs, saved.Log)
			}
		}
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
