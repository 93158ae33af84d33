package witness

import (
	"maps"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/version"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// maxDeletedLogs bounds catalog.DeletedLogs, but for pending deletions. A host that returns on an old disk with a log that was deleted earlier keeps its files.
const maxDeletedLogs = topology.MaxLogCount

// catalog is the part of the replicated state that holds the logs. Only putLog changes a record, and it maintains the indexes.
type catalog struct {
	// Logs always has ids.DefaultLog, and no deleted log.
	Logs map[ids.LogID]*logState `json:"logs"`
	// DeletedLogs holds the latest deletions, oldest first. DeletionIndex is the Raft index of the last.
	DeletedLogs   []*deletedLog `json:"deleted_logs,omitempty"`
	DeletionIndex uint64        `json:"deletion_index,omitempty"`
	// Removals holds, by node, the tombstones that it has not acknowledged.
	Removals map[string]map[ids.LogID]wire.Removal `json:"removals,omitempty"`
	// HistoryExcess is what the last eviction from all histories could not evict, since each keeps its latest entry of a class.
	HistoryExcess [historyClassCount]int `json:"history_excess,omitzero"`

	// historyBytes is the sum of ClassBytes over the logs other than ids.DefaultLog.
	historyBytes [historyClassCount]int
	names        map[string]ids.LogID
	deleted      map[ids.LogID]*deletedLog
	// deletedByName has the latest of DeletedLogs with each name.
	deletedByName map[string]*deletedLog
	// deletedByRequest has each of DeletedLogs under the requests that created and deleted it.
	deletedByRequest map[namedRequest]*deletedLog
	// inventories holds, by node, the logs of which that is a member.
	inventories map[string]*wire.Inventory
	// changes holds, for each log that has changed since takeChanges, its record before that, or nil.
	changes map[ids.LogID]*topology.Configuration
}

// deletedLog is what remains of a log.
type deletedLog struct {
	Log             ids.LogID     `json:"log"`
	Name            string        `json:"name"`
	CreationRequest ids.RequestID `json:"creation_request_id,omitempty"`
	// CommitSet names the nodes of the last one that are still in the cluster. It is empty once one has confirmed the deletion.
	CommitSet []string `json:"commit_set,omitempty"`
	// Entry is that of the deletion.
	Entry topology.HistoryEntry `json:"entry"`
}

// namedRequest identifies a creation or a deletion. One request ID may serve many names.
type namedRequest struct {
	request ids.RequestID
	name    string
}

func (s *state) buildIndexes() {
	if s.Logs == nil {
		s.Logs = map[ids.LogID]*logState{}
	}
	s.names, s.inventories = map[string]ids.LogID{}, map[string]*wire.Inventory{}
	s.deleted, s.deletedByRequest = map[ids.LogID]*deletedLog{}, map[namedRequest]*deletedLog{}
	s.deletedByName = map[string]*deletedLog{}
	for _, log := range s.Logs {
		s.indexLog(log.Configuration)
		s.countHistory(log, 1)
	}
	for _, deleted := range s.DeletedLogs {
		s.indexDeletedLog(deleted)
		s.migrateCommitSet(deleted)
	}
}

func (s *state) indexLog(record *topology.Configuration) {
	s.names[record.GetName()] = record.Log
	for _, member := range record.Members {
		if s.inventories[member.Name] == nil {
			s.inventories[member.Name] = &wire.Inventory{}
		}
		s.inventories[member.Name].Set(record.Log, record.Epoch)
	}
}

func (s *state) indexDeletedLog(deleted *deletedLog) {
	s.deleted[deleted.Log], s.deletedByName[deleted.Name] = deleted, deleted
	s.deletedByRequest[namedRequest{deleted.CreationRequest, deleted.Name}] = deleted
	s.deletedByRequest[namedRequest{deleted.Entry.Change.Request, deleted.Name}] = deleted
}

// findConfiguration returns nil if there is no such log.
func (s *state) findConfiguration(id ids.LogID) *topology.Configuration {
	if log := s.Logs[id]; log != nil {
		return log.Configuration
	}
	return nil
}

// listConfigurations returns the records of all logs, in no particular order.
func (s *state) listConfigurations() []*topology.Configuration {
	records := make([]*topology.Configuration, 0, len(s.Logs))
	for _, log := range s.Logs {
		records = append(records, log.Configuration)
	}
	return records
}

// listLogsOf returns, in order, the logs of which the node name is a member.
func (s *state) listLogsOf(name string) (logs []ids.LogID) {
	if inventory := s.inventories[name]; inventory != nil {
		for bucket := range wire.BucketCount {
			logs = slices.AppendSeq(logs, maps.Keys(inventory.GetBucket(bucket)))
		}
	}
	slices.Sort(logs)
	return logs
}

// canCreateLog reports whether the name and the ID of change, a topology.KindCreateLog, are unused, and there is room for a log.
func (s *state) canCreateLog(change *topology.Change) bool {
	_, isTaken := s.names[change.Name]
	return !isTaken && s.Logs[change.Log] == nil && s.deleted[change.Log] == nil && len(s.Logs) < topology.MaxLogCount
}

func (s *state) takeChanges() map[ids.LogID]*topology.Configuration {
	changes := s.changes
	s.changes = nil
	return changes
}

// putLog makes record, the result of entry, the current one of its log. That may create the log or delete it.
func (s *state) putLog(record *topology.Configuration, entry topology.HistoryEntry) {
	log := s.Logs[record.Log]
	if log == nil {
		log = &logState{CreationRequest: entry.Change.Request}
	}
	previous := log.Configuration
	if s.changes == nil {
		s.changes = map[ids.LogID]*topology.Configuration{}
	}
	if _, hasChanged := s.changes[record.Log]; !hasChanged {
		s.changes[record.Log] = previous
	}
	if previous != nil {
		delete(s.names, previous.GetName())
		for _, member := range previous.Members {
			s.inventories[member.Name].Delete(record.Log)
		}
	}
	s.updateRemovals(previous, record)
	if record.IsDeleted {
		if previous != nil {
			s.countHistory(log, -1)
		}
		s.deleteLog(&deletedLog{
			Log: record.Log, Name: record.Name, CreationRequest: log.CreationRequest, Entry: entry,
			CommitSet: slices.DeleteFunc(record.ListCommitSetNames(), s.isFormerNode),
		})
		return
	}
	log.Configuration, log.recordBytes, s.Logs[record.Log] = record, 0, log
	s.indexLog(record)
	s.addHistory(log, entry)
}

func (s *state) deleteLog(deleted *deletedLog) {
	delete(s.Logs, deleted.Log)
	s.DeletedLogs, s.DeletionIndex = append(s.DeletedLogs, deleted), s.index
	s.indexDeletedLog(deleted)
	keepsPending := version.GateLogIdentity.IsOpen(s.Cluster.GetActiveVersion())
	for len(s.DeletedLogs) > maxDeletedLogs {
		index := slices.IndexFunc(s.DeletedLogs[:len(s.DeletedLogs)-1], func(old *deletedLog) bool { return !keepsPending || len(old.CommitSet) == 0 })
		if index < 0 {
			return
		}
		oldest := s.DeletedLogs[index]
		copy(s.DeletedLogs[1:], s.DeletedLogs[:index])
		s.DeletedLogs = s.DeletedLogs[1:]
		delete(s.deleted, oldest.Log)
		if s.deletedByName[oldest.Name] == oldest {
			delete(s.deletedByName, oldest.Name)
		}
		delete(s.deletedByRequest, namedRequest{oldest.CreationRequest, oldest.Name})
		delete(s.deletedByRequest, namedRequest{oldest.Entry.Change.Request, oldest.Name})
	}
}

// updateRemovals adds a tombstone for each member that record, the successor of previous, drops. previous may be nil.
func (s *state) updateRemovals(previous, record *topology.Configuration) {
	if record.Log == ids.DefaultLog {
		return
	}
	members := record.Members
	if previous != nil {
		members = slices.Concat(previous.Members, members)
	}
	for _, member := range members {
		switch {
		case !record.IsDeleted && record.FindMemberByName(member.Name) != nil:
			s.dropRemoval(member.Name, record.Log)
		case s.Cluster.FindNode(member.Name) != nil:
			if s.Removals == nil {
				s.Removals = map[string]map[ids.LogID]wire.Removal{}
			}
			if s.Removals[member.Name] == nil {
				s.Removals[member.Name] = map[ids.LogID]wire.Removal{}
			}
			s.Removals[member.Name][record.Log] = wire.Removal{Log: record.Log, Member: member.ID, Epoch: record.Epoch, IsDeleted: record.IsDeleted}
		}
	}
}

func (s *state) dropRemoval(name string, log ids.LogID) {
	if delete(s.Removals[name], log); len(s.Removals[name]) == 0 {
		delete(s.Removals, name)
	}
}

// dropRemovals keeps a tombstone that is later than the acknowledged one.
func (s *state) dropRemovals(acknowledgements []acknowledgement) {
	for _, acknowledged := range acknowledgements {
		for _, removal := range acknowledged.Removals {
			if s.Removals[acknowledged.Node][removal.Log] == removal {
				s.dropRemoval(acknowledged.Node, removal.Log)
				if deleted := s.deleted[removal.Log]; deleted != nil && slices.Contains(deleted.CommitSet, acknowledged.Node) {
					deleted.CommitSet = nil
				}
			}
		}
	}
}

func (s *state) isFormerNode(name string) bool { return s.Cluster.FindNode(name) == nil }

func (s *state) dropFormerNodes() {
	maps.DeleteFunc(s.Recovery.Reports, func(name string, _ nodeReport) bool { return s.isFormerNode(name) })
	for name, removals := range s.Removals {
		if !s.isFormerNode(name) {
			continue
		}
		delete(s.Removals, name)
		for log := range removals {
			if deleted := s.deleted[log]; deleted != nil {
				deleted.CommitSet = slices.DeleteFunc(slices.Clone(deleted.CommitSet), s.isFormerNode)
			}
		}
	}
}
