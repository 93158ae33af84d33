package cli

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/units"
)

func newVerifyCommand() *cobra.Command {
	busyRate := units.Bytes(admin.DefaultBusyRate)
	var allowUnread, skipArchive bool
	command := &cobra.Command{
		Use:   "verify",
		Short: "Reread every replica from disk and compare checksums",
		Long: `Make every reachable data node reread its saved log from disk, in parallel, and
compare the checksums. Writes and release go on meanwhile: a node reads at full
speed while its log is idle, and otherwise at --busy-rate, newest log first.
A node that finds damage repairs it from a peer. One node then rereads the archive.
Damage that is recorded as a loss of history is named, and counts as a gap.

Exit status: 0 if every replica was read and all are identical, 1 if one is
damaged or differs, and otherwise 4.`,
		Args: cobra.NoArgs,
		RunE: runWithAdminClient(func(command *cobra.Command, client *admin.Client, _ []string) error {
			line := newProgressLine(command.ErrOrStderr())
			report, err := client.Verify(command.Context(), admin.VerifyOptions{
				BusyRate:       int64(busyRate),
				ReportProgress: line.showVerifyProgress,
			})
			if err == nil && !skipArchive {
				report.Archive, err = client.VerifyArchive(command.Context(), func(next, first, end ids.Offset) {
					line.showBar("verifying the archive", int64(next-first), int64(end-first), fmt.Sprintf("offset %d of %d", next, end))
				})
			}
			line.finish()
			if err != nil {
				return withExitStatus(exitUnknown, err)
			}
			if err := printReport(command, report, func(output io.Writer) { writeVerifyReport(output, report) }); err != nil {
				return err
			}
			return checkVerifyReport(report, allowUnread)
		}),
	}
	command.Flags().Var(&busyRate, "busy-rate", "bytes that each node reads in a second while its log is being written")
	command.Flags().BoolVar(&allowUnread, "allow-unread", false, "exit with 0 although some replicas could not be read, if at least two were")
	command.Flags().BoolVar(&skipArchive, "skip-archive", false, "do not download the archive")
	addJSONFlag(command)
	return command
}

func (p *progressLine) showVerifyProgress(doneBytes, totalBytes int64, elapsed time.Duration) {
	rate := float64(doneBytes) / elapsed.Seconds()
	p.showBar("verifying", doneBytes, totalBytes, fmt.Sprintf("%s of %s, %s, %s left", units.FormatBytes(doneBytes),
		units.FormatBytes(totalBytes), admin.FormatRate(int64(rate)), admin.FormatSeconds(float64(totalBytes-doneBytes)/rate)))
}

func listUnreadReplicas(report *admin.VerifyReport) []string {
	var names []string
	for _, replica := range report.Replicas {
		if replica.Error != "" {
			names = append(names, replica.Name)
		}
	}
	return names
}

func checkVerifyReport(report *admin.VerifyReport, allowUnread bool) error {
	unread := listUnreadReplicas(report)
	switch {
	case !report.Identical:
		return errors.New("the replicas are not identical")
	case report.Archive != nil && slices.ContainsFunc(report.Archive.Problems, func(problem wire.ArchiveProblem) bool { return !problem.IsCold }):
		return errors.New("the archive is damaged")
	case report.Archive != nil && (report.Archive.Error != "" || len(report.Archive.Problems) > 0):
		return withExitStatus(exitUnknown, errors.New("could not read the archive"))
	case len(unread) > 0 && (!allowUnread || len(report.Replicas)-len(unread) < 2):
		return withExitStatus(exitUnknown, fmt.Errorf("could not read %s", strings.Join(unread, ", ")))
	default:
		return nil
	}
}

func writeVerifyReport(output io.Writer, report *admin.VerifyReport) {
	results := map[string]string{}
	for _, difference := range report.Differences {
		results[difference.Name] = "DIFFERS"
	}
	rows := [][]string{{"NODE", "FIRST OFFSET", "END OFFSET", "READ", "COMPARED", "RESULT"}}
	for _, replica := range report.Replicas {
		result, differs := results[replica.Name]
		switch {
		case differs:
		case replica.Error != "":
			result = "NOT CHECKED: " + replica.Error
		case replica.ReleasedBytes > 0:
			result = fmt.Sprintf("ok (%s released meanwhile)", units.FormatBytes(replica.ReleasedBytes))
		default:
			result = "ok"
		}
		if replica.Error != "" && replica.End == replica.First {
			rows = append(rows, []string{replica.Name, "?", "?", "-", "-", result})
			continue
		}
		rows = append(rows, []string{
			replica.Name, fmt.Sprint(replica.First.Offset), fmt.Sprint(replica.End.Offset),
			units.FormatBytes(replica.ReadBytes), units.FormatBytes(replica.ComparedBytes), result,
		})
	}
	writeTable(output, rows)
	fmt.Fprintln(output)
	for _, difference := range report.Differences {
		fmt.Fprintf(output, "%s differs between offsets %d and %d (positions %d and %d): %s\n", difference.Name,
			difference.From.Offset, difference.To.Offset, difference.From.Position, difference.To.Position, sanitizeText(difference.Reason))
	}
	for _, lost := range report.Lost {
		fmt.Fprintf(output, "%s is damaged between offsets %d and %d, which are recorded as lost\n", lost.Name, lost.From.Offset, lost.To.Offset)
	}
	defer writeArchiveCheck(output, report.Archive)
	if readCount := len(report.Replicas) - len(listUnreadReplicas(report)); report.Identical {
		fmt.Fprintf(output, "No difference; %d of %d replicas were read.\n", readCount, len(report.Replicas))
	}
}
