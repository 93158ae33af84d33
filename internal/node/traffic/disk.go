package traffic

import (
	"context"
	"time"
)

const (
	// A lasting rise of a disk's write time becomes the baseline after one to two diskWindows.
	diskWindow = 4 * time.Second
	// Beside commits, a read or write holds the disk for about pieceTime. minPieceBytes is the largest block size.
	pieceTime     = targetDelay / 8
	minPieceBytes = 64 << 10
	// maxSharedBytesPerSecond is a host's limit beside the commits of a peer: a tenth of a fast disk, and
	// several times a usual write rate. On a slow disk, the durations of its own writes pause it.
	maxSharedBytesPerSecond = 256 << 20
	// maxSharedScrubBytesPerSecond replaces it for ClassScrub, because several hosts on one disk verify their copies at once.
	maxSharedScrubBytesPerSecond = maxSharedBytesPerSecond / 4
)

// diskBaselines bounds the time of a write without a queue by a latency plus a time for each byte.
// A tolerance in proportion to the write would compound, because a delayed flush makes the next one larger.
type diskBaselines struct{ latency, perMebibyte recentMinimum }

func (b *diskBaselines) observe(now time.Time, byteCount int, duration time.Duration) Signal {
	mebibytes := float64(max(byteCount, 1)) / (1 << 20)
	latency := b.latency.observe(now, duration, diskWindow)
	transferTime := time.Duration(mebibytes * float64(b.perMebibyte.observe(now, time.Duration(float64(duration)/mebibytes), diskWindow)))
	if duration <= latency+transferTime+targetDelay {
		return Signal{StartedAt: now.Add(-duration)}
	}
	return Signal{StartedAt: now.Add(-duration), QueueDelay: duration - max(latency, transferTime)}
}

// pieceMeter finds the size of an operation that takes pieceTime longer than the shortest one.
type pieceMeter struct {
	shortest    time.Duration
	perMebibyte recentMinimum
	pieceBytes  int
}

// observe converges from either side, because the time for each byte includes the latency of the operation.
func (m *pieceMeter) observe(now time.Time, byteCount int, duration time.Duration) {
	if duration = max(duration, 1); m.shortest == 0 || duration < m.shortest {
		m.shortest = duration
	}
	perMebibyte := m.perMebibyte.observe(now, duration<<20/time.Duration(max(byteCount, 1)), maxStarvation)
	m.pieceBytes = int((m.shortest + pieceTime) << 20 / max(perMebibyte, 1))
}

// selectPiece leaves no short remainder.
func (m *pieceMeter) selectPiece(maxBytes int) int {
	if pieceBytes := max(m.pieceBytes, minPieceBytes); maxBytes >= pieceBytes+pieceBytes/2 {
		return pieceBytes
	}
	return maxBytes
}

// diskMeters holds what a host has measured of its disk. The lock of Limiters.Disk guards it.
type diskMeters struct {
	flushes, writes         diskBaselines
	readPieces, writePieces pieceMeter
}

// ObserveFlush reports a flush of byteCount that writes waited for.
func (l Limiters) ObserveFlush(byteCount int, duration time.Duration) {
	l.Disk.update(func(now time.Time) {
		l.Disk.scheduler.ObserveCommit(now, l.meters.flushes.observe(now, byteCount, duration))
		l.Disk.scheduler.Charge(now, byteCount)
	})
}

// DiskThrottle schedules the reads or the writes of one caller, and implements wal.Throttle. While the
// disk has commits, a host's throttles run one short operation at a time, so a flush waits behind at most that.
type DiskThrottle struct {
	// WaitTime, if set, adds up the waits for grants.
	WaitTime *time.Duration

	limiters Limiters
	ctx      context.Context //nolint:containedctx // The methods implement wal.Throttle.
	class    Class
	pieces   *pieceMeter
	// previousDelay is that of the last write. One slow write alone is jitter, unless it is a stall.
	previousDelay time.Duration
}

// NewReadThrottle returns a throttle that stops waiting when ctx ends.
func (l Limiters) NewReadThrottle(ctx context.Context, class Class) *DiskThrottle {
	return &DiskThrottle{limiters: l, ctx: ctx, class: class, pieces: &l.meters.readPieces}
}

// NewWriteThrottle is NewReadThrottle for writes.
func (l Limiters) NewWriteThrottle(ctx context.Context, class Class) *DiskThrottle {
	return &DiskThrottle{limiters: l, ctx: ctx, class: class, pieces: &l.meters.writePieces}
}

// AcquireBytes blocks until the next operation may start, and returns its size, at most maxBytes.
func (t *DiskThrottle) AcquireBytes(maxBytes int) int {
	disk, startedAt := t.limiters.Disk, time.Now()
	request := &Request{Class: t.class, ByteCount: maxBytes}
	disk.update(func(now time.Time) {
		if request.IsExclusive = disk.scheduler.IsContended(now); request.IsExclusive {
			request.ByteCount = t.pieces.selectPiece(maxBytes)
		}
	})
	err := disk.await(t.ctx, request)
	if t.WaitTime != nil {
		*t.WaitTime += time.Since(startedAt)
	}
	if err != nil {
		return maxBytes
	}
	return request.ByteCount
}

// ObserveOperation must follow each AcquireBytes. The durations of a standby's writes are the only
// sign of commits on the same disk that are not its own cluster's.
func (t *DiskThrottle) ObserveOperation(byteCount int, duration time.Duration) {
	disk, meters := t.limiters.Disk, t.limiters.meters
	disk.update(func(now time.Time) {
		t.pieces.observe(now, byteCount, duration)
		disk.scheduler.FinishOperation(now, t.class, byteCount)
		if t.class != ClassStandby || t.pieces != &meters.writePieces {
			return
		}
		signal := meters.writes.observe(now, byteCount, duration)
		delay := signal.QueueDelay
		if delay < minStall {
			signal.QueueDelay = min(delay, t.previousDelay)
		}
		t.previousDelay = delay
		disk.scheduler.ObserveLowerClass(now, signal)
	})
}

// StoreThrottle is a wal.Throttle for writes with the priority of commits. They never wait, but leave less
// to the lower classes, and let a flush pass between two pieces.
type StoreThrottle struct {
	Limiters Limiters
	// MinPieceBytes lets a writer that has fallen behind use larger pieces.
	MinPieceBytes int
}

// AcquireBytes returns the size of the next write.
func (t StoreThrottle) AcquireBytes(maxBytes int) (byteCount int) {
	t.Limiters.Disk.update(func(now time.Time) {
		byteCount = max(t.Limiters.meters.writePieces.selectPiece(maxBytes), min(maxBytes, t.MinPieceBytes))
		t.Limiters.Disk.scheduler.Charge(now, byteCount)
	})
	return byteCount
}

// ObserveOperation reports a finished write.
func (t StoreThrottle) ObserveOperation(byteCount int, duration time.Duration) {
	t.Limiters.Disk.update(func(now time.Time) { t.Limiters.meters.writePieces.observe(now, byteCount, duration) })
}

// GetRestAfter returns the pause after a step that held the whole disk for duration, as freeing
// blocks does. No delay sample shows whose flushes that held up, so such work takes a fixed share
// of the time: a tenth beside commits, and otherwise a quarter.
func GetRestAfter(duration time.Duration, isContended bool) time.Duration {
	if isContended {
		duration *= 3
	}
	return min(3*duration, maxStarvation/2)
}
