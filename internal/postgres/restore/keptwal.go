package restore

import (
	"context"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/epochlog/epochlog/internal/postgres/datadir"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

const (
	// minKeptSegmentCount covers the log's last commit, and the first WAL of the new timeline, until the receiver has made its slot.
	minKeptSegmentCount = 4
	// keptWALCheckName is the file in pg_wal which records that this start of the server has passed checkKeptWAL.
	keptWALCheckName = "epochlog_kept_wal_checked"
)

// sizeUnitBytes has the units of wal_keep_size.
var sizeUnitBytes = map[string]float64{"B": 1, "kB": 1 << 10, "": 1 << 20, "MB": 1 << 20, "GB": 1 << 30, "TB": 1 << 40}

// formatKeptWALSetting returns the line that is recommended for a database with segments of segmentBytes.
func formatKeptWALSetting(segmentBytes walformat.LSN) string {
	return "wal_keep_size = '" + FormatKeepSize(segmentBytes) + "'"
}

// FormatKeepSize returns the wal_keep_size that is recommended for segments of segmentBytes.
func FormatKeepSize(segmentBytes walformat.LSN) string {
	return fmt.Sprintf("%dGB", max(1, uint64(minKeptSegmentCount*segmentBytes>>30)))
}

// IsKeepSizeTooSmall takes a value of wal_keep_size, or "" for the default of 0. It is false for a value that it cannot parse.
func IsKeepSizeTooSmall(size string, segmentBytes walformat.LSN) bool {
	size = strings.TrimSpace(size)
	number := strings.TrimRight(size, "kMGTB")
	value, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
	unitBytes, isUnit := sizeUnitBytes[size[len(number):]]
	// PostgreSQL rounds it to megabytes.
	return size == "" || err == nil && isUnit && math.RoundToEven(value*unitBytes/(1<<20))*(1<<20) < float64(minKeptSegmentCount*segmentBytes)
}

// checkKeptWAL fails if the server in directory would recycle the log's last commit when it opens, after which the receiver may refuse it.
// It checks each start once, so that a later edit stops no running standby, and it never stops a promotion.
func checkKeptWAL(directory string, openArchive func() (*logview.View, error)) error {
	if !datadir.IsStandby(directory) && !datadir.IsArchiveRecovery(directory) || datadir.ReadServerFile(directory, keptWALCheckName, new(bool)) {
		return nil
	}
	settings, err := datadir.ReadServerConfiguration(directory)
	if err != nil || settings.Find(endCheckName).Value != "" {
		return nil //nolint:nilerr // The files that cannot be read may set it, and `postgres restore` has run ensureKeptWAL.
	}
	a, err := openArchive()
	if err != nil {
		return err
	}
	if IsKeepSizeTooSmall(settings.Find("wal_keep_size").Value, a.SegmentBytes) {
		return misconfigurationError{fmt.Errorf("wal_keep_size is below %dMB, so this server would recycle the WAL that proves its lineage to the log; "+
			"set %s, and start the server again", uint64(minKeptSegmentCount*a.SegmentBytes>>20), formatKeptWALSetting(a.SegmentBytes))}
	}
	return datadir.WriteServerFile(directory, keptWALCheckName, true)
}

// ensureKeptWAL raises wal_keep_size in a copied backup if the database's was too small. A backup without
// postgresql.conf, as from Debian, does not show that, and postgresql.auto.conf would override the operator's file.
func (o *RecoveryOptions) ensureKeptWAL(ctx context.Context, a *logview.View) error {
	size := readDirectoryConfiguration(o.DataDirectory).Find("wal_keep_size").Value
	if size == "" && !datadir.HasFile(o.DataDirectory, datadir.ConfigurationName) {
		state, _, _ := a.ReadSourceState(ctx) // A recovery to a target must not fail for the log's last records.
		if state.WALKeepSize == "" || !IsKeepSizeTooSmall(state.WALKeepSize, a.SegmentBytes) {
			o.Report("The backup has no %s. Make sure that yours sets wal_keep_size, or the log may refuse this database later.",
				datadir.ConfigurationName)
			return nil
		}
	}
	if !IsKeepSizeTooSmall(size, a.SegmentBytes) {
		return nil
	}
	setting := formatKeptWALSetting(a.SegmentBytes)
	o.Report("Adding %s to %s, since the database kept fewer than %d segments.", setting, datadir.AutoConfigurationName, minKeptSegmentCount)
	return appendSettings(o.DataDirectory, setting)
}

// appendSettings adds lines to the postgresql.auto.conf of directory.
func appendSettings(directory string, lines ...string) error {
	path := filepath.Join(directory, datadir.AutoConfigurationName)
	content, err := os.ReadFile(path)
	if err = datadir.IgnoreNotExist(err); err != nil {
		return err
	}
	return os.WriteFile(path, append(content, "\n"+strings.Join(lines, "\n")+"\n"...), 0o600)
}
