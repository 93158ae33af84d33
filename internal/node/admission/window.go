package admission

import (
	"math"
	"time"
)

const (
	// minWindowBytes is the unsaved bytes below which an append of any size passes.
	minWindowBytes = 128 << 10
	// initialWindowBytes is the most by which a window exceeds the bytes of the last second, or of three slow flushes, since a short burst can pass faster.
	// A disk of 1 MB/s flushes it within the default sync_timeout, so the start of an overload is not taken for a stall.
	initialWindowBytes = 384 << 10
	// The target latency is fixedLatencyFactor times the part of a commit that no smaller window shortens, and at least minTargetLatency.
	fixedLatencyFactor = 2
	minTargetLatency   = 250 * time.Millisecond
	// slowFlushFactor replaces fixedLatencyFactor above toleratedLatency. A commit under load waits for two flushes, and the window must still grow.
	slowFlushFactor = 3
	// toleratedLatency shrinks no window. It covers two flushes of 200 ms.
	toleratedLatency = 450 * time.Millisecond
	// Fewer slow commits of few bytes than maxSlowSmallCount may each have waited for other writes of the disk.
	maxSlowSmallCount = 8
)

// Window bounds the unsaved bytes by Little's law: the rate at which they are saved, times a target latency.
// Its zero value is ready for use.
type Window struct {
	// limitBytes is 0 until the first sample.
	limitBytes int64
	// sequencedBytes and savedBytes are totals.
	sequencedBytes, savedBytes int64
	// excessBytes is the small appends that have passed a full window. They are saved with excessEndBytes.
	excessBytes, excessEndBytes int64
	// recentBytes is the saved bytes, decaying with a time constant of a second, as of sampledAt.
	recentBytes float64
	sampledAt   time.Time
	// progressAt is when an append was last saved, or sequenced with none ahead of it.
	progressAt time.Time
	fixed      fixedLatency
	// isBoundByFlushes describes the last commit.
	isBoundByFlushes bool
}

// Ticket describes a sequenced append. The zero value stands for none.
type Ticket struct {
	// startedAt is when the saving of aheadBytes began. They may be almost saved at sequencedAt.
	startedAt, sequencedAt time.Time
	// endBytes is Window.sequencedBytes after the append, and aheadBytes what was unsaved before it.
	endBytes, aheadBytes, byteCount int64
}

// IsZero reports whether t stands for no append.
func (t *Ticket) IsZero() bool { return t.endBytes == 0 }

// HasRoom reports whether an append of byteCount may be sequenced. A few small ones pass a full window.
func (w *Window) HasRoom(byteCount int) bool {
	return w.fits(byteCount) || w.excessBytes+int64(byteCount) <= SmallAppendBytes
}

func (w *Window) fits(byteCount int) bool {
	return !w.IsBusy() || w.getUnsavedBytes()+int64(byteCount) <= w.GetLimit()
}

// IsBusy reports whether more is unsaved than the smallest window takes.
func (w *Window) IsBusy() bool { return w.getUnsavedBytes() >= minWindowBytes }

// IsBoundByBytes reports whether any of the last commits of few bytes was fast.
func (w *Window) IsBoundByBytes() bool { return w.fixed.slowSmallCount < maxSlowSmallCount }

// IsBoundByFlushes reports whether two slow flushes explain the last commit's latency. The window then grows, so waiting for it is no overload.
func (w *Window) IsBoundByFlushes() bool { return w.isBoundByFlushes }

func (w *Window) getUnsavedBytes() int64 { return w.sequencedBytes - w.savedBytes }

// GetLimit returns the size of the window.
func (w *Window) GetLimit() int64 {
	if w.limitBytes == 0 {
		return initialWindowBytes
	}
	return w.limitBytes
}

