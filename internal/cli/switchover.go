package cli

import (
	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func newSwitchoverCommand() *cobra.Command {
	var target string
	command := &cobra.Command{
		Use:   "switchover",
		Short: "Move the primary role to another node, losing nothing",
		Long: `Ask the primary to hand over, and wait until its successor accepts writes.
A target that is not synchronous catches up and enters the synchronous set first.

With --to, repeating the command is safe, and naming the current primary cancels
a pending switchover.`,
		Example: "  epochlog switchover --to main-2 --reason 'kernel update on main-1'",
		Args:    cobra.NoArgs,
	}
	command.Flags().StringVar(&target, "to", "", "`name` of the new primary (default: the first synchronous standby)")
	return defineChange(command, func([]string) (topology.Change, error) {
		return topology.Change{Kind: topology.KindRequestSwitchover, Name: target}, nil
	})
}
