package wal

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"sort"
	"strconv"
	"strings"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

const (
	// SegmentFormatVersion covers the name, the layout and the index of a segment.
	SegmentFormatVersion = 1
	segmentSuffix        = ".v1.log"
	sparePrefix          = "spare-"
)

// segment is all that is kept in memory about a segment, and all of it is in
// the file name. A segment ends where the next one starts.
type segment struct {
	start ids.Point
	// previousPosition is the start of the preceding segment, or that of this
	// one if there was none. It reveals a missing file.
	previousPosition ids.Position
	// previousUnixNano is the latest batch time in the preceding segment.
	previousUnixNano int64
}

func (s segment) formatName() string {
	return fmt.Sprintf("%016x-%016x-%016x-%016x%s",
		s.start.Position, s.start.Offset, s.previousPosition, uint64(s.previousUnixNano), segmentSuffix)
}

func parseSegmentName(name string) (parsed segment, ok bool) {
	const fieldWidth = 16
	var fields [4]uint64
	rest, ok := strings.CutSuffix(name, segmentSuffix)
	if !ok || len(rest) != len(fields)*(fieldWidth+1)-1 || rest != strings.ToLower(rest) {
		return segment{}, false
	}
	for index := range fields {
		var field string
		var err error
		field, rest, _ = strings.Cut(rest, "-")
		if fields[index], err = strconv.ParseUint(field, 16, 64); err != nil || len(field) != fieldWidth {
			return segment{}, false
		}
	}
	return segment{
		start:            ids.Point{Position: ids.Position(fields[0]), Offset: ids.Offset(fields[1])},
		previousPosition: ids.Position(fields[2]),
		previousUnixNano: int64(fields[3]),
	}, true
}

// getFileOffset returns the offset in the segment's file of a log position.
func (s segment) getFileOffset(position ids.Position) int64 {
	return int64(position - s.start.Position)
}

func (l *Log) getPath(s segment) string { return filepath.Join(l.directory, s.formatName()) }

// listFiles returns the segments in a directory in order, and the numbers of
// its spare files.
func listFiles(fileSystem vfs.FS, directory string) (segments []segment, spareNumbers []int, err error) {
	names, err := fileSystem.List(directory)
	if err != nil {
		return nil, nil, err
	}
	for _, name := range names {
		parsed, isSegment := parseSegmentName(name)
		digits, isSpare := strings.CutPrefix(name, sparePrefix)
		switch {
		case isSegment && len(segments) > 0 && segments[len(segments)-1].start.Position == parsed.start.Position:
			return nil, nil, fmt.Errorf("two files in %s start at position %d", directory, parsed.start.Position)
		case isSegment:
			segments = append(segments, parsed)
		case strings.HasSuffix(name, ".log"):
			return nil, nil, fmt.Errorf("%s is not named as a segment of format version %d",
				filepath.Join(directory, name), SegmentFormatVersion)
		case isSpare:
			if number, err := strconv.Atoi(digits); err == nil {
				spareNumbers = append(spareNumbers, number)
			}
		}
	}
	return segments, spareNumbers, nil
}

// countSegmentsBefore returns the number of segments that start before position.
func countSegmentsBefore(segments []segment, position ids.Position) int {
	count, _ := slices.BinarySearchFunc(segments, position, func(s segment, position ids.Position) int {
		return cmp.Compare(s.start.Position, position)
	})
	return count
}

// findSegmentByOffset returns the index of the last segment whose first offset
// is at most offset, or -1.
func findSegmentByOffset(segments []segment, offset ids.Offset) int {
	return sort.Search(len(segments), func(index int) bool { return segments[index].start.Offset > offset }) - 1
}

// insertSegment returns a copy of segments that includes added.
func insertSegment(segments []segment, added segment) []segment {
	count := countSegmentsBefore(segments, added.start.Position)
	return slices.Concat(segments[:count], []segment{added}, segments[count:])
}

// extent is a segment together with its end.
type extent struct {
	segment
	end ids.Point
}

// findExtent returns the segment that holds the byte at position, which must
// not be before First.
func (s *snapshot) findExtent(position ids.Position) extent {
	return s.getExtent(countSegmentsBefore(s.segments, position+1) - 1)
}

func (s *snapshot) getExtent(index int) extent {
	if index == len(s.segments)-1 {
		return extent{s.segments[index], s.End}
	}
	return extent{s.segments[index], s.segments[index+1].start}
}
