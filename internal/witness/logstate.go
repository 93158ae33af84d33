package witness

import (
	"fmt"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// maxHistoryBytes bounds a log's history, to about 25,000 typical epochs, so that a
// snapshot fits in one frame. A request ID is forgotten with its epoch.
const maxHistoryBytes = 8 << 20

// logState is one log's part of the replicated state.
type logState struct {
	Configuration *topology.Configuration `json:"configuration"`
	History       []topology.HistoryEntry `json:"history"`
	HistoryBytes  int                     `json:"history_bytes"`
	RecordedSaved ids.Offset              `json:"recorded_saved_offset"`

	requests map[ids.RequestID]topology.HistoryEntry
}

// finishDecoding checks l, which may be nil, and rebuilds what a snapshot omits.
func (l *logState) finishDecoding(id ids.LogID) error {
	if l == nil || l.Configuration == nil || l.Configuration.Log != id {
		return fmt.Errorf("snapshot has no configuration for log %d", id)
	}
	for _, entry := range l.History {
		l.indexRequest(entry)
	}
	return l.Configuration.Validate()
}

func (l *logState) applyTransition(next *transition) {
	if next.Configuration.AbandonsLogOf(l.Configuration) {
		l.RecordedSaved = min(l.RecordedSaved, next.findAppointedEnd())
	}
	l.Configuration = next.Configuration
	l.appendHistory(next.Entry)
}

func (l *logState) appendHistory(entry topology.HistoryEntry) {
	l.History = append(l.History, entry)
	l.HistoryBytes += len(encodeJSON(entry))
	l.indexRequest(entry)
	for l.HistoryBytes > maxHistoryBytes && len(l.History) > 1 {
		delete(l.requests, l.History[0].Change.Request)
		l.HistoryBytes -= len(encodeJSON(l.History[0]))
		l.History = l.History[1:]
	}
}

func (l *logState) indexRequest(entry topology.HistoryEntry) {
	if entry.Change.Request == "" {
		return
	}
	if l.requests == nil {
		l.requests = map[ids.RequestID]topology.HistoryEntry{}
	}
	l.requests[entry.Change.Request] = entry
}
