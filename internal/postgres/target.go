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
)

const targetTimeName, targetTimelineName = "recovery_target_time", "recovery_target_timeline"

var (
	// targetNames are the parameters that end a recovery before the end of the WAL. PostgreSQL allows one at a time.
	targetNames = []string{"recovery_target", "recovery_target_lsn", "recovery_target_name", targetTimeName, "recovery_target_xid"}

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
		if isInherited, err := settings.isInherited(ctx, directory, entry, Timeline(timeline), openArchive); err != nil {
			return err
		} else if isInherited {
			return misconfigurationError{fmt.Errorf("%s = '%s' in %s is left from before this backup, and would end the recovery without the later commits; "+
				"remove that line, or use `epochlog postgres restore`; if it is intended, pass it on the server's command line", entry.name, entry.value, entry.path)}
		}
	}
	return nil
}

// isInherited judges an entry for a backup of timeline by the manifest, or else by the history of that timeline.
// A recovery_target_timeline counts only if the log has a later one.
func (c configuration) isInherited(ctx context.Context, directory string, entry configurationEntry, timeline Timeline, openArchive func() (*archive, error)) (bool, error) {
	isInherited, isKnown := findInManifest(directory, entry)
	if isKnown && (!isInherited || entry.name != targetTimelineName) || !isKnown && timeline == 1 {
		return isInherited, nil
	}
	a, err := openArchive()
	if err != nil || entry.name == targetTimelineName && a.last.Timeline <= timeline {
		return false, err
	}
	history, err := a.getHistoryFile(ctx, timeline)
	if err != nil && !errors.Is(err, ErrNotFound) {
		return false, err
	}
	return isInherited || c.wasUsedBefore(entry, history), nil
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
// An old LSN or transaction ID needs no test, since PostgreSQL cannot stop at it and says so.
func (c configuration) wasUsedBefore(entry configurationEntry, history []byte) bool {
	switch entry.name {
	case "recovery_target":
		return bytes.Contains(history, []byte("\treached consistency"))
	case "recovery_target_name":
		return bytes.Contains(history, []byte("\tat restore point \""+entry.value+`"`))
	case targetTimelineName:
		return entry.value == "current"
	case targetTimeName:
		location, _ := time.LoadLocation(c.find("timezone").value) // Without it, only a time with a zone is parsed.
		target, err := ParseTimestamp(entry.value, location)
		return slices.ContainsFunc(stopTimePattern.FindAllSubmatch(history, -1), func(match [][]byte) bool {
			stop, stopErr := ParseTimestamp(string(match[1]), nil)
			return err != nil || stopErr != nil || !target.After(stop)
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
