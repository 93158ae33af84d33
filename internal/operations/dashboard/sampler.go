package dashboard

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	sampleInterval = time.Second
	// fetchTimeout bounds the scrape that follows the status in one sample.
	fetchTimeout = time.Second
	// maxAge is how long a sample counts as current. One takes up to two seconds
	// if a process is frozen.
	maxAge            = 5 * time.Second
	maxSamples        = 600
	maxHistoryEntries = 100
)

var errNoReply = errors.New("no process of the cluster answers this machine")

// Cluster is the part of admin.Client that the page of one log uses.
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
	// Status is the last one collected. It is current for ValidMilli longer, and
	// Error says why it is not, if that is known.
	Status     *admin.Status `json:"status"`
	ValidMilli int64         `json:"valid_ms"`
	Error      string        `json:"error,omitempty"`
	// Colors numbers every name that was a member, so that all pages color it alike.
	Colors  map[string]int          `json:"colors"`
	History []topology.HistoryEntry `json:"history"`
	Samples []sample                `json:"samples"`
	// HasOverview is true if the page of all logs exists.
	HasOverview bool `json:"has_overview"`
}

// sampler polls the cluster, so that its load does not depend on the number of
// open pages and a reloaded page keeps its plots.
type sampler struct {
	cluster Cluster
	latency latencyTracker
	// isDeleted is set once the witnesses have said that the log no longer exists.
	isDeleted atomic.Bool

	mutex sync.Mutex
	// current and sampledAt, the time of its newest sample, are replaced only by
	// takeSample. history is replaced only by refreshHistory.
	current   snapshot
	sampledAt time.Time
	history   []topology.HistoryEntry
}

// runUntilDone fetches the history beside the samples, because without a witness
// majority that takes longer than a sample may.
func (s *sampler) runUntilDone(ctx context.Context) {
	var fetching sync.WaitGroup
	defer fetching.Wait()
	fetching.Go(func() {
		for s.refreshHistory(ctx); wait.Sleep(ctx, sampleInterval/4) == nil; {
			s.refreshHistory(ctx)
		}
	})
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
	next, sampledAt := s.current, s.sampledAt
	status, err := s.cluster.GetStatus(ctx)
	if err == nil && !hasAnyReply(status) {
		err = errNoReply
	}
	if err != nil {
		next.Error = err.Error()
		s.isDeleted.Store(admin.IsUnknownLog(err))
	} else {
		point := newSample(now, status)
		// A mean over a gap would be shown as the current value.
		if age := measureAge(sampledAt, now); age <= maxAge {
			point.RecordsPerSecond = computeRate(next.Status, status, now.Sub(sampledAt))
		} else {
			s.latency = latencyTracker{}
		}
		sampledAt = now
		point.LatencySeconds = s.latency.measureQuantiles(ctx, s.cluster.GetHTTPClient(), status)
		next = snapshot{
			Status:  status,
			Colors:  assignColors(next.Colors, status),
			Samples: slices.Concat(getSuffix(next.Samples, maxSamples-1), []sample{point}),
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.current, s.sampledAt = next, sampledAt
	return err
}

// hasAnyReply is false for a status that only repeats the last known configuration.
func hasAnyReply(status *admin.Status) bool {
	return slices.ContainsFunc(status.Members, func(member admin.MemberStatus) bool { return member.Reachable }) ||
		slices.ContainsFunc(status.Witnesses, func(witness admin.WitnessStatus) bool { return witness.Reachable })
}

// measureAge uses the wall clock too, since the monotonic one stops while the machine is suspended.
func measureAge(then, now time.Time) time.Duration {
	return max(now.Sub(then), now.Round(0).Sub(then))
}

func assignColors(known map[string]int, status *admin.Status) map[string]int {
	colors := map[string]int{}
	maps.Copy(colors, known)
	for _, member := range status.Members {
		if _, found := colors[member.Name]; !found {
			colors[member.Name] = len(colors)
		}
	}
	return colors
}

// refreshHistory keeps the known entries while no witness answers.
func (s *sampler) refreshHistory(ctx context.Context) {
	s.mutex.Lock()
	epoch := s.current.Status.Epoch
	s.mutex.Unlock()
	if len(s.history) > 0 && s.history[len(s.history)-1].Epoch >= epoch {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	entries, err := s.cluster.GetHistory(ctx)
	if err != nil || len(entries) == 0 || entries[len(entries)-1].Epoch < epoch {
		wait.Sleep(ctx, sampleInterval)
	}
	if err == nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.history = slices.Clone(getSuffix(entries, maxHistoryEntries))
	}
}

// getSnapshot returns the current snapshot with the samples after a time.
func (s *sampler) getSnapshot(afterUnixMilli int64) snapshot {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	result := s.current
	result.History = s.history
	if result.Error == "" {
		result.ValidMilli = max(0, maxAge-measureAge(s.sampledAt, time.Now())).Milliseconds()
	}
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
