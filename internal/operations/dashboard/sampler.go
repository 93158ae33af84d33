package dashboard

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

const (
	sampleInterval = time.Second
	// fetchTimeout bounds the requests that follow the status in one sample.
	fetchTimeout      = time.Second
	maxSamples        = 600
	maxHistoryEntries = 100
)

// Cluster is the part of admin.Client that the dashboard uses.
type Cluster interface {
	GetStatus(context.Context) (*admin.Status, error)
	GetHistory(context.Context) ([]topology.HistoryEntry, error)
	GetHTTPClient() *http.Client
}

// sample is one point of the plots. An absent value is unknown, and is drawn
// as a gap.
type sample struct {
	UnixMilli        int64              `json:"time"`
	Epoch            ids.Epoch          `json:"epoch"`
	Term             ids.Term           `json:"term"`
	RecordsPerSecond *float64           `json:"records_per_second,omitempty"`
	LatencySeconds   map[string]float64 `json:"latency_seconds"`
	LagSeconds       map[string]float64 `json:"lag_seconds"`
	HeldBytes        map[string]int64   `json:"held_bytes"`
}

// snapshot is everything that the page shows.
type snapshot struct {
	// Status is the last one collected. Error says why it is out of date.
	Status  *admin.Status           `json:"status"`
	Error   string                  `json:"error,omitempty"`
	History []topology.HistoryEntry `json:"history"`
	Samples []sample                `json:"samples"`
}

// sampler polls the cluster, so that its load does not depend on the number of
// open pages and a reloaded page keeps its plots.
type sampler struct {
	cluster Cluster
	latency latencyTracker
	// sampledAt is the time of the newest sample.
	sampledAt time.Time

	mutex sync.Mutex
	// current is replaced, never modified, and only by takeSample.
	current snapshot
}

func (s *sampler) runUntilDone(ctx context.Context) {
	ticker := time.NewTicker(sampleInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			_ = s.takeSample(ctx, time.Now()) // The snapshot carries the error to the page.
		case <-ctx.Done():
			return
		}
	}
}

// takeSample dates a sample by its start, which is about when the primary
// answers. A status is complete only after a frozen process has timed out.
func (s *sampler) takeSample(ctx context.Context, now time.Time) error {
	next := s.current
	status, err := s.cluster.GetStatus(ctx)
	if err != nil {
		next.Error = err.Error()
	} else {
		point := newSample(now, status)
		point.RecordsPerSecond = computeRate(next.Status, status, now.Sub(s.sampledAt))
		s.sampledAt = now
		point.LatencySeconds = s.latency.measureQuantiles(ctx, s.cluster.GetHTTPClient(), status)
		next = snapshot{
			Status:  status,
			History: s.refreshHistory(ctx, next.History, status.Epoch),
			Samples: slices.Concat(getSuffix(next.Samples, maxSamples-1), []sample{point}),
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.current = next
	return err
}

// refreshHistory keeps the known entries while no witness answers.
func (s *sampler) refreshHistory(ctx context.Context, known []topology.HistoryEntry, epoch ids.Epoch) []topology.HistoryEntry {
	if len(known) > 0 && known[len(known)-1].Epoch >= epoch {
		return known
	}
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	entries, err := s.cluster.GetHistory(ctx)
	if err != nil {
		return known
	}
	return slices.Clone(getSuffix(entries, maxHistoryEntries))
}

// getSnapshot returns the current snapshot with the samples after a time.
func (s *sampler) getSnapshot(afterUnixMilli int64) snapshot {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	result := s.current
	for len(result.Samples) > 0 && result.Samples[0].UnixMilli <= afterUnixMilli {
		result.Samples = result.Samples[1:]
	}
	return result
}

func newSample(now time.Time, status *admin.Status) sample {
	point := sample{
		UnixMilli:  now.UnixMilli(),
		Epoch:      status.Epoch,
		Term:       status.Term,
		LagSeconds: map[string]float64{},
		HeldBytes:  map[string]int64{},
	}
	for _, member := range status.Members {
		if member.Role == topology.RolePrimary {
			continue
		}
		if member.LagSeconds != nil {
			point.LagSeconds[member.Name] = *member.LagSeconds
		}
		if member.HeldBytes != nil {
			point.HeldBytes[member.Name] = *member.HeldBytes
		}
	}
	return point
}

// computeRate returns nil unless both saved offsets are known and in order.
func computeRate(previous, current *admin.Status, elapsed time.Duration) *float64 {
	if previous == nil || previous.SavedOffset == nil || current.SavedOffset == nil || *current.SavedOffset < *previous.SavedOffset {
		return nil
	}
	return new(float64(*current.SavedOffset-*previous.SavedOffset) / elapsed.Seconds())
}

func getSuffix[T any](elements []T, count int) []T { return elements[max(0, len(elements)-count):] }
