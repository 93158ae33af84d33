package restore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pglogrepl"

	"github.com/epochlog/epochlog/internal/postgres/basebackup"
	"github.com/epochlog/epochlog/internal/postgres/datadir"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

const targetTimeName, targetTimelineName = "recovery_target_time", "recovery_target_timeline"

var (
	// targetNames are the parameters that end a recovery before the end of the WAL. PostgreSQL allows one at a time.
	targetNames = []string{"recovery_target", "recovery_target_lsn", "recovery_target_name", targetTimeName, "recovery_target_xid"}

	labelTimePattern     = regexp.MustCompile(`(?m)^START TIME: (.*)$`)
	labelTimelinePattern = regexp.MustCompile(`(?m)^START TIMELINE: (\d+)$`)
	// stopTimePattern matches the remark that a recovery to a time leaves in a history file.
	stopTimePattern = regexp.MustCompile(`\t(?:before|after) (\d{4}-.*)`)
	// zonePattern matches the space before a numeric zone, or a name of UTC.
	zonePattern = regexp.MustCompile(`(?i) *(?:(UTC|GMT|Z)|([+-]\d\d(?::?\d\d)?))$`)
)

// misconfigurationError is a failure that no source of WAL can make up for, so even a standby must stop.
type misconfigurationError struct{ error }

func (e misconfigurationError) Unwrap() error { return e.error }

// ParseTimestamp reads a time as PostgreSQL prints it, or in RFC 3339. One without a zone is in location, unless that is nil.
func ParseTimestamp(text string, location *time.Location) (time.Time, error) {
	date, clock, _ := strings.Cut(strings.Replace(strings.TrimSpace(text), "T", " ", strings.Count(text[:min(len(text), 11)], "T")), " ")
	zoneLayouts := []string{""}
	if match := zonePattern.FindStringSubmatch(clock); match != nil {
		clock, zoneLayouts, location = strings.TrimSuffix(clock, match[0])+cmp.Or(match[2], "+00"), []string{"-07", "-07:00", "-0700"}, time.UTC
	}
	for _, clockLayout := range []string{"15:04:05", "15:04"} {
		for _, zoneLayout := range zoneLayouts {
			if parsed, err := time.ParseInLocation("2006-01-02 "+clockLayout+zoneLayout, date+" "+clock, cmp.Or(location, time.UTC)); err == nil && location != nil {
				return parsed, nil
			}
		}
	}
	return time.Time{}, fmt.Errorf("%.64q is not a time with a zone, such as '2027-01-08 09:30:00+01' or 2027-01-08T08:30:00Z", text)
}

// findTarget returns the assignment that gives the recovery a target, or the zero value.
func findTarget(c datadir.Configuration) datadir.ConfigurationEntry {
	for _, name := range targetNames {
		if entry := c.Find(name); entry.Value != "" {
			return entry
		}
	}
	return datadir.ConfigurationEntry{}
}

// hasRecoveryTarget reports whether the server in directory certainly has a target. Unless it
// is a standby, it then fails by itself if the WAL ends before that target.
func hasRecoveryTarget(directory string) bool {
	settings, err := datadir.ReadServerConfiguration(directory)
	target := findTarget(settings)
	if target.Name == "" || target.Path == "" {
		return target.Name != ""
	}
	// The server ignores a target that was written after its start.
	started, startErr := os.Stat(filepath.Join(directory, datadir.OptionsName))
	written, writeErr := os.Stat(target.Path)
	return errors.Join(err, startErr, writeErr) == nil && !written.ModTime().After(started.ModTime())
}

