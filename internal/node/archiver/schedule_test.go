package archiver

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/archive"
)

// emptySource is a log without a finished segment.
type emptySource struct{ archive.Source }

func (emptySource) GetTerms() record.TermHistory              { return nil }
func (emptySource) ListIntactRanges(ids.Position) []ids.Range { return nil }
func (emptySource) FindSegmentStart(ids.Position) ids.Point   { return ids.Point{} }
func (emptySource) FindReleaseLimit(ids.Offset) ids.Position  { return 0 }

// idleHost is the uploader of all its logs, each of which has its own MemoryStore at one URL.
type idleHost struct {
	t        *testing.T
	now      time.Time
	workers  []*Worker
	locals   []*Local
	stores   []*archive.MemoryStore
	failure  error
	schedule Schedule
	// requestCount counts all requests, and auditCounts the audits of each log.
	requestCount int
	auditCounts  map[int]int
}

func newIdleHost(t *testing.T, logCount int) *idleHost {
	h := &idleHost{t: t, now: time.Unix(1e6, 0), auditCounts: map[int]int{}}
	for index := range logCount {
		log, store := ids.LogID(index+1), new(archive.MemoryStore)
		_, err := archive.Create(t.Context(), store, archive.Identity{ID: "store", Cluster: "cluster", Log: log})
		require.NoError(t, err)
		store.Intercept = func(operation, key string) error {
			if h.requestCount++; operation == "list" && strings.HasSuffix(key, "/suspects") {
				h.auditCounts[index]++
			}
			return h.failure
		}
		worker := NewWorker(slog.New(slog.DiscardHandler))
		worker.Follow(record.TermHistory{{Term: 1}})
		worker.HandleOrder(&wire.ArchiveOrder{Assignment: 1, Epoch: 1})
		h.workers, h.stores = append(h.workers, worker), append(h.stores, store)
		h.locals = append(h.locals, &Local{Log: emptySource{}, Schedule: &h.schedule, Configuration: &topology.Configuration{
			Cluster: "cluster", Log: log, Name: "log", Epoch: 1, LogKind: topology.LogKindRecords, Archive: topology.Archive{ID: "store"},
		}})
	}
	h.advance(time.Second)
	h.requestCount, h.auditCounts = 0, map[int]int{}
	return h
}

func (h *idleHost) advance(duration time.Duration) {
	for end := h.now.Add(duration); h.now.Before(end); h.now = h.now.Add(auditSpacing) {
		for index, worker := range h.workers {
			for _, job := range worker.TakeJobs(h.now, h.locals[index]) {
				openStore := func(string) (archive.Store, error) { return h.stores[index], nil }
				job.Complete(h.now, job.Run(&archive.Access{Lifetime: h.t.Context(), Source: emptySource{}, OpenStore: openStore}))
			}
		}
	}
}

func (h *idleHost) countFailedWorkers() (count int) {
	for _, worker := range h.workers {
		if worker.GetReport().Access.Fault != "" {
			count++
		}
	}
	return count
}

func TestRequestsOfIdleLogsDoNotGrowWithTheirCount(t *testing.T) {
	for _, logCount := range []int{100, 1000} {
		h, seconds := newIdleHost(t, logCount), 5+logCount/4
		h.advance(time.Duration(seconds) * time.Second)
		require.Equal(t, "count of audited logs", len(h.auditCounts), logCount)
		if t.Logf("%d logs make %d requests a second", logCount, h.requestCount/seconds); h.requestCount > 60*seconds {
			t.Fatalf("%d logs made %d requests in %d s, expected at most 60 a second", logCount, h.requestCount, seconds)
		}
	}
}

func TestFewLogsWaitForNoTurn(t *testing.T) {
	h := newIdleHost(t, 20)
	h.advance(10 * checkInterval)
	for index := range h.workers {
		require.Equal(t, "audit count", h.auditCounts[index], 10)
	}
}

// The primary samples the report, so it must say that the listing is current until the order changes.
func TestAuditIsNotLateAgainWhileAReleaseAwaitsIt(t *testing.T) {
	h := newIdleHost(t, 1)
	worker := h.workers[0]
	h.schedule.getQueues("").audits.nextAt = h.now.Add(time.Hour)
	h.advance(2 * checkInterval)
	require.Equal(t, "IsAuditLate before the order", worker.GetReport().IsAuditLate, true)
	worker.HandleOrder(&wire.ArchiveOrder{Assignment: 1, Epoch: 1, NeedsAudit: true})
	for index := range 3 {
		h.advance(auditSpacing)
		require.Equal(t, "IsAuditLate during the order", worker.GetReport().IsAuditLate, false)
		require.Equal(t, "audit count", h.auditCounts[0], index+1)
		h.now = h.now.Add(checkInterval) // As after a listing that took this long.
	}
	worker.HandleOrder(&wire.ArchiveOrder{Assignment: 1, Epoch: 1})
	h.advance(auditSpacing)
	require.Equal(t, "IsAuditLate after the order", worker.GetReport().IsAuditLate, true)
}

func TestEveryLogLearnsSoonOfAnOutageAndItsEnd(t *testing.T) {
	h := newIdleHost(t, 500)
	h.advance(20 * time.Second)
	h.failure = errors.New("connection refused")
	h.advance(checkInterval + time.Second)
	require.Equal(t, "count of failed workers in the outage", h.countFailedWorkers(), 500)
	h.failure = nil
	h.advance(2 * retryDelay)
	require.Equal(t, "count of failed workers after it", h.countFailedWorkers(), 0)
}

func TestUploaderThatAwaitsItsTurnHasNotStalled(t *testing.T) {
	h := newIdleHost(t, 1)
	require.Equal(t, "IsIdle", h.workers[0].GetReport().IsIdle, true)
	for isIdle, expected := range map[bool]wire.ArchiveFault{true: "", false: wire.ArchiveUnreachable} {
		f := newFixture()
		f.advance(0)
		f.sendResult(new(wire.ArchiveExtent), wire.ArchiveFailure{})
		f.Members[local].Report.IsIdle = isIdle
		f.advance(0)
		f.advance(2 * stallTimeout)
		require.Equal(t, "fault", f.failure.Fault, expected)
	}
}
