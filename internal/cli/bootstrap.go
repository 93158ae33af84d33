package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/operations/provision"
	"github.com/epochlog/epochlog/internal/units"
)

func newBootstrapCommand() *cobra.Command {
	timeout := units.Duration(time.Minute)
	command := &cobra.Command{
		Use:   "bootstrap",
		Short: "Start a new cluster whose processes run on empty volumes",
		Long: `Give the witnesses the first configuration of a cluster from 'init --empty-volumes',
and wait until it accepts writes. Every node and witness must run, and be empty.

It works once. It then deletes that configuration from the cluster directory, so
it cannot start an empty cluster in place of one that has lost its disks.`,
		Args: cobra.NoArgs,
	}
	command.Flags().Var(&timeout, "timeout", "how long to wait for the first primary")
	addJSONFlag(command)
	command.RunE = runWithClusterClient(func(command *cobra.Command, client *admin.Client, _ []string) error {
		clientContext, err := loadContext(command)
		if err != nil {
			return err
		}
		var status *admin.Status
		err = provision.UseGenesis(command.Context(), clientContext, func(genesis *provision.Genesis) (err error) {
			status, err = bootstrapCluster(command.Context(), client, genesis, time.Duration(timeout))
			return err
		})
		if err != nil {
			return classifyProvisionError(err)
		}
		return printReport(command, status, func(output io.Writer) {
			fmt.Fprintf(output, "Started cluster %s. %s accepts writes.\n", status.Cluster, status.Primary)
		})
	})
	return command
}

func bootstrapCluster(ctx context.Context, client *admin.Client, genesis *provision.Genesis, timeout time.Duration) (status *admin.Status, err error) {
	if genesis.Tickets == nil {
		if genesis.Tickets, err = client.CollectBootstrapTickets(ctx, genesis.Configuration); err != nil {
			return nil, err
		} else if err := genesis.Store(); err != nil {
			return nil, err
		}
	}
	if err := client.SendGenesis(ctx, genesis.Configuration, genesis.Tickets); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if status, err = client.WaitUntilWritable(ctx); err != nil {
		return nil, fmt.Errorf("the witnesses have the configuration, but no primary accepts writes yet; see `epochlog status`, and repeat this command: %w", err)
	}
	return status, nil
}