// checkInheritedTarget refuses a recovery whose target came with the backup. PostgreSQL leaves the settings
// of a recovery in place, and would end that of every later backup at its first commit.
// It checks only until the server has renamed backup_label, which follows the first call of restore_command.
func checkInheritedTarget(ctx context.Context, directory string, openArchive func() (*logview.View, error)) error {
	label, err := os.ReadFile(filepath.Join(directory, datadir.LabelPath))
	match := labelTimelinePattern.FindSubmatch(label)
	if match == nil {
		return datadir.IgnoreNotExist(err)
	}
	timeline, _ := strconv.ParseUint(string(match[1]), 10, 32) // The server has validated it.
	settings, _ := datadir.ReadServerConfiguration(directory)  // What cannot be read here is outside the backup.
	entries := []datadir.ConfigurationEntry{findTarget(settings)}
	if entry := settings.Find(targetTimelineName); entry.Value != "latest" && !datadir.IsStandby(directory) {
		entries = append(entries, entry)
	}
	for _, entry := range entries {
		if entry.Path == "" {
			continue
		}
		origin, err := findOrigin(ctx, settings, directory, entry, walformat.Timeline(timeline), label, openArchive)
		if err == nil && origin != originInherited {
			err = checkTargetFollowsBackup(ctx, settings, directory, entry, origin == originNew, openArchive)
		}
		const advice = "remove that line, or use `epochlog postgres restore`; if it is intended, pass it on the server's command line"
		switch line := fmt.Sprintf("%s = '%s' in %s", entry.Name, entry.Value, entry.Path); {
		case err != nil:
			return err
		case origin == originInherited:
			return misconfigurationError{fmt.Errorf("%s is left from before this backup, and would end the recovery without the later commits; %s", line, advice)}
		case origin == originUnknown:
			return misconfigurationError{fmt.Errorf("%s may be left from before this backup, since neither backup_manifest nor the log "+
				"has the targets with which the database ran; %s", line, advice)}
		}
	}
	return nil
}

// checkTargetFollowsBackup refuses a time or an LSN before the backup's checkpoint, at which PostgreSQL would
// stop at its first chance. isNew is true if the files or the log show that it is not inherited.
func checkTargetFollowsBackup(ctx context.Context, c datadir.Configuration, directory string, entry datadir.ConfigurationEntry, isNew bool, openArchive func() (*logview.View, error)) error {
	start, err := datadir.ReadRecoveryStart(directory)
	if start == nil {
		return err
	}
	var isEarlier bool
	switch entry.Name {
	case "recovery_target_lsn":
		lsn, err := pglogrepl.ParseLSN(entry.Value)
		isEarlier = err == nil && lsn <= start.LSN
	case targetTimeName:
		earliest, latest, err := parseTime(c, entry.Value, "timezone")
		if err != nil || mayFollow(start, earliest) && !earliest.Equal(latest) && !latest.Before(start.CheckpointTime) {
			return misconfigurationError{fmt.Errorf("cannot tell whether %s = '%s' in %s is after this backup; write it as in '2027-01-08 09:30:00+01'", entry.Name, entry.Value, entry.Path)}
		}
		if isEarlier = !isNew && latest.Before(start.CheckpointTime); !isEarlier && mayFollow(start, latest) {
			a, err := openArchive()
			if err != nil {
				return err
			}
			committedBy, err := findLastCommitTime(ctx, a, start)
			if err != nil {
				return err
			}
			isEarlier = earliest.Before(committedBy)
		}
	}
	if isEarlier {
		return misconfigurationError{fmt.Errorf("%s = '%s' in %s is before this backup, and would end the recovery without the later commits; "+
			"remove that line if it is left from before this backup, or else use an older backup", entry.Name, entry.Value, entry.Path)}
	}
	return nil
}

// parseTime is parseTargetTime in the zone of the parameter zoneName.
func parseTime(c datadir.Configuration, text, zoneName string) (earliest, latest time.Time, err error) {
	return parseTargetTime(text, loadZone(c.Find(zoneName).Value))
}

// isOlderThanBackup reports whether the file at path was last written before the backup with the given label began. tar keeps that time.
func isOlderThanBackup(c datadir.Configuration, directory, path string, label []byte) bool {
	start, _ := datadir.ReadRecoveryStart(directory) // The server has read it.
	info, err := os.Stat(path)
	if start == nil || err != nil {
		return false
	}
	startedAt := start.CheckpointTime // That of a standby's backup may be much earlier than its label.
	if match := labelTimePattern.FindSubmatch(label); match != nil {
		if earliest, _, err := parseTime(c, string(match[1]), "log_timezone"); err == nil && earliest.After(startedAt) {
			startedAt = earliest
		}
	}
	return !info.ModTime().After(startedAt)
}

