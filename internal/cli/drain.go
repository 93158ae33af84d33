package cli

import (
	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func newDrainCommand() *cobra.Command {
	var isCanceled bool
	command := &cobra.Command{
		Use:   "drain NODE",
		Short: "Prepare a data node for a stop that delays no write",
		Long: `Hand over every log that the node leads, take it out of every commit set, and wait
until it may be stopped. It goes on following its logs and serving reads.

The drain ends when the node restarts, or with --cancel. The node then enters commit
sets again once it has caught up. If a log has no standby to replace it, the command
fails with the reason, and the drain stays in effect.

SIGTERM drains a node too, so 'systemctl restart' needs no command before it.`,
		Example: "  epochlog drain main-2 --reason 'kernel update'\n  epochlog drain main-2 --cancel",
		Args:    cobra.ExactArgs(1),
	}
	command.Flags().BoolVar(&isCanceled, "cancel", false, "end the drain without a restart")
	return defineChange(command, func(arguments []string) (topology.Change, error) {
		change := topology.Change{Kind: topology.KindDrainNode, Name: arguments[0]}
		if isCanceled {
			change.Value = topology.CancelDrain
		}
		return change, nil
	})
}

// describeDrain continues a node's role or state. drain may be nil.
func describeDrain(drain *wire.DrainStatus) string {
	switch {
	case drain == nil:
		return ""
	case drain.RemainingCount == 0:
		return ", drained"
	default:
		return ", draining"
	}
}
