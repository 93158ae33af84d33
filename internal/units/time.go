package units

import (
	"fmt"
	"time"
)

// ParseTime reads an RFC 3339 time, or a duration that counts back from now. A time
// without a zone is refused, since the reader's and the writer's may differ.
func ParseTime(text string, now time.Time) (time.Time, error) {
	if parsed, err := time.Parse(time.RFC3339Nano, text); err == nil && parsed.Year() >= 1970 {
		return parsed, nil
	}
	if age, err := ParseDuration(AbbreviateDuration(text)); err == nil && age >= 0 && HasUnit(text) {
		return now.Add(-age), nil
	}
	return time.Time{}, fmt.Errorf("%.64q is neither an RFC 3339 time from 1970 on (2027-01-08T09:30:00Z) nor an age (90m)", text)
}
