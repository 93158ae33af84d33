package sim

import (
	"time"
	"unsafe"
)

// monotonicOrigin is startTime with a monotonic reading, which only time.Now can supply.
var monotonicOrigin = func() time.Time {
	now := time.Now()
	return now.Add(startTime.Sub(now))
}()

// timeLayout is the layout of time.Time, whose API cannot move one reading without the other.
type timeLayout struct {
	_         uint64
	monotonic int64
	_         *time.Location
}

// makeTime returns startTime plus elapsed, with a wall clock that is off by a further wallStep.
func makeTime(elapsed, wallStep time.Duration) time.Time {
	unstepped, stepped := monotonicOrigin.Add(elapsed), monotonicOrigin.Add(elapsed+wallStep)
	(*timeLayout)(unsafe.Pointer(&stepped)).monotonic = (*timeLayout)(unsafe.Pointer(&unstepped)).monotonic
	return stepped
}

// stepClock sets a node's wall clock, as an operator or NTP would.
func (s *logSimulation) stepClock() {
	if n := s.getNode(s.drawNode()); n != nil {
		n.wallStep += drawElement(s.random, -time.Hour, -3*time.Second, 3*time.Second, time.Hour, 400*24*time.Hour)
		s.trace(n.host, "wall clock is off by %v", n.wallStep)
		s.count("clock was stepped")
	}
}
