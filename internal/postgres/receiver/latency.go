package receiver

import (
	"slices"
	"sync"
	"time"
)

const (
	// The latency is the sum of the medians of this many round trips and appends.
	roundTripSampleCount, appendSampleCount = 5, 63
	// maxPendingRequests is more than the requests within any wal_sender_timeout that ends a stream in practice.
	maxPendingRequests = 4096
)

// latencyMeter measures how long a COMMIT waits for the log: its WAL crosses the link, is saved, and the report crosses back.
// It compares no clocks of two hosts, and is safe for concurrent use.
type latencyMeter struct {
	mutex sync.Mutex
	// requestTimes are those of the requests for a keepalive, which the server answers in order, behind any WAL that it has sent.
	requestTimes        []time.Time
	roundTrips, appends sampleWindow
}

// sampleWindow holds the latest durations.
type sampleWindow struct {
	samples   []time.Duration
	nextIndex int
}

func (w *sampleWindow) addSample(sample time.Duration, maxCount int) {
	if len(w.samples) < maxCount {
		w.samples = append(w.samples, sample)
	} else {
		w.samples[w.nextIndex], w.nextIndex = sample, (w.nextIndex+1)%maxCount
	}
}

// getMedian returns 0 without a sample.
func (w *sampleWindow) getMedian() time.Duration {
	if len(w.samples) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(w.samples))[len(w.samples)/2]
}

// reset precedes each stream, which may have another server.
func (m *latencyMeter) reset() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.requestTimes, m.roundTrips, m.appends = nil, sampleWindow{}, sampleWindow{}
}

func (m *latencyMeter) noteRequest(now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.requestTimes) < maxPendingRequests {
		m.requestTimes = append(m.requestTimes, now)
	}
}

// noteReply takes a keepalive that asks for no reply. A walsender sends such a one only on request.
func (m *latencyMeter) noteReply(now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.requestTimes) > 0 {
		m.roundTrips.addSample(now.Sub(m.requestTimes[0]), roundTripSampleCount)
		m.requestTimes = m.requestTimes[1:]
	}
}

func (m *latencyMeter) noteAppend(duration time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.appends.addSample(duration, appendSampleCount)
}

// getLatency returns 0 for what has not been measured yet.
func (m *latencyMeter) getLatency() (commit, roundTrip time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	roundTrip, saving := m.roundTrips.getMedian(), m.appends.getMedian()
	if roundTrip == 0 || saving == 0 {
		return 0, roundTrip
	}
	return roundTrip + saving, roundTrip
}
