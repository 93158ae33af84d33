package admission

import "time"

const (
	// Journal requests that end within maxCompletionGap of each other were one write.
	maxCompletionGap = 10 * time.Millisecond
	// A disk with two irregular flushes within irregularDuration has no fixed flush time for that long. Two of its flushes
	// may be equal by chance, behind bytes that are not counted: reads, and the zeros of a growing journal.
	irregularDuration = 30 * time.Second
)

// WriteKind says how FlushMeter counts a write.
type WriteKind uint8

const (
	// WriteInBackground is not measured, and delays only the flushes that start after it.
	WriteInBackground WriteKind = iota
	// WriteToSegments is a flush that a commit waits for.
	WriteToSegments
	// WriteToJournal waits for the journal's current write, and is then joined with the other logs' requests.
	WriteToJournal
)

// FlushMeter tells a disk whose flushes are slow at any size from one that has a queue of bytes. One log cannot, since
// the bytes of the others delay it whatever its Window. So the logs of a host share one. Its zero value is ready for use.
type FlushMeter struct {
	// pendingBytes is the size of all writes in progress. flushBytes is a total, without those in the background.
	pendingBytes, flushBytes int64
	// The journal's last write had journalBytes and ended at journalEndedAt, and the one before it at previousEndedAt.
	journalBytes                    int64
	journalEndedAt, previousEndedAt time.Time
	// longerSeries gets the flushes that are too long for series, and replaces it if their size makes no difference either.
	series, longerSeries flushSeries
	// irregularAt is the end of the last irregular flush.
	irregularAt, distrustedUntil time.Time
}

// WriteTicket describes a write in progress. The zero value stands for none.
type WriteTicket struct {
	kind      WriteKind
	startedAt time.Time
	// pendingBytes and flushBytes are those of the FlushMeter, including byteCount.
	byteCount, pendingBytes, flushBytes int64
}

// StartWrite counts a write of byteCount. Its ticket must be passed to FinishWrite.
func (m *FlushMeter) StartWrite(now time.Time, kind WriteKind, byteCount int64) WriteTicket {
	m.pendingBytes += byteCount
	if kind != WriteInBackground {
		m.flushBytes += byteCount
	}
	return WriteTicket{kind: kind, startedAt: now, byteCount: byteCount, pendingBytes: m.pendingBytes, flushBytes: m.flushBytes}
}

// FinishWrite measures a write that has ended. It has taken along lateBytes, which arrived after StartWrite.
func (m *FlushMeter) FinishWrite(now time.Time, write WriteTicket, lateBytes int64) {
	m.pendingBytes -= write.byteCount
	if write.kind == WriteInBackground {
		return
	}
	m.flushBytes += lateBytes
	sample := flushSample{
		duration:     now.Sub(write.startedAt),
		writtenBytes: write.byteCount + lateBytes, overlappingBytes: write.pendingBytes + m.flushBytes - write.flushBytes,
	}
	if write.kind == WriteToJournal {
		if now.Sub(m.journalEndedAt) > maxCompletionGap {
			m.journalBytes, m.previousEndedAt = 0, m.journalEndedAt
		}
		m.journalBytes, m.journalEndedAt = m.journalBytes+write.byteCount, now
		sample.writtenBytes, sample.journalWait = m.journalBytes, max(0, m.previousEndedAt.Sub(write.startedAt))
		sample.duration -= sample.journalWait
	}
	if write.byteCount > 0 {
		m.observe(now, sample)
	}
}

func (m *FlushMeter) observe(now time.Time, sample flushSample) {
	if m.series.isIrregular(sample) {
		if !m.irregularAt.IsZero() && now.Sub(m.irregularAt) < irregularDuration {
			m.distrustedUntil = now.Add(irregularDuration)
		}
		m.irregularAt = now
	}
	m.series.observe(now, sample)
	if m.series.duration == 0 || !isClearlyAbove(sample.duration, m.series.duration) {
		return
	}
	if now.Sub(m.longerSeries.similarAt) > maxUnexplainedAge*m.longerSeries.duration {
		m.longerSeries = flushSeries{}
	}
	if m.longerSeries.observe(now, sample); m.longerSeries.isFixed {
		m.series, m.longerSeries = m.longerSeries, flushSeries{}
	}
}

// GetFixedFlushTime returns how long a log waits for a flush if that is slow and a smaller one is no faster, or else 0.
func (m *FlushMeter) GetFixedFlushTime() time.Duration {
	s := &m.series
	if !s.isFixed || s.explainedAt.Before(m.distrustedUntil) {
		return 0
	}
	return max(s.duration, s.longFlushes[0], s.longFlushes[1]) + min(s.maxJournalWait, s.duration)
}
