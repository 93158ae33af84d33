package admin

import "github.com/epochlog/epochlog/internal/units"

// isAtMaxBytes reports whether nothing but max_bytes keeps the primary from accepting appends.
func (s *Status) isAtMaxBytes() bool { return s.primary != nil && s.primary.Primary.IsAtMaxBytes }

// IsOverloaded reports whether the log's writers keep offering more than it can save.
func (s *Status) IsOverloaded() bool { return s.primary != nil && s.primary.Primary.IsOverloaded }

func (l *findingList) diagnoseWriteRate(status *Status) {
	if status.IsOverloaded() {
		l.add(SeverityWarning, "overloaded", "",
			"the log is overloaded: its writers offer more than the %s that it saves, so the heaviest are delayed or refused; "+
				"slow them, or move logs off its nodes", FormatRate(status.primary.Primary.WriteBytesPerSecond))
	}
	if status.primary != nil && status.primary.Primary.IsAtMaxWriteRate {
		l.add(SeverityWarning, "max_write_rate", "epochlog policy set max_write_rate SIZE",
			"appends are delayed or refused, because the writers exceed the log's max_write_rate of %s; slow them, or raise the limit",
			units.FormatBytes(status.Configuration.Policy.MaxWriteRate)+"/s")
	}
}
