package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/operations/dashboard"
)

func newDashboardCommand() *cobra.Command {
	var port uint16
	command := &cobra.Command{
		Use:   "dashboard",
		Short: "Serve a live, read-only page about the cluster on loopback",
		Long: `Serve a page with the sites and their nodes, plots of latency, lag and held log,
and the epoch timeline. It listens on 127.0.0.1 only and runs until interrupted.
With several logs, it starts with the unhealthy ones, and links to each log.

The link on stdout works once. Whenever a browser uses it, a new one is printed.
A certificate with the monitor role is enough.`,
		Args: cobra.NoArgs,
		RunE: runWithAdminClient(func(command *cobra.Command, client *admin.Client, _ []string) error {
			return dashboard.Serve(command.Context(), dashboard.NewLogs(client), getLogName(command), port, func(link string) {
				printProgress(command, "Open this link in a browser. It works once:")
				fmt.Fprintln(command.OutOrStdout(), link)
			})
		}),
	}
	command.Flags().Uint16Var(&port, "port", 0, "loopback port (default: any free one)")
	return command
}