// targetOrigin says whether a setting came with the backup.
type targetOrigin int

const (
	originUnknown targetOrigin = iota
	originInherited
	// originNew also stands for a setting that changes nothing.
	originNew
)

// findOrigin judges an entry for a backup of timeline by the manifest, by the age of its file, or else by the
// log's state of the server and the history of that timeline. A recovery_target_timeline counts only if the log has a later one.
func findOrigin(ctx context.Context, c datadir.Configuration, directory string, entry datadir.ConfigurationEntry,
	timeline walformat.Timeline, label []byte, openArchive func() (*logview.View, error),
) (targetOrigin, error) {
	isInherited, isKnown := findInManifest(directory, entry)
	if isKnown && !isInherited {
		return originNew, nil
	}
	// Any other old file may have been prepared for recoveries.
	isOwnFile := datadir.IsSameFile(entry.Path, filepath.Join(directory, datadir.ConfigurationName)) ||
		filepath.Base(entry.Path) == datadir.AutoConfigurationName
	isInherited = isInherited || isOwnFile && isOlderThanBackup(c, directory, entry.Path, label)
	if isInherited && entry.Name != targetTimelineName {
		return originInherited, nil
	}
	a, err := openArchive()
	if err != nil || entry.Name == targetTimelineName && a.Last.Timeline <= timeline {
		return originNew, err
	}
	history, err := a.GetHistoryFile(ctx, timeline)
	if err != nil && !errors.Is(err, logview.ErrNotFound) {
		return originUnknown, err
	}
	state, err := a.FindSourceState(ctx, walformat.Position{Timeline: timeline, LSN: a.RecoveryStart})
	switch {
	case isInherited || wasUsedBefore(c, entry, history) || slices.Contains(state.Targets, entry.Name+"="+entry.Value):
		return originInherited, nil
	case state.StartedAt == "" || state.IsUnverified: // A check reads StartedAt and Targets together.
		return originUnknown, err
	}
	return originNew, nil
}

// findInManifest tells whether the backup had the entry's line. That is known if the
// directory has the backup's manifest, and the entry's file was at most appended to.
func findInManifest(directory string, entry datadir.ConfigurationEntry) (isInherited, isKnown bool) {
	listed, err := basebackup.ReadManifest(directory)
	content, readErr := os.ReadFile(entry.Path)
	name, nameErr := filepath.Rel(datadir.ResolvePath(directory), datadir.ResolvePath(entry.Path))
	file := listed.Files[name]
	if errors.Join(err, readErr, nameErr) != nil || file.Checksum == "" || file.Size > int64(len(content)) || file.VerifyContent(bytes.NewReader(content[:file.Size])) != nil {
		return false, false
	}
	return entry.Offset < file.Size, true
}

// wasUsedBefore reports whether the history of a backup's timeline records a recovery with the entry's target.
// An old transaction ID needs no test, since PostgreSQL cannot stop at it and says so.
func wasUsedBefore(c datadir.Configuration, entry datadir.ConfigurationEntry, history []byte) bool {
	switch entry.Name {
	case "recovery_target":
		return bytes.Contains(history, []byte("\treached consistency"))
	case "recovery_target_name":
		return bytes.Contains(history, []byte("\tat restore point \""+entry.Value+`"`))
	case targetTimelineName:
		return entry.Value == "current"
	case targetTimeName:
		_, target, err := parseTime(c, entry.Value, "timezone")
		return slices.ContainsFunc(stopTimePattern.FindAllSubmatch(history, -1), func(match [][]byte) bool {
			stop, stopErr := ParseTimestamp(string(match[1]), nil)
			return err == nil && stopErr == nil && !target.After(stop)
		})
	default:
		return false
	}
}
