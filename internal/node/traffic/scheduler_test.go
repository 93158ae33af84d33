package traffic

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
)

const modelStep = 50 * time.Microsecond

// interfaceModel is a first-in, first-out queue that carries a commit every commitInterval,
// and whatever the backlogged classes are granted.
type interfaceModel struct {
	*Scheduler
	baseline       Baseline
	now, emptyAt   time.Time
	bytesPerSecond float64
	// peerDelay is the part of a commit's round trip that is outside the queue.
	peerDelay, commitInterval time.Duration
	// burst is how much of the queue a shaper hides.
	burst       time.Duration
	commitBytes int
	committedAt time.Time
	// inFlight holds the times at which unacknowledged commits were sent, and are acknowledged.
	inFlight [][2]time.Time
}

func newInterfaceModel(backlogged ...Class) *interfaceModel {
	m := &interfaceModel{
		Scheduler: NewScheduler(Network), now: time.Unix(1, 0), bytesPerSecond: 160e6,
		peerDelay: 300 * time.Microsecond, commitInterval: 500 * time.Microsecond, commitBytes: 40_000,
	}
	m.runFor(time.Second)
	for _, class := range backlogged {
		m.Submit(m.now, &Request{Class: class, ByteCount: 1 << 20})
	}
	return m
}

func (m *interfaceModel) enqueue(byteCount int) {
	m.emptyAt = findLatest(m.emptyAt, m.now).Add(time.Duration(float64(byteCount) / m.bytesPerSecond * float64(time.Second)))
}

// runFor returns the longest queueing delay, and each class's share of the capacity.
func (m *interfaceModel) runFor(duration time.Duration) (maxDelay time.Duration, shares [ClassCount]float64) {
	for end := m.now.Add(duration); m.now.Before(end); m.now = m.now.Add(modelStep) {
		if m.now.Sub(m.committedAt) >= m.commitInterval {
			m.enqueue(m.commitBytes)
			m.Charge(m.now, m.commitBytes)
			delay := max(0, m.emptyAt.Sub(m.now)-m.burst)
			m.committedAt, m.inFlight = m.now, append(m.inFlight, [2]time.Time{m.now, m.now.Add(delay + m.peerDelay)})
			maxDelay = max(maxDelay, delay)
		}
		for ; len(m.inFlight) > 0 && !m.now.Before(m.inFlight[0][1]); m.inFlight = m.inFlight[1:] {
			m.ObserveCommit(m.now, m.baseline.Observe(m.now, m.now.Sub(m.inFlight[0][0]), 0))
		}
		for request, _ := m.TakeGrant(m.now); request != nil; request, _ = m.TakeGrant(m.now) {
			m.enqueue(request.ByteCount)
			shares[request.Class] += float64(request.ByteCount) / m.bytesPerSecond / duration.Seconds()
			m.Submit(m.now, &Request{Class: request.Class, ByteCount: 1 << 20})
		}
	}
	return maxDelay, shares
}

func (m *interfaceModel) requireSteadyState(t *testing.T, duration, expectedDelay time.Duration, expectedShare float64) {
	t.Helper()
	if delay, shares := m.runFor(duration); delay > expectedDelay || shares[ClassStandby] < expectedShare {
		t.Fatalf("the delay is %v and the share %.2f, expected at most %v and at least %.2f", delay, shares[ClassStandby], expectedDelay, expectedShare)
	}
}

func TestLowerClassFillsWhatCommitsLeave(t *testing.T) {
	newInterfaceModel(ClassStandby).requireSteadyState(t, 30*time.Second, 3*time.Millisecond, 0.42)
}

func TestRareCommitsFindAShortQueue(t *testing.T) {
	m := newInterfaceModel(ClassStandby)
	m.commitInterval, m.commitBytes = 50*time.Millisecond, 100
	m.requireSteadyState(t, 30*time.Second, 25*time.Millisecond, 0.6)
}

func TestQueueDrainsAfterTheCapacityFalls(t *testing.T) {
	m := newInterfaceModel(ClassStandby)
	m.bytesPerSecond *= 4
	m.runFor(time.Second)
	m.bytesPerSecond /= 4
	m.requireSteadyState(t, time.Second, 25*time.Millisecond, 0.35)
	m.requireSteadyState(t, time.Second, 3*time.Millisecond, 0.42)
}

func TestSlowPeerPausesLowerClassesOnlyForAWhile(t *testing.T) {
	m := newInterfaceModel(ClassStandby)
	m.peerDelay = 10 * time.Millisecond
	m.runFor(3 * time.Second)
	m.requireSteadyState(t, 10*time.Second, 10*time.Millisecond, 0.3)
}

// Commits alone overload the interface until their queue has become the baseline.
func TestStandingQueueDoesNotOutliveItsCause(t *testing.T) {
	m := newInterfaceModel(ClassStandby)
	m.enqueue(8 << 20)
	m.commitBytes *= 2
	m.runFor(4 * time.Second)
	m.commitBytes /= 2
	m.runFor(3 * time.Second)
	m.requireSteadyState(t, 5*time.Second, 4*time.Millisecond, 0.4)
}

