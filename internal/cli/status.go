package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/units"
)

func newStatusCommand() *cobra.Command {
	var watch bool
	interval := units.Duration(time.Second)
	command := &cobra.Command{
		Use:   "status",
		Short: "Show whether writes are accepted, and every node's role, lag and held log",
		Long: `Summarize a log and the witnesses. It asks every process directly, so it works
without a primary or a witness majority; "?" (null in JSON) is unknown.
If the cluster has several logs and none is selected, it shows the unhealthy logs,
the totals of each node and the findings of all logs.

BEHIND is the saved log that a node lacks, and LAG bounds how stale its reads are.
HISTORY says whether it has all that its windows cover, or what it has yet to copy.
HELD is the log that every node keeps for it. TIME LEFT is how long, at the current
rates, until that hold is dropped and the node needs a resync.

The exit status is 0 whenever a status is shown. For monitoring, use 'check'.`,
		Args: cobra.NoArgs,
	}
	timeout := addReplyTimeoutFlag(command)
	command.Flags().BoolVarP(&watch, "watch", "w", false, "repeat until interrupted; with --json, print one object on each line")
	command.Flags().Var(&interval, "interval", "time between the updates of --watch")
	addJSONFlag(command)
	command.RunE = runWithAdminClient(func(command *cobra.Command, client *admin.Client, _ []string) error {
		if *timeout <= 0 || interval <= 0 {
			return newUsageError("--timeout and --interval must be positive")
		}
		client.ReplyTimeout = time.Duration(*timeout)
		if watch {
			return watchStatus(command, client, time.Duration(interval))
		}
		status, err := fetchStatus(command, client)
		if err != nil {
			return err
		}
		return printReport(command, status, func(output io.Writer) { writeStatus(output, status) })
	})
	return command
}

func fetchStatus(command *cobra.Command, client *admin.Client) (*admin.Status, error) {
	if getLogName(command) == "" {
		return client.GetOverview(command.Context())
	}
	return client.GetStatus(command.Context())
}

func addReplyTimeoutFlag(command *cobra.Command) *units.Duration {
	timeout := units.Duration(admin.DefaultReplyTimeout)
	command.Flags().Var(&timeout, "timeout", "time after which a silent process counts as unreachable")
	return &timeout
}

func watchStatus(command *cobra.Command, client *admin.Client, interval time.Duration) error {
	const clearScreen = "\x1b[H\x1b[2J"
	ctx, output := command.Context(), command.OutOrStdout()
	for ticks := time.Tick(interval); ; {
		status, err := fetchStatus(command, client)
		var frame bytes.Buffer
		switch {
		case ctx.Err() != nil:
		case err != nil:
			printProgress(command, "epochlog: %v", err)
		case isJSONRequested(command):
			if err := json.NewEncoder(&frame).Encode(status); err != nil {
				return err
			}
		default:
			if isTerminal(output) {
				frame.WriteString(clearScreen)
			}
			fmt.Fprintln(&frame, status.Time.Format(time.DateTime))
			writeStatus(&frame, status)
			fmt.Fprintln(&frame)
		}
		if _, err := output.Write(frame.Bytes()); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
	}
}

func describeEpoch(status *admin.Status) string {
	epoch := fmt.Sprintf("%d (term %d)", status.Epoch, status.Term)
	if !status.WitnessMajority {
		epoch += ", not confirmed by a witness majority"
	}
	return epoch
}

func writeStatus(output io.Writer, status *admin.Status) {
	if status.Overview != nil {
		writeOverview(output, status)
		return
	}
	writes := "NOT ACCEPTED: " + status.Reason
	if status.Writable {
		writes = fmt.Sprintf("accepted by %s, at %s", status.Primary, admin.FormatRate(*status.WriteBytesPerSecond))
	}
	if status.Writable && status.IsOverloaded() {
		writes += "; OVERLOADED"
	}
	saved := fmt.Sprintf("unknown, at least %d", status.MinSavedOffset)
	if status.SavedOffset != nil {
		saved = fmt.Sprint(*status.SavedOffset)
	}
	summary := [][]string{{"Writes:", writes}, {"Saved offset:", saved}, {"Epoch:", describeEpoch(status)}}
	if !isDefaultLog(status.Log) {
		placement := status.Configuration.GetPlacement()
		summary = slices.Insert(summary, 0, []string{"Log:", fmt.Sprintf("%s (replicas %s, home site %s)", status.Log, placement, placement.HomeSite)})
	}
	var latencies []string
	if status.Bottleneck != nil {
		latencies = append(latencies, status.Bottleneck.String())
	}
	if latency := status.Database.DescribeLatency(); latency != "" {
		latencies = append(latencies, latency)
	}
	if status.Writable && latencies != nil {
		summary = append(summary, []string{"Latency:", strings.Join(latencies, "; ")})
	}
	if status.Archive != nil {
		summary = append(summary, []string{"Archive:", describeArchive(status.Archive)})
	}
	if fence := status.Configuration.WriterFence; fence.IsSet {
		summary = append(summary, []string{"Writer fence:", describeWriterFence(fence)})
	}
	if status.Database != nil {
		summary = append(summary, []string{"Database:", describeDatabase(status.Database)})
		for _, replica := range status.Database.Replicas {
			summary = append(summary, []string{"Replica:", describeReportingReplica(replica)})
		}
	}
	writeTable(output, appendReleaseRow(summary, status))

	rows := [][]string{{"NODE", "SITE", "ROLE", "STATE", "LAG", "BEHIND", "HELD", "TIME LEFT", "LOG", "FREE", "HISTORY"}}
	for _, member := range status.Members {
		rows = append(rows, formatMemberRow(status, member))
	}
	fmt.Fprintln(output)
	writeTable(output, rows)
	if summary := status.Consumers; summary != nil {
		fmt.Fprintln(output)
		if writeConsumerTable(output, summary.Slowest); summary.Count > len(summary.Slowest) {
			fmt.Fprintf(output, "and %d more\n", summary.Count-len(summary.Slowest))
		}
	}
	writeWitnessesAndFindings(output, status.Witnesses, status.Findings)
}

