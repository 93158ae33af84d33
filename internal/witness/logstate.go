package witness

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

const (
	// maxHistoryBytes bounds the operators' changes in a log's history, to about 25,000 typical ones.
	// A request ID is forgotten with its epoch.
	maxHistoryBytes = 8 << 20
	// sharedHistoryBytes is that bound for all logs together, other than ids.DefaultLog.
	sharedHistoryBytes = 32 << 20
)

// historyClass separates the entries that are bounded apart, so that frequent ones evict no rare one.
type historyClass int

const (
	// classOperator also has the changes of the witnesses' group, on which the restart rule depends.
	classOperator historyClass = iota
	classAutomatic
	classTrim
	historyClassCount
)

// historyDivisors give the bound of each class as a fraction of that of classOperator.
var historyDivisors = [historyClassCount]int{classOperator: 1, classAutomatic: 2, classTrim: 8}

func classifyEntry(entry *topology.HistoryEntry) historyClass {
	switch kind := entry.Change.Kind; {
	case kind == topology.KindTrim:
		return classTrim
	case kind.GetOrigin() == topology.OriginPrimary || kind == topology.KindFailover || kind == topology.KindRecover,
		kind == topology.KindFenceWriters: // An application fences at each of its own failovers.
		return classAutomatic
	default:
		return classOperator
	}
}

// logState is one log's part of the replicated state.
type logState struct {
	Configuration *topology.Configuration `json:"configuration"`
	// History is in order of epochs, and has every entry after EvictedEpoch. Its elements are never modified, so callers may keep it.
	History       []topology.HistoryEntry `json:"history"`
	EvictedEpoch  ids.Epoch               `json:"evicted_epoch,omitempty"`
	ClassBytes    [historyClassCount]int  `json:"history_class_bytes"`
	RecordedSaved ids.Offset              `json:"recorded_saved_offset"`
	// RecordedPosition is that of topology.Evidence.
	RecordedPosition ids.Position `json:"recorded_saved_position,omitempty"`
	// Bytes is the approximate size of a replica, for placement.
	Bytes int64 `json:"bytes,omitempty"`
	// CreationRequest outlasts the entry of the creation.
	CreationRequest ids.RequestID `json:"creation_request_id,omitempty"`
	// OutrankedIndex is the Raft index of the log's creation or last skip of epochs. No epoch that was lost before that can replace it.
	OutrankedIndex uint64 `json:"outranked_index,omitempty"`

	requests map[ids.RequestID]ids.Epoch
	// recordBytes is the encoded size of Configuration, or 0 until that is needed.
	recordBytes int
}

// finishDecoding checks l, which may be nil, and rebuilds what a snapshot omits.
func (l *logState) finishDecoding(id ids.LogID) error {
	if l == nil || l.Configuration == nil || l.Configuration.Log != id {
		return fmt.Errorf("snapshot has no configuration for log %d", id)
	}
	isLegacy := l.ClassBytes == [historyClassCount]int{}
	for index := range l.History {
		entry := &l.History[index]
		l.indexRequest(entry)
		if isLegacy {
			l.ClassBytes[classifyEntry(entry)] += len(encodeJSON(entry))
		}
	}
	return l.Configuration.Validate()
}

func (l *logState) getRecordBytes() int {
	if l.recordBytes == 0 {
		l.recordBytes = len(encodeJSON(l.Configuration))
	}
	return l.recordBytes
}

func (l *logState) appendHistory(entry topology.HistoryEntry) {
	l.History = append(l.History, entry)
	l.ClassBytes[classifyEntry(&entry)] += len(encodeJSON(&entry))
	l.indexRequest(&entry)
}

// addHistory appends entry to the history of log, and keeps the bounds on its class.
func (s *state) addHistory(log *logState, entry topology.HistoryEntry) {
	s.countHistory(log, -1)
	log.appendHistory(entry)
	class := classifyEntry(&entry)
	if bound := maxHistoryBytes / historyDivisors[class]; log.ClassBytes[class] > bound {
		log.evictClass(class, bound-bound/32) // The margin spreads the cost of the copy over many entries.
	}
	s.countHistory(log, 1)
	if bound := sharedHistoryBytes / historyDivisors[class]; s.historyBytes[class] > bound+s.HistoryExcess[class] {
		target := bound - bound/8
		s.evictLargestHistories(class, target)
		s.HistoryExcess[class] = max(0, s.historyBytes[class]-target)
	}
}

// countHistory adds the history of log to the totals if sign is 1, and takes it out if sign is -1.
func (s *state) countHistory(log *logState, sign int) {
	if log.Configuration.Log != ids.DefaultLog {
		for class, size := range log.ClassBytes {
			s.historyBytes[class] += sign * size
		}
	}
}

// evictLargestHistories cuts the largest histories to one size, so that a busy log evicts nothing of a quiet one.
func (s *state) evictLargestHistories(class historyClass, totalBytes int) {
	var sizes []int
	for id, log := range s.Logs {
		if id != ids.DefaultLog {
			sizes = append(sizes, log.ClassBytes[class])
		}
	}
	slices.Sort(sizes)
	for len(sizes) > 1 && sizes[0]*len(sizes) <= totalBytes {
		totalBytes, sizes = totalBytes-sizes[0], sizes[1:]
	}
	for id, log := range s.Logs {
		if maxBytes := totalBytes / len(sizes); id != ids.DefaultLog && log.ClassBytes[class] > maxBytes {
			s.countHistory(log, -1)
			log.evictClass(class, maxBytes)
			s.countHistory(log, 1)
		}
	}
}

// evictClass drops the oldest entries of class, but never its latest. With one of classOperator
// it also drops all earlier entries, so that class is complete from the first entry on.
func (l *logState) evictClass(class historyClass, maxBytes int) {
	lastIndex := len(l.History) - 1
	for classifyEntry(&l.History[lastIndex]) != class {
		lastIndex--
	}
	kept := make([]topology.HistoryEntry, 0, len(l.History))
	for index := range l.History {
		entry := &l.History[index]
		actualClass := classifyEntry(entry)
		if index >= lastIndex || l.ClassBytes[class] <= maxBytes || actualClass != class && class != classOperator {
			kept = append(kept, *entry)
			continue
		}
		l.ClassBytes[actualClass] -= len(encodeJSON(entry))
		l.EvictedEpoch = max(l.EvictedEpoch, entry.Epoch)
		delete(l.requests, entry.Change.Request)
	}
	l.History = kept
}

func (l *logState) indexRequest(entry *topology.HistoryEntry) {
	if entry.Change.Request == "" {
		return
	}
	if l.requests == nil {
		l.requests = map[ids.RequestID]ids.Epoch{}
	}
	l.requests[entry.Change.Request] = entry.Epoch
}

// findRequest returns the entry with the ID request, or nil.
func (l *logState) findRequest(request ids.RequestID) *topology.HistoryEntry {
	index, isFound := slices.BinarySearchFunc(l.History, l.requests[request], func(entry topology.HistoryEntry, epoch ids.Epoch) int {
		return cmp.Compare(entry.Epoch, epoch)
	})
	if !isFound {
		return nil
	}
	return &l.History[index]
}

func (l *logState) endsWithRoutineChange() bool {
	return len(l.History) > 0 && l.History[len(l.History)-1].Change.Kind.IsRoutine()
}
