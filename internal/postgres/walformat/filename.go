package walformat

import (
	"fmt"
	"regexp"
	"strconv"
)

var fileNamePattern = regexp.MustCompile(`^([0-9A-F]{8})(?:\.history|([0-9A-F]{8})([0-9A-F]{8}))$`)

// FileName is the parsed name of a WAL segment or a timeline history file.
type FileName struct {
	Text      string
	Timeline  Timeline
	IsSegment bool
	// High is the upper 32 bits of a segment's LSN, and low its index below them.
	High, Low LSN
}

// ParseFileName parses the name of a segment or history file.
func ParseFileName(text string) (FileName, error) {
	match := fileNamePattern.FindStringSubmatch(text)
	if match == nil {
		return FileName{}, fmt.Errorf("%q is not the name of a WAL segment or a timeline history file", text)
	}
	parseField := func(index int) LSN {
		value, _ := strconv.ParseUint(match[index], 16, 32) // The pattern admits only valid numbers.
		return LSN(value)
	}
	return FileName{Text: text, Timeline: Timeline(parseField(1)), IsSegment: match[2] != "", High: parseField(2), Low: parseField(3)}, nil
}

// LocateSegment returns the position of the first byte of a segment file.
func (d Database) LocateSegment(name FileName) (Position, error) {
	if name.Low >= 1<<32/d.SegmentBytes {
		return Position{}, fmt.Errorf("%q is not the name of a segment of %d bytes", name.Text, d.SegmentBytes)
	}
	return Position{Timeline: name.Timeline, LSN: name.High<<32 + name.Low*d.SegmentBytes}, nil
}

// FormatSegmentName returns the name of the segment file that holds a position.
func (d Database) FormatSegmentName(start Position) string {
	return fmt.Sprintf("%08X%08X%08X", start.Timeline, uint64(start.LSN>>32), uint64(start.LSN%(1<<32)/d.SegmentBytes))
}

// SkipSegments returns the start of the segment that is count after start.
func (d Database) SkipSegments(start Position, count int) Position {
	return Position{Timeline: start.Timeline, LSN: start.LSN + LSN(count)*d.SegmentBytes}
}

// FormatHistoryName returns the name of the history file of a timeline.
func FormatHistoryName(timeline Timeline) string { return fmt.Sprintf("%08X.history", timeline) }
