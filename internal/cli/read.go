package cli

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/cli/framing"
	"github.com/epochlog/epochlog/internal/postgres/restore"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/units"
)

const readOutputBytes = 256 << 10

func newReadCommand() *cobra.Command {
	var options client.ReadOptions
	var consumerName string
	format, maxLag, timeout := framing.Lines, units.Duration(0), units.Duration(10*time.Second)
	command := &cobra.Command{
		Use:   "read",
		Short: "Print saved records, one on each line",
		Long: `Print saved records, one on each line.

By default the output includes every record that was saved before the command
began. With --node or --site it needs no primary, ends where that node's copy
ends, and reports the node's lag. Exit status 3 means that the range is released,
not yet saved, or not available within --max-lag or --min-offset; that the node is
unavailable, as before it has confirmed its membership, or was removed; or that
a certificate or its role is refused.

To resume a consumer, read with --json, store the cursor of the last record that
it applied, and pass that to --after. If "failover --allow-data-loss" has removed
that record, the command fails with status 1. --from cannot detect that.

--json prints "continued":true if the next record was stored atomically with this one.
Apply records only up to one without it, so as never to apply half of an append.

With --consumer, the cluster stores the cursor. The read starts after the last commit,
and commits what it has printed once a second and when it ends. If it is killed, the
next read repeats the records since the last commit. That needs a primary. It commits
whole appends only, so with --json, --count goes on to the end of the last append.
Any other format has no such marks, and prints and commits exactly --count records.`,
		Example: `  epochlog read --from 100 --count 10
  epochlog read --since 2027-01-08T09:30:00Z
  epochlog read --node east-1 --follow --max-lag 5s
  epochlog read --json --follow --after 41:2
  epochlog read --consumer billing --follow`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options.From, options.MinOffset = getOptionalOffset(command, "from"), getOptionalOffset(command, "min-offset")
			options.MaxLag, options.Timeout = time.Duration(maxLag), time.Duration(timeout)
			if command.Flags().Changed("max-lag") && maxLag <= 0 {
				return newUsageError("--max-lag is %s, expected a positive duration", maxLag)
			}
			if command.Flags().Changed("count") && options.Count == 0 {
				return nil
			}
			return withOutcomeStatus(runRead(command, options, consumerName, format))
		},
	}
	flags := command.Flags()
	flags.Uint64("from", 0, "first `offset` to read (default: the first retained one)")
	flags.Func("after", "resume after the record with this `cursor`, as --json prints it", func(text string) error {
		return options.After.UnmarshalText([]byte(text))
	})
	flags.Func("since", "start at the first record of this `time`, which needs a zone, or of an age such as 90m", func(text string) (err error) {
		if options.Since, err = restore.ParseTargetFlag(text, time.Local); err != nil || options.Since.Unix() < 0 {
			options.Since, err = units.ParseTime(text, time.Now())
		}
		return err
	})
	flags.Func("consumer", "resume the consumer with this `name`, and commit the printed records", func(name string) error {
		consumerName = name
		return topology.ValidateName("consumer name", name)
	})
	flags.BoolVar(&options.IncludeArchive, "include-archive", false, "start at the oldest record of the archive or of any member; --from, --after and --since reach those without it")
	flags.Uint64Var(&options.Count, "count", 0, "stop after this `number` of records")
	flags.BoolVarP(&options.Follow, "follow", "f", false, "wait for new records")
	flags.StringVar(&options.Node, "node", "", "read only from the node with this `name`")
	flags.StringVar(&options.Site, "site", "", "read from any node of the site with this `name`")
	flags.Uint64("min-offset", 0, "require a node that has the record at this `offset`")
	flags.Var(&maxLag, "max-lag", "require a node that is provably no more stale than this")
	flags.BoolVar(&options.AllowUnconfirmed, "allow-unconfirmed", false, "accept a restarted node that cannot confirm its membership, as after losing a site")
	flags.Var(&timeout, "timeout", "fail when no node serves the read for this long (0: never)")
	flags.Var(&format, "format", "how stdout separates records: "+framing.Names)
	addJSONFlag(command)
	command.MarkFlagsMutuallyExclusive("from", "after", "since", "include-archive", "consumer")
	command.MarkFlagsMutuallyExclusive("node", "site")
	command.MarkFlagsMutuallyExclusive("format", jsonFlag)
	return command
}

