package witness

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

var (
	// ErrUnknownLog reports, after a linearizable read, that no log has a name or an ID.
	ErrUnknownLog = errors.New("no such log")
	// ErrLogDeleted is an ErrUnknownLog for the ID or the name of a log that has been deleted.
	ErrLogDeleted = errors.New("the log was deleted")
)

// unknownLogError matches ErrUnknownLog.
type unknownLogError struct {
	message   string
	isDeleted bool
}

func (e *unknownLogError) Error() string { return e.message }

func (e *unknownLogError) Is(target error) bool {
	return target == ErrUnknownLog || target == ErrLogDeleted && e.isDeleted
}

// FindLogByID returns the newest records of a log that this witness has applied, or nil.
func (c *Core) FindLogByID(id ids.LogID) *topology.View {
	if c.replica == nil {
		return nil
	}
	return c.replica.findView(id)
}

// FindLog is FindLogByID for a name.
func (c *Core) FindLog(name string) *topology.View {
	if c.replica == nil {
		return nil
	}
	if id, isFound := c.replica.names[name]; isFound {
		return c.replica.findView(id)
	}
	return nil
}

// ListLogs returns the newest records of all logs that this witness has applied, in order of their names.
func (c *Core) ListLogs() []*topology.View { return c.captureLogs()() }

// captureLogs returns a function that does the slower part of ListLogs, and may run on any goroutine.
func (c *Core) captureLogs() func() []*topology.View {
	if c.replica == nil {
		return func() []*topology.View { return nil }
	}
	cluster, records := c.getCluster(), c.replica.listConfigurations()
	return func() []*topology.View {
		slices.SortFunc(records, func(left, right *topology.Configuration) int { return cmp.Compare(left.GetName(), right.GetName()) })
		views := make([]*topology.View, len(records))
		for index, record := range records {
			views[index] = topology.NewView(cluster, record)
		}
		return views
	}
}

// GetLogHistory returns the changes of a log that this witness has applied, oldest first. The caller must not modify the result.
func (c *Core) GetLogHistory(id ids.LogID) []topology.HistoryEntry {
	if c.replica == nil || c.replica.Logs[id] == nil {
		return nil
	}
	return slices.Clip(c.replica.Logs[id].History)
}

// ResolveLog returns the log that has name and id. Either may be zero, and both together mean ids.DefaultLog.
// Its ErrUnknownLog holds only after a Read.
func (c *Core) ResolveLog(name string, id ids.LogID) (*topology.View, error) {
	if name != "" && id == ids.DefaultLog {
		if err := cmp.Or(topology.ValidateLogName(name), c.checkLogName(name)); err != nil {
			return nil, err
		}
		if found := c.FindLog(name); found != nil {
			return found, nil
		}
		if deleted := c.replica.deletedByName[name]; deleted != nil {
			return nil, &unknownLogError{fmt.Sprintf("log %s was deleted at %s", name, deleted.Entry.Change.Time.Format(time.RFC3339)), true}
		}
		return nil, &unknownLogError{message: fmt.Sprintf("no log is named %s; `epochlog log list` shows the logs", name)}
	}
	found, deleted := c.replica.findView(id), c.replica.deleted[id]
	switch {
	case deleted != nil:
		return nil, &unknownLogError{fmt.Sprintf("log %s with ID %d was deleted", deleted.Name, id), true}
	case found == nil:
		return nil, cmp.Or[error](c.checkLogID(id), &unknownLogError{message: fmt.Sprintf("no log has ID %d", id)})
	case name != "" && name != found.GetName():
		return nil, topology.Refuse("the log with ID %d is named %s, not %.80q", id, found.GetName(), name)
	}
	return found, nil
}

// FindLog calls Core.FindLog.
func (s *Server) FindLog(name string) *topology.View {
	return queryCore(s, func() *topology.View { return s.core.FindLog(name) })
}

// FindLogByID calls Core.FindLogByID.
func (s *Server) FindLogByID(id ids.LogID) *topology.View {
	return queryCore(s, func() *topology.View { return s.core.FindLogByID(id) })
}

// ListLogs is Core.ListLogs.
func (s *Server) ListLogs() []*topology.View { return queryCore(s, s.core.captureLogs)() }

// ReadLog returns the newest committed records of the log name, by a linearizable read.
// Its error refuses a malformed name, or matches ErrUnknownLog or ErrUnavailable.
func (s *Server) ReadLog(ctx context.Context, name string) (*topology.View, error) {
	found, err := readCore(ctx, s, func() (*topology.View, error) { return s.core.ResolveLog(name, ids.DefaultLog) })
	if errors.Is(err, ErrLogDeleted) {
		waiting, cancel := context.WithTimeout(ctx, readDeletionTimeout)
		defer cancel()
		err = cmp.Or(s.waitForName(waiting, name), err)
	}
	return found, err
}

// ReadLogs is ListLogs after a linearizable read. Every error matches ErrUnavailable.
func (s *Server) ReadLogs(ctx context.Context) ([]*topology.View, error) {
	listLogs, err := readCore(ctx, s, func() (func() []*topology.View, error) { return s.core.captureLogs(), s.core.checkLogList() })
	if err != nil {
		return nil, err
	}
	return listLogs(), nil
}

// GetLogHistory calls Core.GetLogHistory.
func (s *Server) GetLogHistory(id ids.LogID) []topology.HistoryEntry {
	return queryCore(s, func() []topology.HistoryEntry { return s.core.GetLogHistory(id) })
}

// GetLogStatus calls Core.GetLogStatus.
func (s *Server) GetLogStatus(id ids.LogID) Status {
	return queryCore(s, func() Status { return s.core.GetLogStatus(id) })
}

// ListLogStatuses is GetLogStatus for each of logs. It waits for the Core once, not behind an event for each log.
func (s *Server) ListLogStatuses(logs []*topology.View) []Status {
	return queryCore(s, func() []Status {
		statuses, shared := make([]Status, len(logs)), s.core.describeWitness()
		for index, log := range logs {
			statuses[index] = s.core.addLogStatus(shared, log.Log)
		}
		return statuses
	})
}
