package cli

import (
	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func newTrustOffsetsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "trust-offsets",
		Short: "Accept conditional appends that name only an offset again, after an override",
		Long: `A failover override, or a restore from the archive, may use offsets again. A conditional
append that names only an offset could then pass although its writer has state from
the lost records, so the primary refuses it. Conditions with a cursor are not affected.

Run this once every writer without cursors has rebuilt its state from the log.`,
		Args: cobra.NoArgs,
	}
	return defineChange(command, func([]string) (topology.Change, error) {
		return topology.Change{Kind: topology.KindTrustOffsets}, nil
	})
}
