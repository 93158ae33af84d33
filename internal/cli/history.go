package cli

import (
	"cmp"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func newHistoryCommand() *cobra.Command {
	var last uint
	command := &cobra.Command{
		Use:   "history",
		Short: "List every epoch: what changed, who changed it, when and why",
		Long: `List the committed configuration changes, oldest first. CERTIFICATE is the start of
the serial number of the certificate that made the request. --json has all of it,
each change's parameters and, for a failover, the votes and log positions.`,
		Args: cobra.NoArgs,
		RunE: runWithAdminClient(func(command *cobra.Command, client *admin.Client, _ []string) error {
			entries, err := client.GetHistory(command.Context())
			if err != nil {
				return err
			}
			if last > 0 && last < uint(len(entries)) {
				entries = entries[uint(len(entries))-last:]
			}
			return printReport(command, admin.History{Entries: entries}, func(output io.Writer) { writeHistory(output, entries) })
		}),
	}
	command.Flags().UintVarP(&last, "last", "n", 0, "show only the last `count` epochs")
	addJSONFlag(command)
	return command
}

func writeHistory(output io.Writer, entries []topology.HistoryEntry) {
	rows := [][]string{{"EPOCH", "TERM", "TIME (UTC)", "BY", "CERTIFICATE", "CHANGE"}}
	for _, entry := range entries {
		change := entry.Change
		description, when := entry.Summary, "-"
		if change.Reason != "" {
			description += " (" + change.Reason + ")"
		}
		if !change.Time.IsZero() {
			when = change.Time.UTC().Format(time.DateTime)
		}
		rows = append(rows, []string{
			fmt.Sprint(entry.Epoch), fmt.Sprint(entry.Term), when, cmp.Or(change.Actor, "-"), fmt.Sprintf("%.8s", cmp.Or(change.Certificate, "-")), description,
		})
	}
	writeTable(output, rows)
}
