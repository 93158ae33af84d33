package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/cli/framing"
	"github.com/epochlog/epochlog/internal/protocol/producer"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/units"
)

// appendJob is one run of the append command.
type appendJob struct {
	format      framing.Format
	timeout     units.Duration
	isAtomic    bool
	after       client.Cursor
	writerToken client.WriterToken
	pipeline    *client.Pipeline
	results     *appendResults
}

func newAppendCommand() *cobra.Command {
	job := &appendJob{format: framing.Lines, timeout: units.Duration(10 * time.Second)}
	command := &cobra.Command{
		Use:   "append",
		Short: "Append one record for each line of stdin, and print each saved offset",
		Long: `Append one record for each line of stdin, and print each offset once it is saved.

Records are pipelined and stored in order, once each, through failovers. The
first failure ends the command, so the stored records are a prefix of the input.
Exit status 3 means that exactly the printed records are stored. Status 4 means
that some more may be.

--json also prints each record's cursor. Pass the last one, or the last that
'read --json' printed, to --after to append only if the log still ends there.`,
		Example: `  echo hello | epochlog append
  epochlog append --format raw --after 41:2 < image.png`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return withOutcomeStatus(job.run(command)) },
	}
	flags := command.Flags()
	flags.Var(&job.timeout, "timeout", "fail when records are waiting and none is saved or being uploaded for this long")
	flags.Func("after", "append only if the log ends with the record of this `cursor` and no other writer interleaves",
		func(text string) error { return job.after.UnmarshalText([]byte(text)) })
	flags.Uint64("expected-offset", 0, "like --after, for the first record's `offset`; refused if an override may have reused offsets")
	flags.Var(&job.format, "format", "how stdin separates records: "+framing.Names)
	flags.BoolVar(&job.isAtomic, "atomic", false, "store all records, at consecutive offsets, or none")
	addWriterTokenFlag(command, &job.writerToken)
	addJSONFlag(command)
	command.MarkFlagsMutuallyExclusive("after", "expected-offset")
	return command
}

func (j *appendJob) run(command *cobra.Command) error {
	if j.timeout <= 0 {
		return newUsageError("--timeout is %s, expected a positive duration", j.timeout)
	}
	options, err := loadClientOptions(command)
	if err != nil {
		return err
	}
	j.results = newAppendResults()
	options.Hooks.OnUploadProgress = func() { j.results.progressCount.Add(1) }
	logClient, err := client.New(options)
	if err != nil {
		return err
	}
	defer logClient.Close()
	if !j.writerToken.IsZero() {
		logClient = logClient.WithWriterToken(j.writerToken) // The deferred call closes it too.
	}
	ctx, cancel := context.WithCancelCause(command.Context())
	defer cancel(nil)
	j.pipeline = logClient.NewPipeline(ctx)
	if expectedOffset := getOptionalOffset(command, "expected-offset"); expectedOffset != nil {
		j.pipeline.StartAt(*expectedOffset)
	} else if command.Flags().Changed("after") {
		j.pipeline.StartAfter(j.after)
	}
	go j.results.watchProgress(ctx, time.Duration(j.timeout), cancel)
	printed := make(chan error, 1)
	go func() {
		err := j.results.printOffsets(command.OutOrStdout(), isJSONRequested(command))
		cancel(err)
		printed <- err
	}()

	// A read of stdin cannot be canceled, so a failure does not wait for it.
	submitted := make(chan error, 1)
	go func() { submitted <- j.submitInput(command.InOrStdin()) }()
	var inputErr error
	select {
	case inputErr = <-submitted:
	case <-j.results.failed:
	case <-ctx.Done():
		inputErr = context.Cause(ctx)
	}
	appendErr := j.pipeline.Close()
	j.results.close()
	if err := <-printed; err != nil {
		return withExitStatus(exitUnknown, fmt.Errorf("print the offsets of saved records: %w", err))
	}
	return j.results.describeFailure(cmp.Or(appendErr, inputErr))
}

func (j *appendJob) submitInput(input io.Reader) error {
	if j.isAtomic {
		return j.submitAtomically(input)
	}
	done := j.results.newCallback(1)
	return j.scanRecords(input, func(data []byte) error {
		j.results.submittedCount.Add(1)
		return j.pipeline.AppendWithCursor(done, data)
	})
}

// submitAtomically holds the input in its encoded form, which is what the limit
// applies to, so that refusing it takes no memory for each record.
func (j *appendJob) submitAtomically(input io.Reader) error {
	var payload record.Payload
	recordCount := 0
	err := j.scanRecords(input, func(data []byte) error {
		if recordCount++; len(payload)+producer.GetEncodedBytes(len(data)) > record.MaxPayloadBytes {
			return fmt.Errorf("%w: an atomic append is limited to %d bytes, with 1 to 4 for each record's length, and record %d exceeds that",
				client.ErrRefused, record.MaxPayloadBytes, recordCount)
		}
		payload = payload.AppendRecord(data)
		return nil
	})
	if err != nil || recordCount == 0 {
		return err
	}
	j.results.submittedCount.Add(int64(recordCount))
	return j.pipeline.AppendPayload(j.results.newCallback(recordCount), payload, recordCount)
}

func (j *appendJob) scanRecords(input io.Reader, handleRecord func([]byte) error) error {
	for data, err := range framing.Records(input, j.format, record.MaxRecordBytes) {
		if errors.Is(err, framing.ErrTooLarge) {
			return fmt.Errorf("%w: %w", client.ErrRefused, err)
		} else if err != nil {
			return fmt.Errorf("read stdin: %w", err)
		}
		if err := handleRecord(data); err != nil {
			return err
		}
	}
	return nil
}
