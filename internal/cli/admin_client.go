package cli

import (
	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/operations/admin"
)

// runWithAdminClient is runWithClusterClient with a client that is bound to the log of --log.
func runWithAdminClient(run func(*cobra.Command, *admin.Client, []string) error) func(*cobra.Command, []string) error {
	return runWithClusterClient(func(command *cobra.Command, client *admin.Client, arguments []string) error {
		return run(command, client.ForLog(getLogName(command)), arguments)
	})
}

// runWithClusterClient adapts a command that administers the cluster of --context.
func runWithClusterClient(run func(*cobra.Command, *admin.Client, []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		client, err := admin.OpenClient(findContextPath(command))
		if err != nil {
			return err
		}
		defer client.Close()
		return run(command, client, arguments)
	}
}
