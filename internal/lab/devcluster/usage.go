package devcluster

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/epochlog/epochlog/internal/storage/wal"
)

// Usage is what one running process consumes.
type Usage struct {
	ResidentBytes     int64 `json:"resident_bytes"`
	PeakResidentBytes int64 `json:"peak_resident_bytes"`
	DescriptorCount   int   `json:"descriptors"`
	DiskBytes         int64 `json:"disk_bytes"`
}

// MeasureUsage measures the named process, which must not be stopped.
func (c *Cluster) MeasureUsage(name string) (usage Usage, err error) {
	directory := fmt.Sprintf("/proc/%d", c.FindProcess(name).PID)
	status, err := os.ReadFile(directory + "/status")
	if err != nil {
		return usage, fmt.Errorf("measure %s: %w", name, err)
	}
	for line := range strings.Lines(string(status)) {
		_, _ = fmt.Sscanf(line, "VmRSS: %d kB", &usage.ResidentBytes)
		_, _ = fmt.Sscanf(line, "VmHWM: %d kB", &usage.PeakResidentBytes)
	}
	usage.ResidentBytes, usage.PeakResidentBytes = usage.ResidentBytes<<10, usage.PeakResidentBytes<<10
	descriptors, err := os.ReadDir(directory + "/fd")
	usage.DescriptorCount, usage.DiskBytes = len(descriptors), c.MeasureDiskBytes(name)
	return usage, err
}

// MeasureDiskBytes returns the space that the named process's data occupies, besides the fixed sizes of a journal and a ballast.
func (c *Cluster) MeasureDiskBytes(name string) (total int64) {
	var journalBytes, ballastBytes int64
	// A file that is deleted during the walk occupies nothing.
	_ = filepath.WalkDir(c.GetDataDirectory(name), func(path string, _ fs.DirEntry, _ error) error {
		var stat syscall.Stat_t
		if syscall.Lstat(path, &stat) == nil {
			if total += stat.Blocks * 512; strings.HasPrefix(filepath.Base(path), "journal") {
				journalBytes += stat.Blocks * 512
			} else if filepath.Base(path) == "ballast" {
				ballastBytes = stat.Blocks * 512
			}
		}
		return nil
	})
	return total - min(journalBytes, wal.DefaultJournalBytes) - min(ballastBytes, wal.DefaultJournalBytes)
}
