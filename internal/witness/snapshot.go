package witness

import (
	"encoding/json"
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

const (
	// Between two snapshots are at least minSnapshotEntries entries, or minSnapshotBytes.
	minSnapshotEntries = 512
	minSnapshotBytes   = 16 << 20
	// retainedEntries stay in memory after a snapshot, for followers that lag.
	retainedEntries = 64
)

// capture returns a copy of s that can be encoded while s changes. It shares the records and the histories, which are never modified.
func (s *state) capture() (*state, error) {
	rest := *s
	rest.Logs, rest.DeletedLogs = nil, nil
	captured := &state{index: s.index, term: s.term}
	err := json.Unmarshal(encodeJSON(&rest), captured)
	captured.Logs, captured.DeletedLogs = make(map[ids.LogID]*logState, len(s.Logs)), slices.Clone(s.DeletedLogs)
	for index, deleted := range s.DeletedLogs {
		if len(deleted.CommitSet) > 0 { // Only a pending deletion changes.
			captured.DeletedLogs[index] = new(*deleted)
		}
	}
	for id, log := range s.Logs {
		captured.Logs[id] = new(*log)
	}
	return captured, err
}

// encodeInBackground calls done with a snapshot of the state as it is now, unless this witness has left the group by then.
// With thousands of logs, the encoding takes longer than a failover may.
func (c *Core) encodeInBackground(done func(snapshot *raftpb.Snapshot, jsonBytes int)) {
	captured, err := c.replica.capture()
	if err != nil {
		c.recordFailure(err)
		return
	}
	if c.options.RunInBackground == nil {
		snapshot := captured.encodeSnapshot()
		done(snapshot, captured.snapshotBytes)
		return
	}
	var snapshot *raftpb.Snapshot
	joined := c.group
	c.options.RunInBackground(func() { snapshot = captured.encodeSnapshot() }, func(now time.Time) error {
		return c.runEvent(now, func() {
			if c.group == joined {
				done(snapshot, captured.snapshotBytes)
			}
		})
	})
}

// compactLog starts a snapshot if one is due. The interval grows with the state, so the cost for each entry stays constant.
// Storing it takes two flushes, so it waits during a failover, unless the Raft log has grown far beyond that interval.
func (c *Core) compactLog() {
	entryCount, entryBytes := c.replica.index-c.group.snapshotIndex, c.group.entryBytes
	isDue := func(factor int) bool {
		return entryCount > retainedEntries && entryBytes >= factor*c.replica.snapshotBytes/2 &&
			(entryCount >= uint64(factor)*minSnapshotEntries || entryBytes >= factor*minSnapshotBytes)
	}
	if c.group.isCompacting || !isDue(1) || c.isAnyPrimarySuspected() && !isDue(4) {
		return
	}
	c.group.isCompacting, c.group.entryBytes = true, 0
	c.encodeInBackground(func(snapshot *raftpb.Snapshot, jsonBytes int) {
		c.group.isCompacting = false
		if snapshot.GetMetadata().GetIndex() > c.group.snapshotIndex { // Otherwise the leader has sent a later one meanwhile.
			c.replica.snapshotBytes = jsonBytes
			c.recordFailure(c.storeSnapshot(snapshot))
		}
	})
}

// storeSnapshot replaces the file by snapshot, which is of an applied entry, and all later entries.
func (c *Core) storeSnapshot(snapshot *raftpb.Snapshot) error {
	index := snapshot.GetMetadata().GetIndex()
	whole := newIncrement(c.replica.getHardState(), c.replica.listEntriesAfter(index))
	whole.Snapshot, c.group.snapshotIndex = snapshot, index
	_, err := c.replica.log.CreateSnapshot(index, snapshot.GetMetadata().GetConfState(), snapshot.GetData())
	return errors.Join(err, c.replica.log.Compact(index-retainedEntries), c.storage.replaceImage(whole))
}
