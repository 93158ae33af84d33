package cli

import (
	"cmp"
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

// verifyJob holds the flags of `verify`.
type verifyJob struct {
	busyRate                 units.Bytes
	allowUnread, skipArchive bool
}

func newVerifyCommand() *cobra.Command {
	job := &verifyJob{busyRate: units.Bytes(admin.DefaultBusyRate)}
	command := &cobra.Command{
		Use:   "verify",
		Short: "Reread every replica from disk and compare checksums",
		Long: `Make every reachable data node reread its saved log from disk, in parallel, and
compare the checksums. Writes and release go on meanwhile: a node reads at full
speed while its logs are idle, and otherwise at --busy-rate, newest log first.
A node that finds damage repairs it from a peer. One node then rereads the archive.
Damage that is recorded as a loss of history is named, and counts as a gap.

Exit status: 0 if every replica was read and all are identical, 1 if one is
damaged or differs, and otherwise 4.`,
		Args: cobra.NoArgs,
		RunE: runWithClusterClient(func(command *cobra.Command, client *admin.Client, _ []string) error {
			if isLogPattern(getLogName(command)) {
				return job.verifyLogs(command, client)
			}
			report, err := job.verifyLog(command, client.ForLog(getLogName(command)))
			if err != nil {
				return err
			}
			if err := printReport(command, report, func(output io.Writer) { writeVerifyReport(output, report) }); err != nil {
				return err
			}
			return checkVerifyReport(report, job.allowUnread)
		}),
	}
	command.Flags().Var(&job.busyRate, "busy-rate", "bytes that each node reads in a second while a log on it is being written")
	command.Flags().BoolVar(&job.allowUnread, "allow-unread", false, "exit with 0 although some replicas could not be read, if at least two were")
	command.Flags().BoolVar(&job.skipArchive, "skip-archive", false, "do not download the archive")
	addJSONFlag(command)
	return command
}

func (j *verifyJob) verifyLog(command *cobra.Command, client *admin.Client) (*admin.VerifyReport, error) {
	line := newProgressLine(command.ErrOrStderr())
	defer line.finish()
	report, err := client.Verify(command.Context(), admin.VerifyOptions{BusyRate: int64(j.busyRate), ReportProgress: line.showVerifyProgress})
	if err == nil && !j.skipArchive {
		report.Archive, err = client.VerifyArchive(command.Context(), func(next, first, end ids.Offset) {
			line.showBar("verifying the archive", int64(next-first), int64(end-first), fmt.Sprintf("offset %d of %d", next, end))
		})
	}
	return report, withExitStatus(exitUnknown, err)
}

// verifyLogs verifies one log at a time, so that --busy-rate holds for each node.
func (j *verifyJob) verifyLogs(command *cobra.Command, cluster *admin.Client) error {
	logs, err := bindLogs(command, cluster, []string{getLogName(command)}, false)
	if err != nil {
		return err
	}
	type logVerification struct {
		Name string `json:"name"`
		*admin.VerifyReport
		Error string `json:"error,omitempty"`
	}
	var results []logVerification
	var failures []error
	status := exitUnknown
	for _, log := range logs {
		report, err := j.verifyLog(command, log)
		if err == nil {
			err = cmp.Or(checkVerifyReport(report, j.allowUnread), printText(command, func(output io.Writer) {
				fmt.Fprintf(output, "Log %s:\n", log.GetLogName())
				writeVerifyReport(output, report)
				fmt.Fprintln(output)
			}))
		}
		result := logVerification{Name: log.GetLogName(), VerifyReport: report}
		if err != nil {
			result.Error, failures = err.Error(), append(failures, nameLogInError(log, err))
			status = min(status, getExitStatus(err, exitError))
		}
		results = append(results, result)
	}
	if isJSONRequested(command) {
		failures = append(failures, printJSON(command, map[string]any{"logs": results}))
	}
	return withExitStatus(status, errors.Join(failures...))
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
