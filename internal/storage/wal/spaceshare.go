package wal

import "github.com/epochlog/epochlog/internal/protocol/ids"

// marginDivisor sets the margin: the last part of the space for log, which the logs of a store share by their growth.
const marginDivisor = 8

// recentStepCount is for how many steps of Maintain, about a second, an append counts as recent.
const recentStepCount = 10

// recentAppends predicts what the logs of a store append while the space of a dropped hold returns.
type recentAppends struct{ recentBytes, totalBytes int64 }

// update takes Store.appendedBytes, once in each step of Maintain.
func (r *recentAppends) update(totalBytes int64) {
	r.recentBytes, r.totalBytes = r.recentBytes-r.recentBytes/recentStepCount+totalBytes-r.totalBytes, totalBytes
}

// spaceShare makes the log that fills a volume run out of space before the others do. A log is charged with what it
// has taken of the margin, or else with its holds, and has no free bytes once that charge equals the volume's.
// So one log takes at most half of what is left, and a log of constant size needs none, however large.
// The log's mutex guards it. See journal/disk-shares.md.
type spaceShare struct {
	// marginBytes is 0 for the only log of a store.
	marginBytes int64
	// baselineBytes is the size at which the log's growth enters the margin.
	baselineBytes int64
	// unchargedBytes is baselineBytes, or less if the log has holds.
	unchargedBytes int64
	heldBytes      int64
}

// getMarginBytes takes the volume's free bytes above the reserve, and the sizes of all its logs.
func getMarginBytes(freeBytes int64, sizes []ids.Position) int64 {
	if len(sizes) <= 1 {
		return 0
	}
	for _, size := range sizes {
		freeBytes += int64(size)
	}
	return max(0, freeBytes/marginDivisor)
}

// refresh charges a large hold with recentBytes beyond the margin, so that its space returns before a smaller hold reaches its limit.
func (s *spaceShare) refresh(sizeBytes, freeBytes, marginBytes, recentBytes int64) {
	bytesAboveMargin := max(0, freeBytes-marginBytes)
	if bytesAboveMargin > 0 || s.marginBytes == 0 {
		s.baselineBytes = sizeBytes + bytesAboveMargin
	} else {
		s.baselineBytes = min(s.baselineBytes, sizeBytes)
	}
	s.marginBytes = marginBytes
	s.unchargedBytes = min(s.baselineBytes, sizeBytes+bytesAboveMargin-min(s.heldBytes, marginBytes+recentBytes))
}

// limitFreeBytes returns the part of the volume's freeBytes that a log of sizeBytes may take.
func (s *spaceShare) limitFreeBytes(sizeBytes, freeBytes int64) int64 {
	if s.marginBytes == 0 || freeBytes <= 0 {
		return freeBytes
	}
	// Each byte in the margin lowers freeBytes and raises the charge.
	return min(freeBytes-min(freeBytes, s.marginBytes)/2, (freeBytes-(sizeBytes-s.unchargedBytes))/2)
}

// SetHeldBytes says how much of the log is kept outside its history windows. That counts against it when the volume fills.
func (l *Log) SetHeldBytes(heldBytes int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.space.share.heldBytes = heldBytes
}
