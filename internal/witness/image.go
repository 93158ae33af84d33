package witness

import (
	"errors"
	"fmt"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// image is a witness's whole Raft state: Term, Vote, Commit, Snapshot and the
// Entries that follow it. Raft's own storage messages use the same fields. An
// image without a snapshot is an increment to the previous one.
type image = raftpb.Message

// replica is the Raft log in memory, and the state that its committed prefix gives.
type replica struct {
	*state
	log *raft.MemoryStorage
}

// transitionObserver is CoreOptions.OnTransition. It may be nil.
type transitionObserver func(*topology.View, topology.HistoryEntry)

func (observe transitionObserver) reportBatch(cluster *topology.Cluster, applied *batch) {
	if observe != nil && applied != nil {
		for _, next := range applied.Transitions {
			observe(topology.NewView(cluster, next.Configuration), next.Entry)
		}
	}
}

// restoreReplica checks an image and applies its committed entries.
func restoreReplica(source *image, observe transitionObserver) (*replica, error) {
	restored, err := decodeState(source.GetSnapshot())
	if err != nil {
		return nil, err
	}
	var uncommitted []*raftpb.Entry
	nextIndex := restored.index + 1
	for _, entry := range source.GetEntries() {
		if entry.GetIndex() != nextIndex {
			return nil, fmt.Errorf("expected Raft entry %d, found %d", nextIndex, entry.GetIndex())
		}
		nextIndex++
		if entry.GetIndex() > source.GetCommit() {
			uncommitted = append(uncommitted, entry)
			continue
		}
		applied, err := restored.applyEntry(entry)
		if err != nil {
			return nil, err
		}
		observe.reportBatch(restored.Cluster, applied.Batch)
	}
	log := raft.NewMemoryStorage()
	hardState := &raftpb.HardState{Term: new(source.GetTerm()), Vote: new(source.GetVote()), Commit: new(restored.index)}
	snapshot := source.GetSnapshot()
	if restored.index != snapshot.GetMetadata().GetIndex() {
		snapshot = restored.encodeSnapshot()
	}
	err = errors.Join(log.ApplySnapshot(snapshot), log.Append(uncommitted), log.SetHardState(hardState))
	return &replica{state: restored, log: log}, err
}

// MemoryStorage fails only for indexes out of range, which the methods below
// do not use.

func (r *replica) getHardState() *raftpb.HardState {
	hardState, _, _ := r.log.InitialState()
	return hardState
}

func (r *replica) getLastEntryID() (term, index uint64) {
	index, _ = r.log.LastIndex()
	term, _ = r.log.Term(index)
	return term, index
}

func (r *replica) listUnappliedEntries() []*raftpb.Entry { return r.listEntriesAfter(r.index) }

func (r *replica) listEntriesAfter(index uint64) []*raftpb.Entry {
	_, lastIndex := r.getLastEntryID()
	if lastIndex == index {
		return nil
	}
	entries, _ := r.log.Entries(index+1, lastIndex+1, math.MaxUint64)
	return entries
}

// exportImage returns an image whose snapshot is at the last applied entry.
func (r *replica) exportImage() *image {
	exported := newIncrement(r.getHardState(), r.listUnappliedEntries())
	if exported.Snapshot, _ = r.log.Snapshot(); exported.Snapshot.GetMetadata().GetIndex() != r.index {
		exported.Snapshot = r.encodeSnapshot()
	}
	return exported
}

func newIncrement(hardState *raftpb.HardState, entries []*raftpb.Entry) *image {
	return &image{Term: new(hardState.GetTerm()), Vote: new(hardState.GetVote()), Commit: new(hardState.GetCommit()), Entries: entries}
}

// encodeProto encodes a Raft message. Those have no required field and no
// string, so an error is a bug.
func encodeProto(message *raftpb.Message) []byte {
	data, err := proto.Marshal(message)
	if err != nil {
		panic(fmt.Sprintf("encode Raft message: %v", err))
	}
	return data
}

func decodeProto(data []byte) (*raftpb.Message, error) {
	message := &raftpb.Message{}
	return message, proto.Unmarshal(data, message)
}