func runRead(command *cobra.Command, options client.ReadOptions, consumerName string, format framing.Format) error {
	logClient, err := openClient(command)
	if err != nil {
		return err
	}
	defer logClient.Close()
	encode := func(output []byte, record client.Record) ([]byte, error) {
		return framing.AppendRecord(output, format, record.Data)
	}
	if isJSONRequested(command) {
		encode = appendJSONRecord
	}
	if consumerName == "" {
		return printRecords(command.Context(), command, logClient.NewReader(options), options, &recordPrinter{encode: encode, onPrinted: func(client.Cursor) {}})
	}
	ctx, cancel := withOptionalTimeout(command.Context(), options.Timeout)
	defer cancel()
	consumer, err := logClient.ResumeConsumer(ctx, consumerName)
	if err != nil {
		return err
	}
	committer := &cursorCommitter{consumer: consumer}
	printer := &recordPrinter{encode: encode, onPrinted: committer.recordPrinted}
	if isJSONRequested(command) {
		printer.minCount, options.Count = options.Count, 0
	}
	printer.maxCount = options.Count
	readErr, commitErr := committer.runWithCommits(command.Context(), options.Timeout, func(ctx context.Context) error {
		return printRecords(ctx, command, consumer.NewReader(options), options, printer)
	})
	for _, err := range []error{readErr, commitErr} {
		if errors.Is(err, client.ErrDiverged) { // It has one status, whichever call meets it.
			return errors.New(err.Error())
		}
	}
	return cmp.Or(commitErr, readErr)
}

type recordPrinter struct {
	encode func([]byte, client.Record) ([]byte, error)
	// onPrinted gets the cursor of the last whole append of each write, or that of record number maxCount.
	onPrinted func(client.Cursor)
	// minCount, if positive, ends the output with the append that has that record.
	minCount, maxCount uint64
}

// printRecords closes reader.
func printRecords(ctx context.Context, command *cobra.Command, reader *client.Reader, options client.ReadOptions, printer *recordPrinter) error {
	defer reader.Close()
	err := printer.copyRecords(ctx, reader, command.OutOrStdout())
	isPinned := options.Node != "" || options.Site != ""
	switch {
	case options.Follow && command.Context().Err() != nil:
		return nil // An interrupt is the normal end of --follow.
	case err == nil && isPinned:
		printProgress(command, "%s: %s", reader.GetNode(), describeReaderLag(reader.GetLag()))
	case errors.Is(err, context.DeadlineExceeded) && !isPinned:
		return fmt.Errorf("%w; --node or --site reads without a primary", err)
	}
	return err
}

func (p *recordPrinter) copyRecords(ctx context.Context, reader *client.Reader, stdout io.Writer) error {
	var lastWhole client.Record
	for output, count := []byte(nil), uint64(1); ; count++ {
		record, err := reader.Next(ctx)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if output, err = p.encode(output, record); err == nil && (!record.IsContinued || count == p.maxCount) {
			lastWhole = record
		}
		isLast := p.minCount > 0 && count >= p.minCount && !record.IsContinued
		if err != nil || isLast || reader.Buffered() == 0 || len(output) >= readOutputBytes {
			if _, err := stdout.Write(output); err != nil {
				return err
			}
			if output = output[:0]; lastWhole.Term != 0 {
				p.onPrinted(lastWhole.GetCursor())
			}
		}
		if err != nil {
			return fmt.Errorf("offset %d: %w; use --format base64 or --json", record.Offset, err)
		} else if isLast {
			return nil
		}
	}
}

func appendJSONRecord(output []byte, record client.Record) ([]byte, error) {
	output = strconv.AppendUint(append(output, `{"offset":`...), uint64(record.Offset), 10)
	output = record.Time.UTC().AppendFormat(append(output, `,"time":"`...), time.RFC3339Nano)
	output = base64.StdEncoding.AppendEncode(append(output, `","data":"`...), record.Data)
	output, _ = record.GetCursor().AppendText(append(output, `","cursor":"`...))
	if record.IsContinued {
		return append(output, `","continued":true}`+"\n"...), nil
	}
	return append(output, "\"}\n"...), nil
}

func describeReaderLag(lag client.Lag) string {
	if lag.Staleness == client.UnknownStaleness {
		return "lag is unknown: the node has not caught up with a primary since it started"
	}
	return fmt.Sprintf("lag is %d records, %s, at most %s", lag.Records, units.FormatBytes(int64(lag.Bytes)), lag.Staleness.Round(time.Millisecond))
}
