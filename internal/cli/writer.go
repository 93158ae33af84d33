package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/units"
)

func newWriterCommand() *cobra.Command {
	command := &cobra.Command{Use: "writer", Short: "Restrict a log to one application writer, or admit all again"}
	command.AddCommand(newWriterFenceCommand(), newWriterUnfenceCommand())
	return command
}

func newWriterFenceCommand() *cobra.Command {
	timeout := units.Duration(10 * time.Second)
	command := &cobra.Command{
		Use:   "fence",
		Short: "Take the log over from every other writer, and print the new writer token",
		Long: `Take the log over, and print the new writer token. From then on, every append and
trim that lacks this token is refused. Pass it to 'append' and 'trim' as --writer-token.
--json also prints the cursor of the log's last record, unless the log is empty.

The next fence, a failover override and a restore each invalidate the token. After exit
status 4 the former writer may be fenced, so run the command again.

It needs the right fence. For a log of PostgreSQL's WAL, use 'postgres fence' instead.`,
		Example: `  token=$(epochlog writer fence)
  echo hello | epochlog append --writer-token "$token"`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if timeout <= 0 {
				return newUsageError("--timeout is %s, expected a positive duration", timeout)
			}
			logClient, err := openClient(command)
			if err != nil {
				return err
			}
			defer logClient.Close()
			ctx, cancel := context.WithTimeout(command.Context(), time.Duration(timeout))
			defer cancel()
			var result admin.WriterFenceResult
			if result.Token, result.Cursor, err = logClient.FenceWriters(ctx); err != nil {
				return withOutcomeStatus(err)
			}
			return printReport(command, result, func(output io.Writer) { fmt.Fprintln(output, result.Token) })
		},
	}
	command.Flags().Var(&timeout, "timeout", "fail if the fence is not confirmed within this time")
	addJSONFlag(command)
	return command
}

func newWriterUnfenceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "unfence",
		Short: "Lift the writer fence, so that appends and trims need no token",
		Long: `Lift the writer fence. Appends and trims without a token succeed again, and every
token stays invalid, the last one too. It needs the admin role.`,
		Args: cobra.NoArgs,
	}
	return defineChange(command, func([]string) (topology.Change, error) {
		return topology.Change{Kind: topology.KindUnfenceWriters}, nil
	})
}

func describeWriterFence(fence topology.WriterFence) string {
	if fence.Token.IsZero() {
		return fmt.Sprintf("NO WRITER IS ADMITTED until the next fence: an override or a restore invalidated the token in epoch %d", fence.Epoch)
	}
	return fmt.Sprintf("set by %s in epoch %d; appends and trims need its token", fence.Actor, fence.Epoch)
}

// addWriterTokenFlag refuses an empty value, which a failed 'writer fence' leaves in a script's variable.
func addWriterTokenFlag(command *cobra.Command, token *ids.WriterToken) {
	command.Flags().Func("writer-token", "the `token` that 'writer fence' printed; a log with a writer fence requires it", func(text string) (err error) {
		*token, err = ids.ParseWriterToken(text)
		return err
	})
}
