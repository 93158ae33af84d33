package backup

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/jackc/pglogrepl"

	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

// MaxLabelBytes is well above the size of any backup_label.
const MaxLabelBytes = 16 << 10

// ErrInvalidLabel refuses a registration.
var ErrInvalidLabel = errors.New("not a backup_label that can be registered")

// Label is the file backup_label, which PostgreSQL gives every base backup.
type Label struct {
	Name          string
	Start         walformat.Position
	CheckpointLSN walformat.LSN
	// SystemID is not in the file. Without it, nothing tells two new databases apart, whose backups have equal LSNs.
	SystemID walformat.SystemID
}

// ParseLabel refuses the label of a standby, since no record of the WAL ends such a backup.
func ParseLabel(text string) (Label, error) {
	fields := map[string]string{}
	for line := range strings.Lines(text) {
		key, value, _ := strings.Cut(strings.TrimRight(line, "\r\n"), ": ")
		if _, isRepeated := fields[key]; !isRepeated {
			fields[key] = value
		}
	}
	for _, key := range []string{"START WAL LOCATION", "CHECKPOINT LOCATION", "BACKUP FROM", "START TIMELINE"} {
		if fields[key] == "" {
			return Label{}, fmt.Errorf("%w: it has no line %q; if the file is compressed, decompress it", ErrInvalidLabel, key)
		}
	}
	if fields["BACKUP FROM"] != "primary" {
		return Label{}, fmt.Errorf("%w: BACKUP FROM is %.32q, expected primary", ErrInvalidLabel, fields["BACKUP FROM"])
	}
	startText, _, _ := strings.Cut(fields["START WAL LOCATION"], " ")
	startLSN, startErr := pglogrepl.ParseLSN(startText)
	checkpointLSN, checkpointErr := pglogrepl.ParseLSN(fields["CHECKPOINT LOCATION"])
	timeline, timelineErr := strconv.ParseUint(fields["START TIMELINE"], 10, 32)
	if err := errors.Join(startErr, checkpointErr, timelineErr); err != nil {
		return Label{}, fmt.Errorf("%w: %w", ErrInvalidLabel, err)
	} else if startLSN == 0 || checkpointLSN < startLSN {
		return Label{}, fmt.Errorf("%w: its checkpoint at %s does not follow its start at %s", ErrInvalidLabel, checkpointLSN, startLSN)
	}
	start := walformat.Position{Timeline: walformat.Timeline(timeline), LSN: startLSN}
	return Label{Name: fields["LABEL"], Start: start, CheckpointLSN: checkpointLSN}, nil
}
