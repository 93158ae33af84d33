package sim

import (
	"slices"
	"time"
)

const (
	// writeRateInterval is the period over which the primary measures its write rate.
	writeRateInterval = 500 * time.Millisecond
	// diskPressureLead is how long before a disk would fill that the primary may give log up.
	diskPressureLead = 2 * time.Second
)

// peakRateMeter bounds the write rate of every writeRateInterval so far.
type peakRateMeter struct {
	intervalIndex               time.Duration
	previousBytes, currentBytes int64
	bytesPerSecond              int64
}

func (m *peakRateMeter) addBytes(now time.Duration, byteCount int) {
	if index := now / writeRateInterval; index != m.intervalIndex {
		m.intervalIndex, m.previousBytes, m.currentBytes = index, m.currentBytes, 0
	}
	m.currentBytes += int64(byteCount)
	m.bytesPerSecond = max(m.bytesPerSecond, (m.previousBytes+m.currentBytes)*int64(time.Second/writeRateInterval))
}

// observeFreeSpace runs after each step. A node is short of space with less than twice the bytes at which a hold is dropped.
func (n *nodeShell) observeFreeSpace() {
	if s := n.sim; s.hasSmallDisk && !n.replica.wasShortOfSpace {
		minFreeBytes := s.getNewest().Policy.SegmentBytes + s.writeRate.bytesPerSecond*int64(diskPressureLead/time.Second)
		n.replica.wasShortOfSpace = n.log.GetFreeBytes() < 2*minFreeBytes
	}
}

func (s *logSimulation) wasAnyNodeShortOfSpace() bool {
	return slices.ContainsFunc(s.listHosts(kindNode), func(h *host) bool { return s.getReplica(h).wasShortOfSpace })
}