// Add counts an append that is being sequenced.
func (w *Window) Add(now time.Time, byteCount int) Ticket {
	aheadBytes := w.getUnsavedBytes()
	if aheadBytes == 0 {
		w.progressAt = now
	}
	if !w.fits(byteCount) {
		w.excessBytes, w.excessEndBytes = w.excessBytes+int64(byteCount), w.sequencedBytes+int64(byteCount)
	}
	w.sequencedBytes += int64(byteCount)
	return Ticket{startedAt: w.progressAt, sequencedAt: now, endBytes: w.sequencedBytes, aheadBytes: aheadBytes, byteCount: int64(byteCount)}
}

// RecordSaved says that the append of last is saved, and so all earlier ones. maxTargetLatency bounds a target that rests on
// the log's own commits. fixedFlushTime is the highest result of GetFixedFlushTime among the nodes that they wait for.
func (w *Window) RecordSaved(now time.Time, last Ticket, maxTargetLatency, fixedFlushTime time.Duration) {
	flushTarget := slowFlushFactor * fixedFlushTime
	newlySavedBytes := last.endBytes - w.savedBytes
	w.recentBytes = w.recentBytes*math.Exp(-max(0, now.Sub(w.sampledAt).Seconds())) + float64(newlySavedBytes)
	w.savedBytes, w.sampledAt, w.progressAt = last.endBytes, now, now
	if w.savedBytes >= w.excessEndBytes {
		w.excessBytes = 0
	}
	latency := max(now.Sub(last.sequencedAt), time.Microsecond)
	bytesPerSecond := float64(last.aheadBytes+last.byteCount) / max(now.Sub(last.startedAt), latency).Seconds()
	w.fixed.observe(&last, latency, bytesPerSecond)
	target := max(min(w.fixed.getTarget(), maxTargetLatency), flushTarget)
	w.isBoundByFlushes = 2*latency <= 5*fixedFlushTime
	// Bytes that were almost saved when their ticket started inflate one sample without a bound, so a window at most doubles in a commit.
	limit := min(bytesPerSecond*target.Seconds(), float64(w.GetLimit()+newlySavedBytes))
	// The writers may have offered less than the log can save, or flushes may have become slow, which a smaller window would not cure.
	if latency <= max(target, toleratedLatency) {
		limit = max(limit, float64(w.GetLimit()))
	}
	if w.isBoundByFlushes {
		// A window of one request would otherwise never get room for a second.
		limit = max(limit, float64(last.aheadBytes+last.byteCount+max(last.byteCount, initialWindowBytes)))
	}
	w.limitBytes = int64(max(min(limit, initialWindowBytes+w.recentBytes*max(1, flushTarget.Seconds())), minWindowBytes))
}

// fixedLatency estimates the latency of a commit without its bytes. A target below it would shrink the window to nothing.
type fixedLatency struct {
	// samples are from the last two appends that had no full window ahead of them. One may have met a stall.
	samples [2]time.Duration
	// smallLatency is that of the last small append with little ahead of it.
	smallLatency time.Duration
	// slowSmallCount counts the consecutive such appends that have raised the target.
	slowSmallCount     int
	peakBytesPerSecond float64
}

func (f *fixedLatency) observe(saved *Ticket, latency time.Duration, bytesPerSecond float64) {
	f.peakBytesPerSecond = max(f.peakBytesPerSecond, bytesPerSecond)
	byteCount := saved.aheadBytes + saved.byteCount
	if byteCount <= SmallAppendBytes {
		f.smallLatency, f.slowSmallCount = latency, f.slowSmallCount+1
		if fixedLatencyFactor*latency <= minTargetLatency {
			f.slowSmallCount = 0
		}
	}
	if saved.aheadBytes >= minWindowBytes {
		f.samples[0] = min(f.samples[0], latency)
		return
	}
	transferTime := time.Duration(float64(byteCount) / f.peakBytesPerSecond * float64(time.Second))
	f.samples = [2]time.Duration{max(latency-transferTime, min(latency, f.smallLatency)), f.samples[0]}
}

func (f *fixedLatency) getTarget() time.Duration {
	latency := min(f.samples[0], f.samples[1])
	if fixedLatencyFactor*latency > toleratedLatency {
		return slowFlushFactor * latency
	}
	return max(fixedLatencyFactor*latency, minTargetLatency)
}
