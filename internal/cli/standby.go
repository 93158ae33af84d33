package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func newStandbyCommand() *cobra.Command {
	command := &cobra.Command{Use: "standby", Short: "Add, retire and resync data nodes while writes go on"}
	command.AddCommand(newStandbyAddCommand(), newStandbyRemoveCommand(), newStandbyResyncCommand(), newStandbySetCommand())
	return command
}

func newStandbyAddCommand() *cobra.Command {
	var member topology.Member
	var history string
	command := &cobra.Command{
		Use:   "add NAME --site SITE --address HOST:PORT",
		Short: "Add an async standby",
		Long: `Add a data node. It starts at the newest segment, and is current as soon as it
follows the end of the log. It then copies the history that its windows cover from the
nearest members that have it, and is complete. --wait returns when it is complete, in the
log 'default' and in every log whose placement needs the node. 'rebalance' moves others to it.

If the context names the cluster's authority, this also writes the node's bundle.
Copy it to the new host and run 'epochlog node' there, before or after this
command returns. Repeating the command is safe. It is refused if a flag differs
from the member's setting; 'standby set' changes those.`,
		Example: "  epochlog standby add east-4 --site east --address 10.2.0.14:7400 --wait",
		Args:    cobra.ExactArgs(1),
	}
	command.Flags().StringVar(&member.Site, "site", "", "`name` of the node's site")
	command.Flags().StringVar(&member.Address, "address", "", "`HOST:PORT` at which the other processes reach the node")
	command.Flags().BoolVar(&member.SyncEligible, "sync-eligible", true, "let the node become a synchronous standby or the primary")
	command.Flags().StringVar(&history, "history", "", "keep a longer `window` of the log default than its policy: a size, a duration or until_trim")
	requireFlags(command, "site", "address")
	flags := addJoinFlags(command)
	command.RunE = runWithAdminClient(func(command *cobra.Command, client *admin.Client, arguments []string) error {
		member.Name = arguments[0]
		if history != "" {
			window, err := topology.ParseHistoryWindow(history)
			if err != nil {
				return withExitStatus(exitUsage, err)
			}
			member.History = &window
		}
		if !command.Flags().Changed("sync-eligible") {
			member.SyncEligible = !isIneligibleMember(command.Context(), client, member.Name)
		}
		addition := topology.Change{Kind: topology.KindAddStandby, Member: member}
		writeBundle, err := prepareBundle(command, &addition, pki.RoleNode, config.Node{Name: member.Name, Site: member.Site, Address: member.Address})
		if err != nil {
			return err
		}
		return flags.runChange(command, client, addition, writeBundle)
	})
	return command
}

// isIneligibleMember lets a repeated addition without --sync-eligible keep the member's setting.
func isIneligibleMember(ctx context.Context, client *admin.Client, name string) bool {
	configuration, err := client.GetConfiguration(ctx)
	if err != nil {
		return false // The change itself reports an unreachable cluster.
	}
	existing := configuration.FindMemberByName(name)
	return existing != nil && !existing.SyncEligible
}

func newStandbyRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "remove NAME",
		Short: "Retire a data node and free the log held for it",
		Long: `Remove a data node, running or not, from all logs. Their replicas move to other nodes,
and the command waits for all of them. In each log, a synchronous standby is replaced first, and
the primary switches over first. The change is refused if too few reachable nodes
would remain for the synchronous set, if the node has the last reachable copy of
records that a window or a hold covers, or if no other holder has a window as long as
its own; --dry-run shows those records. A running node is retiring, and stays, until
the policy's window has sync_standbys + 1 other copies, which their nodes have read
from disk to find any damage. A stopped one goes at once, unless its own window is
longer: then it waits for such copies too, without --allow-history-loss.

The command returns once the removal is committed and the primary has dropped the
node's hold. Without --wait it gives that 15 seconds: it then says what is pending,
and exits with 4. Repeating the command is safe.`,
		Example: "  epochlog standby remove east-1 --reason 'end of lease' --yes",
		Args:    cobra.ExactArgs(1),
	}
	defineHistoryChange(command, func(arguments []string) (topology.Change, error) {
		return topology.Change{Kind: topology.KindRemoveStandby, Name: arguments[0]}, nil
	})
	command.Flags().String(logFlag, "", "with --allow-history-loss: give up only the last copies of the log with this `name`, whose replica is retiring")
	removeNode := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if command.Flags().Changed(logFlag) {
			if err := runWithAdminClient(checkRetiringReplica)(command, arguments); err != nil {
				return err
			}
		}
		return removeNode(command, arguments)
	}
	return command
}

// checkRetiringReplica limits `standby remove --log` to ending a move. Otherwise the placement decides where a log's replicas are.
func checkRetiringReplica(command *cobra.Command, client *admin.Client, arguments []string) error {
	if allowsLoss, _ := command.Flags().GetBool("allow-history-loss"); !allowsLoss || isDefaultLog(client.GetLogName()) {
		return newUsageError("'standby remove' takes a node out of the whole cluster, so it takes no --log; 'epochlog log place' moves one log's replicas")
	}
	configuration, err := client.GetConfiguration(command.Context())
	if err != nil {
		return withExitStatus(exitRefused, err)
	}
	if member := configuration.FindMemberByName(arguments[0]); member != nil && !member.Retiring {
		return withExitStatus(exitRefused, fmt.Errorf("the replica of %s on %s is not retiring; 'epochlog log place' moves it", client.GetLogName(), member.Name))
	}
	return nil
}

func newStandbyResyncCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "resync NAME",
		Short: "Make an async standby or a removed node join again",
		Long: `Make a node join again under a new member ID, at the address that it had. Its log
is quarantined where it has diverged. The rest is continued or, if it is far behind,
kept as a detached range until the node has copied what follows it. The other nodes
go on holding what its history windows cover, so a resync loses nothing.`,
		Args: cobra.ExactArgs(1),
	}
	return addJoinFlags(command).bindChange(command, func(arguments []string) (topology.Change, error) {
		return topology.Change{Kind: topology.KindResyncStandby, Name: arguments[0]}, nil
	})
}

func newStandbySetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set NAME KEY VALUE",
		Short: "Change a setting of one data node",
		Long: `Change a setting of one data node.

  sync_eligible  whether it may become a synchronous standby or the primary
  history        a longer window than the policy: a size, a duration, until_trim or default

A shorter window is refused if it releases records that no other holder keeps for as long.`,
		Example: "  epochlog standby set west-1 history 30d",
		Args:    cobra.ExactArgs(3),
	}
	return defineHistoryChange(command, func(arguments []string) (topology.Change, error) {
		return topology.Change{Kind: topology.KindSetMember, Name: arguments[0], Key: arguments[1], Value: arguments[2]}, nil
	})
}
