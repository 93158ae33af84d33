package cli

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/units"
)

// maxUnhealthyRows keeps the status on one screen.
const maxUnhealthyRows = 20

// writeOverview requires status.Overview.
func writeOverview(output io.Writer, status *admin.Status) {
	overview := status.Overview
	unhealthyCount := overview.CriticalCount + overview.WarningCount
	logCount := fmt.Sprint(overview.LogCount)
	if overview.MayLackLogs {
		logCount = "at least " + logCount
	}
	writeTable(output, appendReleaseRow([][]string{
		{"Logs:", fmt.Sprintf("%s: %d critical, %d with warnings, %d healthy",
			logCount, overview.CriticalCount, overview.WarningCount, overview.LogCount-unhealthyCount)},
		{"Writes:", fmt.Sprintf("accepted by %d of %d logs, at %s",
			overview.WritableCount, overview.LogCount, admin.FormatRate(overview.WriteBytesPerSecond))},
		{"Epoch of default:", describeEpoch(status)},
	}, status))
	if unhealthyCount > 0 {
		fmt.Fprintln(output)
		writeUnhealthyLogs(output, overview.Logs[:unhealthyCount])
	}

	rows := [][]string{{"NODE", "SITE", "STATE", "PRIMARIES", "REPLICAS", "UNREADABLE", "HELD", "LOG", "FREE"}}
	for _, node := range overview.Nodes {
		state := "running"
		if !node.Reachable && node.Joining {
			state = "not joined yet"
		} else if !node.Reachable {
			state = "UNREACHABLE"
		}
		if node.Retiring {
			state += ", retiring"
		}
		state += describeDrain(node.Drain)
		rows = append(rows, []string{
			node.Name, node.Site, state, fmt.Sprint(node.PrimaryCount), fmt.Sprint(node.ReplicaCount), fmt.Sprint(node.UnreadableCount),
			units.FormatBytes(node.HeldBytes),
			formatOptional(node.RetainedBytes, units.FormatBytes), formatOptional(node.FreeBytes, units.FormatBytes),
		})
	}
	fmt.Fprintln(output)
	writeTable(output, rows)
	writeWitnessesAndFindings(output, status.Witnesses, overview.Findings)
	fmt.Fprintln(output, "\n'epochlog status --log NAME' shows one log, and 'epochlog log list' lists all.")
}

func writeUnhealthyLogs(output io.Writer, logs []admin.LogHealth) {
	rows := [][]string{{"UNHEALTHY LOG", "HEALTH", "WRITES", "PRIMARY", "FINDINGS"}}
	for _, log := range logs[:min(len(logs), maxUnhealthyRows)] {
		writes := "accepted"
		if !log.Writable {
			writes = "NOT ACCEPTED"
		}
		rows = append(rows, []string{
			log.Name, strings.ToUpper(string(log.Severity)), writes, cmp.Or(log.Primary, "-"), strings.Join(log.Codes, ", "),
		})
	}
	writeTable(output, rows)
	if len(logs) > maxUnhealthyRows {
		fmt.Fprintf(output, "and %d more, which --json lists\n", len(logs)-maxUnhealthyRows)
	}
}
