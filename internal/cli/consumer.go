package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/units"
)

func newConsumerCommand() *cobra.Command {
	command := &cobra.Command{Use: "consumer", Short: "Create, list and delete the named consumers of a log"}
	command.AddCommand(newConsumerCreateCommand(), newConsumerListCommand(), newConsumerDeleteCommand())
	return command
}

// defineConsumerAction makes command call run with a client of its log, and a context that ends at --timeout.
func defineConsumerAction(command *cobra.Command, run func(context.Context, *client.Client, []string) error) *cobra.Command {
	timeout := units.Duration(30 * time.Second)
	command.Flags().Var(&timeout, "timeout", "fail when no primary has answered for this long (0: never)")
	addJSONFlag(command)
	command.RunE = func(command *cobra.Command, names []string) error {
		for _, name := range names {
			if err := topology.ValidateName("consumer name", name); err != nil {
				return withExitStatus(exitUsage, err)
			}
		}
		logClient, err := openClient(command)
		if err != nil {
			return err
		}
		defer logClient.Close()
		ctx, cancel := withOptionalTimeout(command.Context(), time.Duration(timeout))
		defer cancel()
		return withOutcomeStatus(run(ctx, logClient, names))
	}
	return command
}

// withOptionalTimeout sets no deadline if timeout is 0.
func withOptionalTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if timeout == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, timeout)
}

func newConsumerCreateCommand() *cobra.Command {
	var settings client.ConsumerSettings
	command := &cobra.Command{
		Use:   "create NAME",
		Short: "Register a consumer, whose unread records the nodes then keep",
		Long: `Register a consumer, which "read --consumer NAME" resumes. The nodes keep the records
after its cursor, through trims and beyond the history window. That hold is dropped
when it passes max_hold_bytes, or before it would fill a disk.

An existing consumer stays as it is, unless --reset is given. After an override,
every consumer is diverged, and needs --reset.

It needs the writer role and the right to trim. Only the owner or an admin may
resume the consumer.`,
		Example: `  epochlog consumer create billing --owner billing-service
  epochlog consumer create billing --reset --from 1200`,
		Args: cobra.ExactArgs(1),
	}
	flags := command.Flags()
	flags.Uint64("from", 0, "first `offset` to consume (default: the first retained one)")
	flags.Func("after", "start after the record with this `cursor`", func(text string) error { return settings.After.UnmarshalText([]byte(text)) })
	flags.BoolVar(&settings.AtEnd, "at-end", false, "start after the last saved record")
	flags.StringVar(&settings.Owner, "owner", "", "`name` of the certificate that runs the consumer (default: yours, or with --reset the present owner)")
	flags.BoolVar(&settings.Reset, "reset", false, "move an existing consumer, or with only --owner keep its cursor; a process that still runs it can no longer commit")
	command.MarkFlagsMutuallyExclusive("from", "after", "at-end")
	return defineConsumerAction(command, func(ctx context.Context, logClient *client.Client, names []string) error {
		settings.From = getOptionalOffset(command, "from")
		if refusal := settings.Validate(); refusal != nil {
			return withExitStatus(exitUsage, refusal)
		}
		status, isChanged, err := logClient.CreateConsumer(ctx, names[0], settings)
		if err != nil {
			return err
		}
		return printReport(command, wire.ConsumerReply{Consumer: status, IsChanged: isChanged}, func(output io.Writer) {
			if isChanged {
				fmt.Fprintf(output, "Consumer %s starts at offset %d, and belongs to certificate %s.\n", status.Name, status.NextOffset, status.Owner)
				if status.State == client.ConsumerHoldDropped {
					fmt.Fprintln(output, "It has no hold until it commits a cursor inside the history window.")
				}
			} else {
				fmt.Fprintf(output, "Consumer %s already exists, at offset %d, and belongs to certificate %s; --reset changes that.\n",
					status.Name, status.NextOffset, status.Owner)
			}
		})
	})
}

func newConsumerListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list",
		Short: "List the consumers, with their lag and their holds",
		Long:  "LAG counts the saved records after the cursor. HELD is 0 while the history window keeps those anyway.",
		Args:  cobra.NoArgs,
	}
	return defineConsumerAction(command, func(ctx context.Context, logClient *client.Client, _ []string) error {
		statuses, err := logClient.ListConsumers(ctx)
		if err != nil {
			return err
		}
		return printReport(command, wire.ConsumerList{Consumers: statuses}, func(output io.Writer) { writeConsumerTable(output, statuses) })
	})
}

func writeConsumerTable(output io.Writer, statuses []client.ConsumerStatus) {
	rows := [][]string{{"CONSUMER", "OWNER", "STATE", "NEXT OFFSET", "LAG", "HELD"}}
	for _, status := range statuses {
		rows = append(rows, []string{
			status.Name, status.Owner, string(status.State), fmt.Sprint(status.NextOffset), fmt.Sprint(status.LagRecords), units.FormatBytes(status.HeldBytes),
		})
	}
	writeTable(output, rows)
}

func newConsumerDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "delete NAME",
		Short: "Remove a consumer, and release the records that only it holds",
		Long:  "It needs the writer role and the right to trim.",
		Args:  cobra.ExactArgs(1),
	}
	return defineConsumerAction(command, func(ctx context.Context, logClient *client.Client, names []string) error {
		isChanged, err := logClient.DeleteConsumer(ctx, names[0])
		if err != nil {
			return err
		}
		return printReport(command, wire.ConsumerReply{IsChanged: isChanged}, func(output io.Writer) {
			if isChanged {
				fmt.Fprintf(output, "Deleted consumer %s.\n", names[0])
			} else {
				fmt.Fprintf(output, "The log has no consumer %s.\n", names[0])
			}
		})
	})
}
