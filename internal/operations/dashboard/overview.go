package dashboard

import (
	"context"
	"sync"
	"time"

	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// overviewMaxAge is how long an overview counts as current. One takes up to four seconds while processes are frozen.
	overviewMaxAge = 15 * time.Second
	// overviewIdleFactor is the pause after an overview, in multiples of its duration, since it costs every process.
	overviewIdleFactor = 2
	maxOverviewPause   = 5 * time.Second
	// minOverdueDuration is the least time after which a sample in progress counts as waiting for a process.
	minOverdueDuration = 3 * time.Second
)

// Logs gives access to the logs of a cluster.
type Logs interface {
	GetOverview(context.Context) (*admin.Status, error)
	// SelectLog returns the source for the log with the given name.
	SelectLog(name string) Cluster
}

type clientLogs struct{ *admin.Client }

func (c clientLogs) SelectLog(name string) Cluster { return c.ForLog(name) }

// NewLogs returns the logs of the cluster of client.
func NewLogs(client *admin.Client) Logs { return clientLogs{client.GetClusterClient()} }

// overviewSnapshot is the page of all logs. Its fields have the meaning of those of snapshot.
type overviewSnapshot struct {
	// Status has no Overview while `default` is the only log.
	Status     *admin.Status `json:"status"`
	ValidMilli int64         `json:"valid_ms"`
	Error      string        `json:"error,omitempty"`
}

// overviewSampler polls all logs.
type overviewSampler struct {
	logs Logs

	mutex     sync.Mutex
	current   overviewSnapshot
	sampledAt time.Time
	// overdueAt is set during a sample. From then on the last one is not current, since something has changed. duration is that of the last.
	overdueAt time.Time
	duration  time.Duration
}

func (s *overviewSampler) runUntilDone(ctx context.Context) {
	for pause := sampleInterval; wait.Sleep(ctx, pause) == nil; {
		startedAt := time.Now()
		_ = s.takeSample(ctx) // The snapshot carries the error to the page.
		pause = min(max(sampleInterval, overviewIdleFactor*time.Since(startedAt)), maxOverviewPause)
	}
}

func (s *overviewSampler) takeSample(ctx context.Context) error {
	startedAt := time.Now()
	s.mutex.Lock()
	s.overdueAt = startedAt.Add(max(minOverdueDuration, 2*s.duration))
	s.mutex.Unlock()
	status, err := s.logs.GetOverview(ctx)
	if err == nil && !hasAnyReply(status) {
		err = errNoReply
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.overdueAt, s.duration = (time.Time{}), time.Since(startedAt); err != nil {
		s.current.Error = err.Error()
		return err
	}
	s.current, s.sampledAt = overviewSnapshot{Status: status}, startedAt
	return nil
}

// getSnapshot returns nil while `default` is the only log.
func (s *overviewSampler) getSnapshot() *overviewSnapshot {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	result := s.current
	if result.Status.Overview == nil {
		return nil
	}
	if result.Error == "" {
		timeLeft := overviewMaxAge - measureAge(s.sampledAt, time.Now())
		if !s.overdueAt.IsZero() {
			timeLeft = min(timeLeft, time.Until(s.overdueAt))
		}
		result.ValidMilli = max(0, timeLeft).Milliseconds()
	}
	return &result
}