func TestClassesAreServedInOrderAndNoneStarves(t *testing.T) {
	m := newInterfaceModel(ClassScrub, ClassBackfill, ClassRead, ClassStandby)
	_, shares := m.runFor(10 * time.Second)
	if shares[ClassStandby] < 6*shares[ClassRead] || shares[ClassRead] < 2*shares[ClassBackfill] || shares[ClassScrub] == 0 {
		t.Fatalf("the shares by class are %.3f", shares)
	}
	m.commitBytes *= 3
	m.runFor(100 * time.Millisecond)
	if _, shares = m.runFor(time.Second); shares[ClassScrub] == 0 || shares[ClassStandby] > 0.02 {
		t.Fatalf("while commits overload the interface, the shares by class are %.3f, expected only a floor", shares)
	}
}

func TestSlowWritesOfALowerClassPauseIt(t *testing.T) {
	const byteCount = 256 << 10
	scheduler, now := NewScheduler(Disk), time.Unix(1, 0)
	var baselines diskBaselines
	// measurePause returns the wait for the grant that follows a write.
	measurePause := func(duration time.Duration) time.Duration {
		now = now.Add(duration)
		scheduler.ObserveLowerClass(now, baselines.observe(now, byteCount, duration))
		scheduler.Submit(now, &Request{Class: ClassStandby, ByteCount: byteCount})
		startedAt := now
		for request, retryAt := scheduler.TakeGrant(now); request == nil; request, retryAt = scheduler.TakeGrant(now) {
			now = retryAt
		}
		return now.Sub(startedAt)
	}
	require.Equal(t, "pause on an idle disk", measurePause(200*time.Microsecond), 0)
	require.Equal(t, "pause after jitter", measurePause(600*time.Microsecond), 0)
	require.Equal(t, "pause behind another process", measurePause(5200*time.Microsecond), 20*time.Millisecond)
	for end := now.Add(2*diskWindow + time.Second); now.Before(end); {
		measurePause(5 * time.Millisecond)
	}
	require.Equal(t, "pause on a disk that is always that slow", measurePause(5*time.Millisecond), 0)
}

func TestLimiterPassesDataAndStopsWithItsContext(t *testing.T) {
	network, data := NewLimiters(time.Now).Network, bytes.Repeat([]byte("0123456789"), 200_000)
	var output bytes.Buffer
	_, err := io.Copy(network.NewWriter(t.Context(), ClassRead, &output), network.NewReader(t.Context(), ClassArchive, bytes.NewReader(data)))
	require.NoError(t, err)
	require.Equal(t, "the copy is equal", bytes.Equal(output.Bytes(), data), true)
	require.Equal(t, "granted bytes", network.GetUsage(ClassRead).GrantedBytes, int64(len(data)))

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	network.ObserveCommit(Signal{StartedAt: time.Now(), QueueDelay: time.Second})
	if err := network.Acquire(ctx, ClassRead, 1<<30); !errors.Is(err, context.Canceled) {
		t.Fatalf("Acquire returned %v, expected %v", err, context.Canceled)
	}
}

// The interface has room to spare, and the peer answers up to 30 ms late for a few milliseconds at a time.
func TestJitterDoesNotStarveLowerClasses(t *testing.T) {
	m, random := newInterfaceModel(ClassStandby), rand.New(rand.NewPCG(1, 2))
	var share float64
	for step := range 2000 {
		m.peerDelay = 300*time.Microsecond + time.Duration(random.ExpFloat64()*float64(2*time.Millisecond))
		if step%10 == 0 {
			m.peerDelay += time.Duration(random.Int64N(int64(30 * time.Millisecond)))
		}
		_, shares := m.runFor(5 * time.Millisecond)
		share += shares[ClassStandby] / 2000
	}
	if share < 0.3 {
		t.Fatalf("the share is %.2f of a spare 0.5, expected at least 0.3", share)
	}
	m.peerDelay = 300 * time.Microsecond
	m.runFor(8 * time.Second)
	m.requireSteadyState(t, time.Second, 3*time.Millisecond, 0.42)
}

// measureThrottledDiskShare returns the share of a disk's budget that a backlogged lower class
// takes. The budget is renewed every 100 ms, and another process takes otherBytes of it in each millisecond.
func measureThrottledDiskShare(otherBytes int) float64 {
	const budgetBytes, period, periodCount, writeBytes = 20 << 20, 100 * time.Millisecond, 200, 256 << 10
	scheduler, now, writtenBytes := NewScheduler(Disk), time.Unix(1, 0), 0
	var baselines diskBaselines
	var writeStartedAt time.Time
	scheduler.Submit(now, &Request{Class: ClassStandby, ByteCount: writeBytes})
	for range periodCount {
		remainingBytes := budgetBytes
		for end := now.Add(period); now.Before(end); now = now.Add(time.Millisecond / 4) {
			if remainingBytes -= otherBytes / 4; remainingBytes > 0 && !writeStartedAt.IsZero() {
				remainingBytes, writtenBytes = remainingBytes-writeBytes, writtenBytes+writeBytes
				scheduler.ObserveLowerClass(now, baselines.observe(now, writeBytes, now.Sub(writeStartedAt)))
				scheduler.Submit(now, &Request{Class: ClassStandby, ByteCount: writeBytes})
				writeStartedAt = time.Time{}
			}
			if request, _ := scheduler.TakeGrant(now); request != nil {
				writeStartedAt = now
			}
		}
	}
	return float64(writtenBytes) / (periodCount * budgetBytes)
}