func writeWitnessesAndFindings(output io.Writer, witnesses []admin.WitnessStatus, findings []admin.Finding) {
	rows := [][]string{{"WITNESS", "SITE", "STATE", "EPOCH"}}
	for _, witness := range witnesses {
		epoch := "?"
		if witness.Epoch != nil {
			epoch = fmt.Sprint(*witness.Epoch)
		}
		rows = append(rows, []string{witness.Name, witness.Site, describeWitnessState(witness), epoch})
	}
	fmt.Fprintln(output)
	writeTable(output, rows)

	if len(findings) > 0 {
		fmt.Fprintln(output)
		writeFindings(output, findings)
	}
}

func formatMemberRow(status *admin.Status, member admin.MemberStatus) []string {
	role := string(member.Role)
	if member.Retiring {
		role += ", retiring"
	}
	role += describeDrain(member.Drain)
	if member.Relay != "" {
		role += " via " + member.Relay
	} else if len(member.CatchUpSources) > 0 {
		role += " via " + strings.Join(member.CatchUpSources, ", ")
	}
	lag := formatOptional(member.LagSeconds, admin.FormatSeconds)
	behind := formatOptional(member.LagBytes, func(count uint64) string { return units.FormatBytes(int64(count)) })
	held := formatOptional(member.HeldBytes, units.FormatBytes)
	timeLeft := "-"
	if member.HoldSecondsLeft != nil {
		timeLeft = admin.FormatSeconds(*member.HoldSecondsLeft)
	}
	if member.Role == topology.RolePrimary {
		lag, behind, held = "-", "-", "-"
	}
	return []string{
		member.Name, member.Site, role, describeMemberState(status, member), lag, behind, held, timeLeft,
		formatOptional(member.RetainedBytes, units.FormatBytes), formatOptional(member.FreeBytes, units.FormatBytes), describeHistory(member),
	}
}

func describeHistory(member admin.MemberStatus) string {
	switch {
	case member.Complete && len(member.Detached) > 0:
		return "complete, with a gap"
	case member.Complete:
		return "complete"
	case member.Backfill != nil:
		return member.Backfill.String()
	default:
		return "?"
	}
}

func describeMemberState(status *admin.Status, member admin.MemberStatus) string {
	switch {
	case !member.Reachable:
		return "UNREACHABLE"
	case member.Role == topology.RolePrimary && status.Writable:
		return "writable"
	case member.Role == topology.RolePrimary:
		return "NOT WRITABLE"
	case member.HeldBytes == nil:
		return "no primary"
	case !member.Connected:
		return "DISCONNECTED"
	case member.Throttle != "" && member.CatchUpSeconds == nil:
		return "HELD BACK (" + strings.ReplaceAll(string(member.Throttle), "_", " ") + ")"
	case member.IsFallingBehind():
		return "NOT GAINING"
	case member.Role == topology.RoleJoining:
		return "copying"
	case !member.Readable || member.CatchUpSeconds != nil:
		return "catching up"
	default:
		return "streaming"
	}
}

func describeWitnessState(witness admin.WitnessStatus) string {
	switch {
	case !witness.Reachable:
		return "UNREACHABLE"
	case witness.Learner:
		return "learner"
	case !witness.Voting:
		return "NOT VOTING"
	case witness.Leader:
		return "leader"
	default:
		return "follower"
	}
}

func writeFindings(output io.Writer, findings []admin.Finding) {
	for _, finding := range findings {
		label := strings.ToUpper(string(finding.Severity))
		if finding.Severity == admin.SeverityOK {
			label = "Note"
		}
		writeFinding(output, label, finding)
	}
}

func writeFinding(output io.Writer, label string, finding admin.Finding) {
	fmt.Fprintf(output, "%s: %s\n", label, sanitizeText(finding.Message))
	if finding.Command != "" {
		fmt.Fprintf(output, "    $ %s\n", sanitizeText(finding.Command))
	}
}
