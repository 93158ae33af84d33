package postgres

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pglogrepl"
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
func (c configuration) findTarget() configurationEntry {
	for _, name := range targetNames {
		if entry := c.find(name); entry.value != "" {
			return entry
		}
	}
	return configurationEntry{}
}

// hasRecoveryTarget reports whether the server in directory certainly has a target. Unless it
// is a standby, it then fails by itself if the WAL ends before that target.
func hasRecoveryTarget(directory string) bool {
	settings, err := readServerConfiguration(directory)
	target := settings.findTarget()
	if target.name == "" || target.path == "" {
		return target.name != ""
	}
	// The server ignores a target that was written after its start.
	started, startErr := os.Stat(filepath.Join(directory, optionsName))
	written, writeErr := os.Stat(target.path)
	return errors.Join(err, startErr, writeErr) == nil && !written.ModTime().After(started.ModTime())
}

// checkInheritedTarget refuses a recovery whose target came with the backup. PostgreSQL leaves the settings
// of a recovery in place, and would end that of every later backup at its first commit.
// It checks only until the server has renamed backup_label, which follows the first call of restore_command.
func checkInheritedTarget(ctx context.Context, directory string, openArchive func() (*archive, error)) error {
	label, err := os.ReadFile(filepath.Join(directory, labelPath))
	match := labelTimelinePattern.FindSubmatch(label)
	if match == nil {
		return ignoreNotExist(err)
	}
	timeline, _ := strconv.ParseUint(string(match[1]), 10, 32) // The server has validated it.
	settings, _ := readServerConfiguration(directory)          // What cannot be read here is outside the backup.
	entries := []configurationEntry{settings.findTarget()}
	if entry := settings.find(targetTimelineName); entry.value != "latest" && !IsStandby(directory) {
		entries = append(entries, entry)
	}
	for _, entry := range entries {
		if entry.path == "" {
			continue
		}
		isInherited, isKnown, err := settings.isInherited(ctx, directory, entry, Timeline(timeline), label, openArchive)
		if err == nil && !isInherited {
			err = settings.checkTargetFollowsBackup(ctx, directory, entry, isKnown, openArchive)
		}
		if err != nil {
			return err
		} else if isInherited {
			return misconfigurationError{fmt.Errorf("%s = '%s' in %s is left from before this backup, and would end the recovery without the later commits; "+
				"remove that line, or use `epochlog postgres restore`; if it is intended, pass it on the server's command line", entry.name, entry.value, entry.path)}
		}
	}
	return nil
}

// checkTargetFollowsBackup refuses a time or an LSN before the backup's checkpoint, at which PostgreSQL would
// stop at its first chance. That covers an inherited one of which neither the files nor the log tell.
// isNew is true if they show that it is not inherited.
func (c configuration) checkTargetFollowsBackup(ctx context.Context, directory string, entry configurationEntry, isNew bool, openArchive func() (*archive, error)) error {
	start, err := readRecoveryStart(directory)
	if start == nil {
		return err
	}
	var isEarlier bool
	switch entry.name {
	case "recovery_target_lsn":
		lsn, err := pglogrepl.ParseLSN(entry.value)
		isEarlier = err == nil && lsn <= start.LSN
	case targetTimeName:
		earliest, latest, err := c.parseTime(entry.value, "timezone")
		if err != nil || start.mayFollow(earliest) && !earliest.Equal(latest) && !latest.Before(start.checkpointTime) {
			return misconfigurationError{fmt.Errorf("cannot tell whether %s = '%s' in %s is after this backup; write it as in '2027-01-08 09:30:00+01'", entry.name, entry.value, entry.path)}
		}
		if isEarlier = !isNew && latest.Before(start.checkpointTime); !isEarlier && start.mayFollow(latest) {
			a, err := openArchive()
			if err != nil {
				return err
			}
			committedBy, err := a.findLastCommitTime(ctx, start)
			if err != nil {
				return err
			}
			isEarlier = earliest.Before(committedBy)
		}
	}
	if isEarlier {
		return misconfigurationError{fmt.Errorf("%s = '%s' in %s is before this backup, and would end the recovery without the later commits; "+
			"remove that line if it is left from before this backup, or else use an older backup", entry.name, entry.value, entry.path)}
	}
	return nil
}

// parseTime is parseTargetTime in the zone of the parameter zoneName.
func (c configuration) parseTime(text, zoneName string) (earliest, latest time.Time, err error) {
	return parseTargetTime(text, loadZone(c.find(zoneName).value))
}