func TestLowerClassYieldsAThrottledDiskOnlyToAnotherProcess(t *testing.T) {
	alone, shared := measureThrottledDiskShare(0), measureThrottledDiskShare(1<<20)
	if alone < 0.8 || shared > 0.03 {
		t.Fatalf("the share is %.2f alone and %.2f beside a burst, expected at least 0.8 and at most 0.03", alone, shared)
	}
}

// No sample falls within a pause, so the jitter cannot be measured.
func TestJitterOfRareCommitsDoesNotStarveLowerClasses(t *testing.T) {
	m := newInterfaceModel(ClassStandby)
	m.commitInterval, m.commitBytes = 50*time.Millisecond, 100
	var share float64
	for step := range 100 {
		if m.peerDelay = 5 * time.Millisecond; step%16 == 0 {
			m.peerDelay = 300 * time.Microsecond
		}
		_, shares := m.runFor(m.commitInterval)
		share += shares[ClassStandby] / 100
	}
	if share < 0.6 {
		t.Fatalf("the share is %.2f, expected at least 0.6", share)
	}
}

func TestDelayThatNoGrantCanHaveCausedStartsNoPause(t *testing.T) {
	m := newInterfaceModel()
	m.ObserveCommit(m.now, Signal{StartedAt: m.now.Add(-20 * time.Millisecond), QueueDelay: 20 * time.Millisecond})
	m.Submit(m.now, &Request{Class: ClassStandby, ByteCount: 1000})
	if granted, retryAt := m.TakeGrant(m.now.Add(time.Millisecond)); granted == nil {
		t.Fatalf("the first request waits for %v, expected at most 1ms", retryAt.Sub(m.now))
	}
}

// A delay that shrinks during the pause is a queue, and shows the capacity at once.
func TestLowerClassGetsWhatIsLeftRightAfterTheCapacityChanges(t *testing.T) {
	m := newInterfaceModel(ClassStandby)
	m.runFor(time.Second)
	for _, factor := range []float64{8, 0.125} {
		m.bytesPerSecond *= factor
		m.runFor(150 * time.Millisecond)
		spareShare := 1 - float64(m.commitBytes)/m.commitInterval.Seconds()/m.bytesPerSecond
		m.requireSteadyState(t, 200*time.Millisecond, 4*time.Millisecond, 0.9*spareShare)
	}
}

// The disk is one queue. Each flush takes all that has arrived since the last, so a delayed one makes the next larger.
func TestLowerClassFillsADiskWithoutInflatingItsFlushes(t *testing.T) {
	const bytesPerSecond, commitShare = 30e6, 0.6
	scheduler, now := NewScheduler(Disk), time.Unix(1, 0)
	var baselines diskBaselines
	var flushBytes, grantedBytes int
	var longestFlush time.Duration
	emptyAt, flushStartedAt, flushEndsAt, readEndsAt := now, now, now, now.Add(time.Second)
	enqueue := func(byteCount int) time.Time {
		emptyAt = findLatest(emptyAt, now).Add(time.Duration(float64(byteCount) / bytesPerSecond * float64(time.Second)))
		return emptyAt
	}
	for end := now.Add(61 * time.Second); now.Before(end); now = now.Add(modelStep) {
		if duration := now.Sub(flushStartedAt); now.After(flushEndsAt) {
			scheduler.ObserveCommit(now, baselines.observe(now, flushBytes, duration))
			scheduler.Charge(now, flushBytes)
			flushBytes, longestFlush = 4096+int(commitShare*bytesPerSecond*duration.Seconds()), max(longestFlush, duration)
			flushStartedAt, flushEndsAt = now, enqueue(flushBytes)
		}
		if !readEndsAt.IsZero() && now.After(readEndsAt) {
			scheduler.Submit(now, &Request{Class: ClassArchive, ByteCount: 256 << 10})
			readEndsAt = time.Time{}
		}
		if request, _ := scheduler.TakeGrant(now); request != nil {
			grantedBytes, readEndsAt = grantedBytes+request.ByteCount, enqueue(request.ByteCount)
		}
	}
	// One read takes 9 ms, and flushes that each wait for one take 22 ms.
	if share := float64(grantedBytes) / 60 / bytesPerSecond; share < 0.3 || longestFlush > 25*time.Millisecond {
		t.Fatalf("the share is %.2f of a spare 0.4 and the longest flush %v, expected at least 0.3 and at most 25ms", share, longestFlush)
	}
}
