package cli

import (
	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/operations/provision"
)

func findContextPath(command *cobra.Command) string {
	path, _ := command.Flags().GetString(contextFlag)
	return config.FindContextPath(path)
}

// loadContext reads the context file that --context or its defaults name.
func loadContext(command *cobra.Command) (*config.Context, error) {
	return config.LoadContext(findContextPath(command))
}

func newContextCommand() *cobra.Command {
	command := &cobra.Command{Use: "context", Short: "Maintain your context file"}
	command.AddCommand(&cobra.Command{
		Use:   "refresh",
		Short: "Rewrite the context file with the cluster's current addresses and revocations",
		Long: `Replace the addresses in the context file with those of the current configuration,
and store its revocations, so that a server with a revoked certificate is refused.
Commands need only one listed process to be running, and learn the rest from it;
'check' warns once most have left the cluster. Comments in the file are not kept.`,
		Args: cobra.NoArgs,
		RunE: runWithAdminClient(refreshContext),
	})
	return command
}

func refreshContext(command *cobra.Command, client *admin.Client, _ []string) error {
	configuration, err := client.GetConfiguration(command.Context())
	if err != nil {
		return err
	}
	clientContext, err := loadContext(command)
	if err != nil {
		return err
	}
	clientContext.Nodes, clientContext.Witnesses = admin.ListNodeEndpoints(configuration), admin.ListWitnessEndpoints(configuration)
	clientContext.Revocations = configuration.Revocations
	path := findContextPath(command)
	if err := provision.WriteContext(path, clientContext); err != nil {
		return err
	}
	printProgress(command, "%s lists the %d data nodes and %d witnesses of epoch %d", path,
		len(clientContext.Nodes), len(clientContext.Witnesses), configuration.Epoch)
	return nil
}
