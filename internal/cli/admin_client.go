package cli

import (
	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/operations/admin"
)

// runWithAdminClient adapts a command that administers the cluster of --context.
func runWithAdminClient(run func(*cobra.Command, *admin.Client, []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		client, err := admin.OpenClient(findContextPath(command))
		if err != nil {
			return err
		}
		defer client.Close()
		return run(command, client, arguments)
	}
}
