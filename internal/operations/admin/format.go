package admin

import (
	"fmt"
	"strings"

	"github.com/epochlog/epochlog/internal/units"
)

// FormatSeconds formats a duration for display with two significant units.
func FormatSeconds(seconds float64) string {
	const minute, hour, day = 60, 60 * 60, 24 * 60 * 60
	whole := int64(min(seconds, 1e12))
	switch {
	case seconds < 1:
		return fmt.Sprintf("%dms", int64(seconds*1000))
	case seconds < 10:
		return fmt.Sprintf("%.1fs", seconds)
	case whole < minute:
		return fmt.Sprintf("%ds", whole)
	case whole < hour:
		return fmt.Sprintf("%dm%02ds", whole/minute, whole%minute)
	case whole < day:
		return fmt.Sprintf("%dh%02dm", whole/hour, whole%hour/minute)
	case whole < 100*day:
		return fmt.Sprintf("%dd%02dh", whole/day, whole%day/hour)
	default:
		return fmt.Sprintf("%dd", whole/day)
	}
}

// FormatRate formats a rate in bytes a second for display.
func FormatRate(bytesPerSecond int64) string { return units.FormatBytes(bytesPerSecond) + "/s" }

// formatNames joins names for a message, and abbreviates a long list.
func formatNames(names []string) string {
	const maxNameCount = 8
	switch {
	case len(names) == 0:
		return "none"
	case len(names) > maxNameCount:
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxNameCount], ", "), len(names)-maxNameCount)
	default:
		return strings.Join(names, ", ")
	}
}
