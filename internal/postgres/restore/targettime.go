package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/epochlog/epochlog/internal/postgres/datadir"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

const (
	// maxZoneOffset bounds the effect of a zone that is unknown.
	maxZoneOffset = 24 * time.Hour
)

// zoneHours holds the names of zones that PostgreSQL takes for abbreviations, and so without daylight saving time.
// It omits those that stand for several offsets, such as CST, IST and PST.
var zoneHours = map[string]int{
	"UTC": 0, "GMT": 0, "Z": 0, "WET": 0, "WEST": 1, "BST": 1, "CET": 1, "CEST": 2, "MET": 1, "MEST": 2, "EET": 2, "EEST": 3,
	"EST": -5, "EDT": -4, "MST": -7, "MDT": -6, "PDT": -7, "AKST": -9, "AKDT": -8, "HST": -10,
	"SAST": 2, "MSK": 3, "HKT": 8, "AWST": 8, "JST": 9, "KST": 9, "AEST": 10, "AEDT": 11, "NZST": 12, "NZDT": 13,
}

var (
	// targetTimePattern matches a date, a clock time, AM or PM, a year that follows the clock time, and the zone.
	targetTimePattern = regexp.MustCompile(`(?i)^(.*?)[ T]+(\d\d?:[\d:.]+)(?: *([AP]M)\b)?( +\d{4}\b)? *(.*)$`)
	// shortOffsetPattern matches a numeric zone whose hours have one digit.
	shortOffsetPattern = regexp.MustCompile(`^([+-])(\d(:\d\d)?)$`)
	// trailingYearPattern matches a zone that precedes the year, as `date` prints it.
	trailingYearPattern = regexp.MustCompile(`^(\S+)( \d{4})$`)
	// posixZonePattern matches a zone such as UTC+3, whose offset counts westward.
	posixZonePattern = regexp.MustCompile(`(?i)^[A-Z]{3,}([+-])(\d\d?)(?::(\d\d))?$`)
)

// normalizeTargetTime converts the formats that do not depend on DateStyle to ISO, and returns any other text unchanged.
func normalizeTargetTime(text string) string {
	match := targetTimePattern.FindStringSubmatch(strings.Join(strings.Fields(strings.ReplaceAll(text, ",", " ")), " "))
	if match == nil {
		return text
	}
	year, zone := match[4], match[5]
	if reordered := trailingYearPattern.FindStringSubmatch(zone); reordered != nil && year == "" {
		zone, year = reordered[1], reordered[2]
	}
	for _, dateLayout := range []string{"2006-1-2", "2006/1/2", "2006.1.2", "20060102", "2 Jan 2006", "2 January 2006", "2-Jan-2006", "Jan 2 2006", "January 2 2006", "Mon Jan 2 2006", "Mon 2 Jan 2006"} {
		for _, clockLayout := range []string{"15:04:05", "15:04", "3:04:05PM", "3:04PM"} {
			if parsed, err := time.Parse(dateLayout+" "+clockLayout, match[1]+year+" "+match[2]+strings.ToUpper(match[3])); err == nil {
				return strings.TrimSpace(parsed.Format("2006-01-02 15:04:05.999999 ") + shortOffsetPattern.ReplaceAllString(zone, "${1}0$2"))
			}
		}
	}
	return text
}

// parseTargetTime returns the range of times that a recovery_target_time can mean, for a server whose timezone is location
// or, if that is nil, unknown. The range is one time unless the zone is unknown.
func parseTargetTime(text string, location *time.Location) (earliest, latest time.Time, err error) {
	text = normalizeTargetTime(text)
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

// ParseTargetFlag reads the value of --target-time, which must denote exactly one time.
// local resolves an abbreviation that stands for several offsets, if it uses that at the time.
func ParseTargetFlag(text string, local *time.Location) (time.Time, error) {
	normalized := normalizeTargetTime(text)
	parsed, formatErr := ParseTimestamp(normalized, nil)
	index := strings.LastIndexByte(normalized, ' ')
	if formatErr == nil {
		return parsed, nil
	} else if _, formatErr = ParseTimestamp(text, nil); index < 0 {
		return time.Time{}, formatErr
	}
	clock, name := normalized[:index], normalized[index+1:]
	wallTime, err := time.Parse("2006-01-02 15:04:05", clock)
	if err != nil {
		return time.Time{}, formatErr
	} else if posixZonePattern.MatchString(name) {
		return time.Time{}, fmt.Errorf("PostgreSQL counts the offset of %.32q westward, and most others eastward; write only the offset, such as +01", name)
	}
	zone := findZone(name)
	var matches []time.Time
	for _, distance := range []time.Duration{-maxZoneOffset, maxZoneOffset} { // Each gives one side of a change of the offset.
		abbreviation, offset := wallTime.Add(distance).In(cmp.Or(zone, local)).Zone()
		candidate := wallTime.Add(-time.Duration(offset) * time.Second)
		_, actualOffset := candidate.In(cmp.Or(zone, local)).Zone()
		if actualOffset == offset && (zone != nil || strings.EqualFold(abbreviation, name)) && !slices.Contains(matches, candidate) {
			matches = append(matches, candidate)
		}
	}
	if len(matches) != 1 {
		return time.Time{}, fmt.Errorf("%.32q has no unique offset at %s; write the offset instead, such as +01", name, clock)
	}
	return matches[0], nil
}

// findZone returns nil if it does not know what PostgreSQL takes name for.
func findZone(name string) *time.Location {
	if hours, isAbbreviation := zoneHours[strings.ToUpper(name)]; isAbbreviation {
		return time.FixedZone(name, hours*3600)
	}
	return loadZone(name)
}

// loadZone is findZone for the parameter timezone, which takes no abbreviation.
func loadZone(name string) *time.Location {
	location, err := time.LoadLocation(name)
	if match := posixZonePattern.FindStringSubmatch(name); err != nil && match != nil {
		westwardSeconds := walformat.ParseInteger(match[1]+match[2])*3600 + walformat.ParseInteger(match[1]+match[3])*60
		return time.FixedZone(name, -int(westwardSeconds))
	}
	return location
}

// mayFollow reports whether a commit before the checkpoint can be later than target.
// A checkpoint reads the clock shortly before it chooses its redo LSN.
func mayFollow(s *datadir.RecoveryStart, target time.Time) bool {
	return target.Before(s.CheckpointTime.Add(2 * time.Second))
}

// findLastCommitTime returns the time of the last transaction that was committed or prepared before start.
// If the log does not show that, it returns the end of the checkpoint's second.
func findLastCommitTime(ctx context.Context, a *logview.View, start *datadir.RecoveryStart) (latest time.Time, err error) {
	var format walformat.Format
	line, err := a.FindHistory(ctx, min(start.Timeline, a.Last.Timeline))
	if line != nil {
		format, err = a.ReadFormat(ctx, line, start.LSN)
	}
	if line != nil && err == nil {
		latest, err = a.FindTimeBefore(ctx, line, start.LSN, format.FindLatestCommit)
	}
	if latest.IsZero() && (err == nil || errors.Is(err, logview.ErrReleasedWAL) || errors.Is(err, logview.ErrMissingWAL)) {
		return start.CheckpointTime.Add(time.Second), nil
	}
	return latest, err
}