// isOlderThanBackup reports whether the file at path was last written before the backup with the given label began. tar keeps that time.
func (c configuration) isOlderThanBackup(directory, path string, label []byte) bool {
	start, _ := readRecoveryStart(directory) // The server has read it.
	info, err := os.Stat(path)
	if start == nil || err != nil {
		return false
	}
	startedAt := start.checkpointTime // That of a standby's backup may be much earlier than its label.
	if match := labelTimePattern.FindSubmatch(label); match != nil {
		if earliest, _, err := c.parseTime(string(match[1]), "log_timezone"); err == nil && earliest.After(startedAt) {
			startedAt = earliest
		}
	}
	return !info.ModTime().After(startedAt)
}

// isInherited judges an entry for a backup of timeline by the manifest, by the age of its file, or else by the
// log's state of the server and the history of that timeline. A recovery_target_timeline counts only if the log has a later one.
func (c configuration) isInherited(ctx context.Context, directory string, entry configurationEntry, timeline Timeline, label []byte, openArchive func() (*archive, error)) (isInherited, isKnown bool, _ error) {
	isInherited, isKnown = findInManifest(directory, entry)
	// Any other old file may have been prepared for recoveries, so the log's state has priority over its age.
	isOld := !isKnown && c.isOlderThanBackup(directory, entry.path, label)
	if isOld && (isSameFile(entry.path, filepath.Join(directory, configurationName)) || filepath.Base(entry.path) == autoConfigurationName) {
		isInherited, isKnown = true, true
	}
	if isKnown && (!isInherited || entry.name != targetTimelineName) {
		return isInherited, true, nil
	}
	a, err := openArchive()
	if err != nil || entry.name == targetTimelineName && a.last.Timeline <= timeline {
		return false, false, err
	}
	history, err := a.getHistoryFile(ctx, timeline)
	if err != nil && !errors.Is(err, ErrNotFound) {
		return false, false, err
	}
	if isInherited || c.wasUsedBefore(entry, history) {
		return true, true, nil
	}
	state, err := a.findSourceState(ctx, Position{Timeline: timeline, LSN: a.recoveryStart})
	isKnown = state.Host != "" && !state.IsUnverified
	return slices.Contains(state.Targets, entry.name+"="+entry.value) || isOld && !isKnown, isKnown, err
}

// findInManifest tells whether the backup had the entry's line. That is known if the
// directory has the backup's manifest, and the entry's file was at most appended to.
func findInManifest(directory string, entry configurationEntry) (isInherited, isKnown bool) {
	listed, err := readManifest(directory)
	content, readErr := os.ReadFile(entry.path)
	name, nameErr := filepath.Rel(resolvePath(directory), resolvePath(entry.path))
	file := listed.files[name]
	if errors.Join(err, readErr, nameErr) != nil || file.Checksum == "" || file.Size > int64(len(content)) || file.verifyContent(bytes.NewReader(content[:file.Size])) != nil {
		return false, false
	}
	return entry.offset < file.Size, true
}

// wasUsedBefore reports whether the history of a backup's timeline records a recovery with the entry's target.
// An old transaction ID needs no test, since PostgreSQL cannot stop at it and says so.
func (c configuration) wasUsedBefore(entry configurationEntry, history []byte) bool {
	switch entry.name {
	case "recovery_target":
		return bytes.Contains(history, []byte("\treached consistency"))
	case "recovery_target_name":
		return bytes.Contains(history, []byte("\tat restore point \""+entry.value+`"`))
	case targetTimelineName:
		return entry.value == "current"
	case targetTimeName:
		_, target, err := c.parseTime(entry.value, "timezone")
		return slices.ContainsFunc(stopTimePattern.FindAllSubmatch(history, -1), func(match [][]byte) bool {
			stop, stopErr := ParseTimestamp(string(match[1]), nil)
			return err == nil && stopErr == nil && !target.After(stop)
		})
	default:
		return false
	}
}

// resolvePath returns an absolute path, without symbolic links as far as it exists.
func resolvePath(path string) string {
	path, _ = filepath.Abs(path) // Without a working directory, the next use of the path fails.
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	} else if parent := filepath.Dir(path); parent != path {
		return filepath.Join(resolvePath(parent), filepath.Base(path))
	}
	return path
}

func ignoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
