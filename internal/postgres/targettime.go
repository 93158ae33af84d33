package postgres

import (
	"context"
	"encoding/binary"
	"errors"
	"strings"
	"time"
	"unicode"
)

const (
	// maxCommitSearchBytes bounds the search for the last commit before a checkpoint.
	maxCommitSearchBytes = 256 << 20
	// maxZoneOffset bounds the effect of an unknown last word: a zone, or PM in the server's zone.
	maxZoneOffset = 24 * time.Hour
)

// zoneHours holds the names of zones that PostgreSQL takes for abbreviations, and so without daylight saving time.
var zoneHours = map[string]int{"UTC": 0, "GMT": 0, "Z": 0, "WET": 0, "CET": 1, "MET": 1, "EET": 2, "EST": -5, "MST": -7, "HST": -10}

// parseTargetTime returns the range of times that a recovery_target_time can mean, for a server whose timezone is location
// or, if that is nil, unknown. The range is one time unless the zone is unknown.
func parseTargetTime(text string, location *time.Location) (earliest, latest time.Time, err error) {
	fields := strings.Fields(text)
	if count := len(fields); count > 1 && unicode.IsLetter(rune(fields[count-1][0])) {
		name := fields[count-1]
		fields = fields[:count-1]
		if _, err := ParseTimestamp(strings.Join(fields, " "), nil); err != nil { // Otherwise it has two zones.
			text, location = strings.Join(fields, " "), findZone(name)
		}
	}
	if len(fields) == 1 && !strings.Contains(text, ":") {
		text += " 00:00"
	}
	if exact, err := ParseTimestamp(text, location); err == nil {
		return exact, exact, nil
	}
	inUTC, err := ParseTimestamp(text, time.UTC)
	return inUTC.Add(-maxZoneOffset), inUTC.Add(maxZoneOffset), err
}

// findZone returns nil if it does not know what PostgreSQL takes name for.
func findZone(name string) *time.Location {
	if hours, isAbbreviation := zoneHours[strings.ToUpper(name)]; isAbbreviation {
		return time.FixedZone(name, hours*3600)
	}
	location, _ := time.LoadLocation(name)
	return location
}

// mayFollow reports whether a commit before the checkpoint can be later than target.
// A checkpoint reads the clock shortly before it chooses its redo LSN.
func (s *recoveryStart) mayFollow(target time.Time) bool {
	return target.Before(s.checkpointTime.Add(2 * time.Second))
}

// findLastCommitTime returns the time of the last transaction that was committed or prepared before start.
// If the log does not show that, it returns the end of the checkpoint's second.
func (a *archive) findLastCommitTime(ctx context.Context, start *recoveryStart) (latest time.Time, err error) {
	var format walFormat
	line, err := a.findHistory(ctx, min(start.Timeline, a.last.Timeline))
	if line != nil {
		format, err = a.readFormat(ctx, line, start.LSN)
	}
	// Each window includes the start of the next, where its last record may end.
	var wal []byte
	for to := start.LSN; line != nil && err == nil && latest.IsZero() && to > 0 && start.LSN-to < maxCommitSearchBytes; {
		from, overlap := max(a.getSegmentStart(to-1), (to-1)&^(maxComparedBytes-1)), wal[:min(len(wal), minPageBytes)]
		if wal, err = a.readWAL(ctx, line, from, to); err == nil {
			wal, to = append(wal, overlap...), from
			latest = format.findLatestCommit(from, wal)
		}
	}
	if latest.IsZero() && (err == nil || errors.Is(err, errReleasedWAL) || errors.Is(err, errMissingWAL)) {
		return start.checkpointTime.Add(time.Second), nil
	}
	return latest, err
}

// findLatestCommit returns the latest time at which a transaction in wal, which starts at begin, was committed or prepared.
func (f walFormat) findLatestCommit(begin LSN, wal []byte) (latest time.Time) {
	for record := range f.listRecords(begin, wal) {
		var timeIndex int
		switch record.recordType {
		case typeCommit, typeCommitWithInfo, typeCommitPrepared:
		case typePrepare:
			timeIndex = 16
		default:
			continue
		}
		if data := f.parseMainData(begin, wal, record); len(data) >= timeIndex+8 {
			if found := time.UnixMicro(int64(binary.NativeEndian.Uint64(data[timeIndex:])) + postgresEpochMicroseconds); found.After(latest) {
				latest = found
			}
		}
	}
	return latest
}
