package restore

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/epochlog/epochlog/internal/postgres/datadir"
)

// quoteSetting returns a value for a configuration file.
func quoteSetting(value string) string {
	return "'" + strings.NewReplacer(`'`, `''`, `\`, `\\`, "\n", `\n`).Replace(value) + "'"
}

// prepareStandby turns a copy into a standby that follows the log. It adds restore_command last,
// since with recovery.signal that would let an interrupted copy open as a primary.
func (o *RecoveryOptions) prepareStandby(output extractor) (Recovery, error) {
	directory := o.DataDirectory
	settings := []string{"restore_command = " + quoteSetting(o.formatRestoreCommand()), "hot_standby = on"}
	if o.PrimaryConnInfo != "" {
		settings = append(settings, "primary_conninfo = "+quoteSetting(o.PrimaryConnInfo))
	}
	inherited := readDirectoryConfiguration(directory)
	// An included file outside the data directory was not edited, and must not connect the copy to the original or its slot.
	for _, name := range []string{"primary_conninfo", "primary_slot_name"} {
		if inherited.Find(name).Value != "" {
			settings = slices.Insert(settings, 0, name+" = ''")
		}
	}
	if inherited.Find("archive_mode").Value == "always" {
		settings = append(settings, "archive_mode = on") // A copy must not write to the original's archive.
	}
	start, err := datadir.ReadRecoveryStart(directory)
	if err == nil {
		err = syncFileSystems(output.listRoots())
	}
	if err == nil {
		err = os.Rename(filepath.Join(directory, datadir.RecoverySignalName), filepath.Join(directory, datadir.StandbySignalName))
	}
	if err == nil {
		err = errors.Join(datadir.IgnoreNotExist(os.Remove(filepath.Join(directory, resumeName))), appendSettings(directory, settings...))
	}
	if err == nil {
		err = syncFileSystems([]string{directory})
	}
	if err != nil {
		return Recovery{}, errors.Join(fmt.Errorf("%w: %w", ErrNotRestored, err), clearDirectories(output.listRoots()))
	}
	return Recovery{Directory: directory, IsStandby: true, Timeline: start.Timeline, LSN: start.LSN.String()}, nil
}
