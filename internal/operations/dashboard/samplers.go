package dashboard

import (
	"context"
	"sync"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// maxSampledLogs bounds the logs, other than the first, that are polled because a page has shown them.
const maxSampledLogs = 8

// samplerSet polls the logs that pages have lately asked for.
type samplerSet struct {
	logs    Logs
	running sync.WaitGroup

	mutex  sync.Mutex
	byName map[string]*runningSampler
}

type runningSampler struct {
	*sampler
	stop        context.CancelFunc
	requestedAt time.Time
}

// openSampler returns the sampler of a log, which runs until ctx ends, the log is deleted, or other logs displace it.
func (s *samplerSet) openSampler(ctx context.Context, name string) (*sampler, error) {
	if err := topology.ValidateLogName(name); err != nil {
		return nil, err
	}
	if known := s.findSampler(name); known != nil {
		return known, nil
	}
	created := &sampler{cluster: s.logs.SelectLog(name)}
	if err := created.takeSample(ctx, time.Now()); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if known := s.byName[name]; known != nil {
		return known.sampler, nil
	}
	if len(s.byName) >= maxSampledLogs {
		s.stopOldest()
	}
	ctx, stop := context.WithCancel(ctx)
	s.byName[name] = &runningSampler{sampler: created, stop: stop, requestedAt: time.Now()}
	s.running.Go(func() { created.runUntilDone(ctx) })
	return created, nil
}

// findSampler drops the sampler of a deleted log, since the name may be used again.
func (s *samplerSet) findSampler(name string) *sampler {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	known := s.byName[name]
	if known == nil {
		return nil
	}
	if known.isDeleted.Load() {
		known.stop()
		delete(s.byName, name)
		return nil
	}
	known.requestedAt = time.Now()
	return known.sampler
}

// waitUntilStopped requires that the context of openSampler has ended.
func (s *samplerSet) waitUntilStopped() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.running.Wait()
}

func (s *samplerSet) stopOldest() {
	var oldest string
	for name, running := range s.byName {
		if oldest == "" || running.requestedAt.Before(s.byName[oldest].requestedAt) {
			oldest = name
		}
	}
	s.byName[oldest].stop()
	delete(s.byName, oldest)
}
