package admission

import (
	"math"
	"time"
)

const (
	// minFixedFlushTime is the shortest flush that counts as slow. toleratedLatency covers two shorter ones.
	minFixedFlushTime = toleratedLatency / 2
	// Durations and sizes within similarityFactor of each other count as equal.
	similarityFactor = 1.25
	// Two flushes whose sizes differ by minSizeRatio show whether bytes take more than maxTransferShare of the smaller one.
	minSizeRatio     = 2
	maxTransferShare = 0.125
	// maxSyncCount is the syncs of a flush that also stores the manifest or starts a segment.
	maxSyncCount = 3
	// syncCountTolerance is the relative error up to which one duration is a multiple of another.
	syncCountTolerance = 0.12
	// These are multiples of the duration of a series. It ends after maxUnexplainedAge of longer flushes
	// that may have waited for their bytes, and after maxDissimilarAge of any longer ones.
	maxUnexplainedAge = 4
	maxDissimilarAge  = 16
)

// flushSample bounds the bytes that a flush has waited for: at least writtenBytes, and at most overlappingBytes.
type flushSample struct {
	duration, journalWait          time.Duration
	writtenBytes, overlappingBytes int64
}

// flushSeries compares the latest flushes that took about the same time.
type flushSeries struct {
	duration, maxJournalWait time.Duration
	// smallest has the lowest overlappingBytes, and largest the highest writtenBytes.
	smallest, largest   flushSample
	maxOverlappingBytes int64
	// isFixed is true once size has made no difference.
	isFixed bool
	// longFlushes holds the durations of the last two flushes if they were longer without being larger, or else 0.
	longFlushes [2]time.Duration
	// similarAt is the end of the last flush of the series. explainedAt also covers longFlushes.
	similarAt, explainedAt time.Time
}

func isClearlyAbove[Number ~int64](value, reference Number) bool {
	return float64(value) > similarityFactor*float64(reference)
}

func (s *flushSeries) observe(now time.Time, sample flushSample) {
	s.longFlushes = [2]time.Duration{0, s.longFlushes[0]}
	switch {
	case sample.duration < minFixedFlushTime:
		*s = flushSeries{}
	case s.duration == 0, isClearlyAbove(s.duration, sample.duration) && !s.isFixed:
		s.restart(now, sample)
	case isClearlyAbove(s.duration, sample.duration): // The earlier flushes had more syncs.
		s.duration = sample.duration
		s.add(now, sample)
	case !isClearlyAbove(sample.duration, s.duration):
		s.add(now, sample)
	case s.isExplainedBySyncs(sample) && now.Sub(s.similarAt) <= maxDissimilarAge*s.duration:
		s.longFlushes[0], s.explainedAt = sample.duration, now
	case now.Sub(s.explainedAt) > maxUnexplainedAge*s.duration:
		s.restart(now, sample)
	}
}

// isIrregular reports whether sample follows slow flushes, and differs from them by other than a number of syncs.
func (s *flushSeries) isIrregular(sample flushSample) bool {
	if s.duration == 0 {
		return false
	}
	if sample.duration < minFixedFlushTime {
		return true
	}
	ratio := float64(max(s.duration, sample.duration)) / float64(min(s.duration, sample.duration))
	return ratio > similarityFactor && math.Abs(ratio/math.Round(ratio)-1) > syncCountTolerance
}

// isExplainedBySyncs is for a flush that is longer than those of the series.
func (s *flushSeries) isExplainedBySyncs(sample flushSample) bool {
	return !isClearlyAbove(sample.duration, maxSyncCount*s.duration) && !isClearlyAbove(sample.overlappingBytes, s.maxOverlappingBytes)
}

func (s *flushSeries) restart(now time.Time, first flushSample) {
	*s = flushSeries{duration: first.duration, smallest: first}
	s.add(now, first)
}

func (s *flushSeries) add(now time.Time, sample flushSample) {
	s.similarAt, s.explainedAt = now, now
	s.maxJournalWait, s.maxOverlappingBytes = max(s.maxJournalWait, sample.journalWait), max(s.maxOverlappingBytes, sample.overlappingBytes)
	if sample.overlappingBytes < s.smallest.overlappingBytes {
		s.smallest = sample
	}
	if sample.writtenBytes > s.largest.writtenBytes {
		s.largest = sample
	}
	if sizeRatio := float64(s.largest.writtenBytes) / float64(s.smallest.overlappingBytes); sizeRatio >= minSizeRatio {
		transferSeconds := (s.largest.duration - s.smallest.duration).Seconds() / (sizeRatio - 1)
		s.isFixed = s.isFixed || transferSeconds <= maxTransferShare*s.smallest.duration.Seconds()
	}
}
