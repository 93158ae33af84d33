package cli

import (
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func newTrimCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "trim OFFSET",
		Short: "Discard the records before OFFSET",
		Long: `Make the records before OFFSET unreadable. Their disk space returns, a whole segment
at a time, once no standby needs them. OFFSET may not exceed the saved offset.

A node with a size or a duration as its own history window keeps what that window
covers, and the command names it. Until that node has read and verified those
records, the others keep them on disk too, unless they are short of space. If it does not
report in time, the trim is committed, and the command names it and exits with 4.

Archived records stay readable until archive_age, and those that a consumer has yet
to commit until it has. With --allow-history-loss, which needs the admin role, every
node discards the records, the archive hides them, and such a consumer loses its hold.

A log of PostgreSQL's WAL can only be trimmed whole, to start over, while no
receiver is connected. Otherwise use "epochlog postgres trim".

A log with a writer fence needs --writer-token. If its writer is gone, get a new
token with "epochlog writer fence", or run "epochlog writer unfence".

It needs the admin role or, if the policy is history_until_trim, the writer role.
It asks for confirmation only at a terminal, but --allow-history-loss needs --yes in a script.`,
		Args: cobra.ExactArgs(1),
	}
	var writerToken ids.WriterToken
	addWriterTokenFlag(command, &writerToken)
	return defineHistoryChange(command, func(arguments []string) (topology.Change, error) {
		offset, err := strconv.ParseUint(arguments[0], 10, 63)
		if err != nil {
			return topology.Change{}, fmt.Errorf("OFFSET is %q, expected a non-negative integer", arguments[0])
		}
		return topology.Change{Kind: topology.KindTrim, Offset: ids.Offset(offset), WriterToken: writerToken}, nil
	})
}
