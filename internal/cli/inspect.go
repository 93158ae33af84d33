package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/storage/wal"
	"github.com/epochlog/epochlog/internal/units"
)

func newInspectCommand() *cobra.Command {
	var printsRecords, findsFrames bool
	command := &cobra.Command{
		Use:   "inspect DIRECTORY",
		Short: "Verify a stopped node's data directory or a quarantine, without changing it",
		Long: `Verify every batch in the data directory of a stopped node, or in a quarantine
directory, and describe the log. It changes nothing and needs no cluster.
If the node has other logs than 'default', it verifies and lists them too, unless --log
selects one. If the names are lost, give a log's own directory from that list.

With --records it prints every intact record as "read --json" does, including
any that were never saved.

With --find-embedded-frames it lists the appends that the Go client of commit
c337096ee795 may have corrupted, and exits with 1 if there is one.

Exit status: 0 if the log is intact, 1 if it is damaged or cannot be read.`,
		Example: `  epochlog inspect /var/lib/epochlog/data
  epochlog inspect --records /var/lib/epochlog/data/quarantine/0001-diverged > diverged.jsonl`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			target, err := openInspectTarget(command, arguments[0])
			if errors.Is(err, vfs.ErrLocked) {
				return fmt.Errorf("%w; stop the node first, or run 'epochlog verify'", err)
			} else if err != nil {
				return err
			}
			defer target.Close()
			inspect := printInspection
			if printsRecords {
				inspect = printStoredRecords
			} else if findsFrames {
				inspect = printSuspectAppends
			}
			report, err := inspect(command, target)
			if err == nil && len(report.Damage) > 0 {
				return fmt.Errorf("the log in %s is damaged, first at positions %d to %d", arguments[0], report.Damage[0].From, report.Damage[0].To)
			}
			return err
		},
	}
	command.Flags().BoolVar(&printsRecords, "records", false, "print the records, one JSON object on each line, instead of the report")
	command.Flags().BoolVar(&findsFrames, "find-embedded-frames", false, "list the appends that hold a protocol frame, instead of the report")
	command.MarkFlagsMutuallyExclusive("records", "find-embedded-frames")
	addJSONFlag(command)
	return command
}

func printInspection(command *cobra.Command, target *inspectTarget) (*wal.Report, error) {
	visit := func(record.Batch) error { return context.Cause(command.Context()) }
	report, err := target.InspectLog(target.log, visit)
	if err != nil {
		return nil, err
	}
	var logs []storedLog
	if getLogName(command) == "" && len(target.Logs)+len(target.missing) > 1 {
		logs = target.inspectAllLogs(report, visit)
	}
	result := struct {
		*wal.Report
		Logs []storedLog `json:"logs,omitempty"`
	}{report, logs}
	return report, errors.Join(checkStoredLogs(logs), printReport(command, result, func(output io.Writer) {
		writeInspection(output, report)
		writeStoredLogs(output, logs)
	}))
}

func printSuspectAppends(command *cobra.Command, target *inspectTarget) (*wal.Report, error) {
	scanner := frameScanner{suspects: []suspectAppend{}}
	report, err := target.InspectLog(target.log, func(batch record.Batch) error {
		return errors.Join(scanner.scanBatch(batch), context.Cause(command.Context()))
	})
	if err != nil {
		return nil, err
	}
	err = printReport(command, map[string]any{"suspect_appends": scanner.suspects}, func(output io.Writer) {
		for _, suspect := range scanner.suspects {
			fmt.Fprintf(output, "offset %d, count %d\n", suspect.Offset, suspect.RecordCount)
		}
		fmt.Fprintf(output, "Appends with an embedded frame: %d\n", len(scanner.suspects))
	})
	if err == nil && len(scanner.suspects) > 0 {
		err = fmt.Errorf("the log in %s has appends that are probably corrupt; compare them with their source", target.directory)
	}
	return report, err
}

func printStoredRecords(command *cobra.Command, target *inspectTarget) (*wal.Report, error) {
	output := bufio.NewWriterSize(command.OutOrStdout(), readOutputBytes)
	report, err := target.InspectLog(target.log, func(batch record.Batch) error {
		for offset, data := range batch.Records() {
			line, err := appendJSONRecord(output.AvailableBuffer(), client.Record{Offset: offset, Term: batch.Term, Time: time.Unix(0, batch.UnixNano), Data: data})
			if err == nil {
				_, err = output.Write(line)
			}
			if err != nil {
				return err
			}
		}
		return context.Cause(command.Context())
	})
	if err != nil {
		return nil, err
	}
	return report, output.Flush()
}

func writeInspection(output io.Writer, report *wal.Report) {
	writeField := func(name, format string, values ...any) {
		fmt.Fprintf(output, "%-12s%s\n", name, fmt.Sprintf(format, values...))
	}
	writeField("records", "%d, from offset %d to before %d", report.End.Offset-report.First.Offset, report.First.Offset, report.End.Offset)
	writeField("log", "%s, from position %d to %d",
		units.FormatBytes(int64(report.End.Position-report.First.Position)), report.First.Position, report.End.Position)
	for _, detached := range report.Detached {
		writeField("detached", "%d records, from offset %d to before %d", detached.End.Offset-detached.First.Offset, detached.First.Offset, detached.End.Offset)
	}
	writeField("segments", "%d", len(report.Segments))
	if report.JournalBytes > 0 {
		writeField("journal", "the last %s, which the node moves to the segments when it starts", units.FormatBytes(report.JournalBytes))
	}
	writeField("checksum", "%08x", report.LastChecksum)
	if report.HasManifest {
		writeField("saved", "at least the records before offset %d", report.Saved.Offset)
	} else if !report.IsQuarantine {
		writeField("saved", "unknown: the manifest is missing or corrupt")
	}
	for _, term := range report.Terms {
		writeField("term", "%d, from offset %d", term.Term, term.Start.Offset)
	}
	if report.HasTornTail {
		writeField("torn tail", "an unfinished flush follows the log; the node discards it when it starts")
	}
	for _, directory := range report.Quarantines {
		writeField("quarantine", "%s", directory)
	}
	for _, damaged := range report.Damage {
		writeField("damage", "from position %d to %d", damaged.From, damaged.To)
	}
	switch {
	case len(report.Damage) == 0:
		writeField("result", "intact")
	case report.IsQuarantine:
		writeField("result", "damaged; --records prints the intact records")
	default:
		writeField("result", "damaged; a running node repairs its log from a peer")
	}
}
