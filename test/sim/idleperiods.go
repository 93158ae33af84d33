package sim

import "time"

// drawIdlePeriods gives most seeds pauses of the load, in which faults meet quiescent logs.
func (p *parameters) drawIdlePeriods(s randomStream) {
	if s.drawChance(0.6) {
		p.busyDuration = s.drawScale(100*time.Millisecond, 3*time.Second)
		p.idleDuration = s.drawScale(600*time.Millisecond, 8*time.Second)
	}
}

// isInIdlePeriod has another phase for each log, so that idle and busy ones share connections.
func (s *logSimulation) isInIdlePeriod() bool {
	if s.idleDuration == 0 || s.isHealed {
		return false
	}
	cycle := s.busyDuration + s.idleDuration
	return (s.now+time.Duration(s.id)%cycle)%cycle >= s.busyDuration
}
