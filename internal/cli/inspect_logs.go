package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/storage/wal"
	"github.com/epochlog/epochlog/internal/units"
)

const resultIntact = "intact"

// inspectTarget is the directory that `inspect` reads, and the log that --log selects in it.
type inspectTarget struct {
	*wal.Inspection
	directory string
	log       ids.LogID
	// names lacks a log whose metadata is missing or corrupt.
	names map[ids.LogID]string
	// missing has the logs of which only the metadata is left.
	missing []ids.LogID
}

func openInspectTarget(command *cobra.Command, directory string) (*inspectTarget, error) {
	inspection, err := wal.OpenInspection(vfs.OS, directory)
	if err != nil {
		return nil, err
	}
	target := &inspectTarget{Inspection: inspection, directory: directory, log: inspection.Logs[0]}
	values, _ := wal.ReadMetadata(vfs.OS, inspection.GetDataDirectory()) // The logs can be inspected without their names.
	target.missing = inspection.ListMissingLogs(values)
	target.names = readLogNames(values, slices.Concat(inspection.Logs, target.missing))
	name := getLogName(command)
	if name == "" || inspection.IsQuarantine() {
		return target, nil
	}
	matches := slices.DeleteFunc(slices.Clone(inspection.Logs), func(id ids.LogID) bool { return target.names[id] != name })
	if len(matches) != 1 {
		inspection.Close()
		return nil, fmt.Errorf("%s has %d logs named %q, expected 1; without --log and %s, the command lists the logs",
			directory, len(matches), name, logVariable)
	}
	target.log = matches[0]
	return target, nil
}

func readLogNames(values wal.MetadataValues, logs []ids.LogID) map[ids.LogID]string {
	names := map[ids.LogID]string{ids.DefaultLog: topology.DefaultLogName}
	for _, id := range logs {
		var identity replication.Identity
		if json.Unmarshal(values[wal.FormatLogKey(id)], &identity) == nil && identity.Configuration != nil {
			names[id] = identity.Configuration.GetName()
		}
	}
	return names
}

// storedLog is one log of a data directory.
type storedLog struct {
	// Name is empty if it is lost.
	Name        string     `json:"name"`
	ID          ids.LogID  `json:"id"`
	Directory   string     `json:"directory"`
	FirstOffset ids.Offset `json:"first_offset"`
	EndOffset   ids.Offset `json:"end_offset"`
	Bytes       int64      `json:"bytes"`
	// Result is "intact", "damaged", or why the log cannot be read.
	Result string `json:"result"`
}

// inspectAllLogs takes the report of t.log from the caller.
func (t *inspectTarget) inspectAllLogs(selected *wal.Report, visit func(record.Batch) error) (logs []storedLog) {
	for _, id := range t.Logs {
		log := storedLog{Name: t.names[id], ID: id, Directory: t.GetLogDirectory(id), Result: resultIntact}
		report, err := selected, error(nil)
		if id != t.log {
			report, err = t.InspectLog(id, visit)
		}
		if err != nil {
			log.Result = err.Error()
		} else {
			log.FirstOffset, log.EndOffset = report.First.Offset, report.End.Offset
			log.Bytes = int64(report.End.Position - report.First.Position)
		}
		if err == nil && len(report.Damage) > 0 {
			log.Result = "damaged"
		}
		logs = append(logs, log)
	}
	for _, id := range t.missing {
		logs = append(logs, storedLog{Name: t.names[id], ID: id, Directory: t.GetLogDirectory(id), Result: "its files are missing"})
	}
	slices.SortFunc(logs, func(left, right storedLog) int { return cmp.Compare(left.Name, right.Name) })
	return logs
}

func checkStoredLogs(logs []storedLog) error {
	var names []string
	for _, log := range logs {
		if log.Result != resultIntact {
			names = append(names, cmp.Or(log.Name, log.Directory))
		}
	}
	if len(names) > 0 {
		return fmt.Errorf("these logs are damaged or cannot be read: %s", admin.FormatLogNames(names))
	}
	return nil
}

func writeStoredLogs(output io.Writer, logs []storedLog) {
	if len(logs) == 0 {
		return
	}
	rows := [][]string{{"LOG", "FIRST OFFSET", "END OFFSET", "SIZE", "RESULT", "DIRECTORY"}}
	for _, log := range logs {
		rows = append(rows, []string{
			cmp.Or(log.Name, "?"), fmt.Sprint(log.FirstOffset), fmt.Sprint(log.EndOffset),
			units.FormatBytes(log.Bytes), log.Result, log.Directory,
		})
	}
	fmt.Fprint(output, "\nThat is the log default. The directory has these logs:\n")
	writeTable(output, rows)
}
