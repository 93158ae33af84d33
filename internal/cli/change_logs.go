package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// maxConcurrentLogs bounds the logs for which one command has requests in flight.
const maxConcurrentLogs = 8

// bindLogs returns a client for each log that one of names, which may be patterns, selects. A pattern must match some log.
func bindLogs(command *cobra.Command, cluster *admin.Client, names []string, skipsDefault bool) ([]*admin.Client, error) {
	var logs []*admin.Client
	isBound := map[string]bool{}
	add := func(log *admin.Client) {
		if !isBound[log.GetLogName()] {
			logs, isBound[log.GetLogName()] = append(logs, log), true
		}
	}
	for _, name := range names {
		if !isLogPattern(name) {
			if err := topology.ValidateLogName(name); err != nil {
				return nil, withExitStatus(exitUsage, err)
			}
			add(cluster.ForLog(name))
			continue
		}
		list, err := cluster.ListLogRecords(command.Context(), name)
		if err != nil {
			return nil, withExitStatus(exitRefused, err)
		}
		warnOfIncompleteList(command, list)
		matches := slices.DeleteFunc(list.Logs, func(log admin.LogSummary) bool { return skipsDefault && isDefaultLog(log.Name) })
		if len(matches) == 0 {
			return nil, withExitStatus(exitRefused, fmt.Errorf("no log matches the pattern %q; 'epochlog log list' shows the logs", name))
		}
		for _, log := range matches {
			add(cluster.ForLogID(log.Name, log.ID))
		}
	}
	return logs, nil
}

// visitLogs calls visit for each log, for several at once, and returns the errors by index. Each names its log.
func visitLogs(logs []*admin.Client, visit func(index int, log *admin.Client) error) []error {
	failures := make([]error, len(logs))
	var group errgroup.Group
	group.SetLimit(maxConcurrentLogs)
	for index, log := range logs {
		group.Go(func() error {
			failures[index] = nameLogInError(log, visit(index, log))
			return nil
		})
	}
	_ = group.Wait() // No function fails.
	return failures
}

func nameLogInError(log *admin.Client, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("log %s: %w", log.GetLogName(), explainLogError(err, log.GetLogName()))
}

// changeBuilder returns the change of one log.
type changeBuilder func(log *admin.Client) (topology.Change, error)

// logChange is the part of one log in a change of several, and its --json output.
type logChange struct {
	Name string `json:"name"`
	*changeReport
	Error string `json:"error,omitempty"`

	change topology.Change
}

// runChangeOnLogs is runChange for several logs. It plans all changes, and commits none if a plan is refused. It asks at most once.
func (f *changeFlags) runChangeOnLogs(command *cobra.Command, logs []*admin.Client, buildChange changeBuilder) error {
	if f.ifEpoch != 0 && len(logs) > 1 {
		return newUsageError("--if-epoch needs a single log, since each has its own epochs, but %d are selected", len(logs))
	}
	if f.ifLogID != 0 && len(logs) > 1 {
		return newUsageError("--if-log-id needs a single log, but %d are selected", len(logs))
	}
	pinned, err := f.pinLog(logs[0])
	if err != nil {
		return err
	}
	logs[0] = pinned
	changes := make([]logChange, len(logs))
	if err := errors.Join(visitLogs(logs, func(index int, log *admin.Client) (err error) {
		changes[index], err = f.planLogChange(command.Context(), log, buildChange)
		return err
	})...); err != nil {
		return withExitStatus(exitRefused, fmt.Errorf("nothing was changed:\n%w", err))
	}
	var copies []admin.PlannedCopy
	for _, planned := range changes {
		copies = append(copies, planned.PlannedCopies...)
	}
	if err := admin.CheckCopySpace(copies); err != nil {
		return withExitStatus(exitRefused, fmt.Errorf("nothing was changed: for these %d logs together, %w", len(logs), err))
	}
	if f.dryRun {
		return printReport(command, map[string]any{"logs": changes}, func(output io.Writer) { writeLogChanges(output, changes, true) })
	}
	isConfirmed, _ := command.Flags().GetBool(yesFlag)
	isShown := !isConfirmed && slices.ContainsFunc(changes, func(planned logChange) bool { return len(planned.Risks) > 0 })
	if isShown {
		for _, planned := range changes {
			if !planned.AlreadyDone {
				writePlan(command.ErrOrStderr(), planned.Name+": ", planned.Outcome)
			}
		}
		if err := confirmPlan(command); err != nil {
			return err
		}
	}
	failures := visitLogs(logs, func(index int, log *admin.Client) error {
		outcome, err := log.Submit(command.Context(), changes[index].change)
		changes[index].changeReport = nil
		if err == nil {
			changes[index].changeReport = &changeReport{Outcome: outcome}
		}
		return classifyChangeError(err)
	})
	if err := printText(command, func(output io.Writer) { writeLogChanges(output, changes, !isShown) }); err != nil {
		return err
	}
	return f.finishLogChanges(command, logs, changes, failures)
}

func (f *changeFlags) planLogChange(ctx context.Context, log *admin.Client, buildChange changeBuilder) (logChange, error) {
	change, err := buildChange(log)
	if err != nil {
		return logChange{}, err
	}
	change = f.applyTo(change)
	outcome, err := log.PlanChange(ctx, change)
	if err == nil && len(outcome.HistoryLoss) > 0 && !change.AllowHistoryLoss && !f.dryRun {
		err = topology.RefuseHistoryLoss(change.Name, outcome.HistoryLoss)
	}
	return logChange{Name: log.GetLogName(), changeReport: &changeReport{Outcome: outcome}, change: change}, err
}

// finishLogChanges waits for the committed changes, and reports the failures.
func (f *changeFlags) finishLogChanges(command *cobra.Command, logs []*admin.Client, changes []logChange, failures []error) error {
	isCommitted := func(entry logChange) bool { return entry.changeReport != nil }
	ctx, cancel := f.limitWait(command.Context())
	defer cancel()
	line := newProgressLine(command.ErrOrStderr())
	waitFailures := visitLogs(logs, func(index int, log *admin.Client) error {
		entry := changes[index]
		if !isCommitted(entry) || !f.isAwaited(entry.change, entry.Outcome) {
			return nil
		}
		progress, err := log.WaitForChange(ctx, entry.change, entry.Outcome, func(progress admin.Progress) {
			line.showText("waiting", entry.Name+": "+progress.Message)
		})
		entry.Progress = &progress
		return checkProgress(progress, err, fmt.Sprintf("epoch %d is committed and the change continues", entry.Epoch))
	})
	line.finish()
	status := exitRefused
	for index := range failures {
		failures[index] = cmp.Or(failures[index], waitFailures[index])
		if failures[index] != nil {
			changes[index].Error = failures[index].Error()
		}
		if getExitStatus(failures[index], exitError) == exitUnknown {
			status = exitUnknown
		}
	}
	if status == exitRefused && slices.ContainsFunc(changes, isCommitted) {
		status = exitError
	}
	err := withExitStatus(status, errors.Join(failures...))
	return errors.Join(err, printReport(command, map[string]any{"logs": changes}, func(output io.Writer) {
		for _, entry := range changes {
			if isCommitted(entry) && entry.Progress != nil && entry.Progress.Done {
				fmt.Fprintf(output, "%s: Done: %s\n", entry.Name, sanitizeText(entry.Progress.Message))
			}
		}
	}))
}

func writeLogChanges(output io.Writer, changes []logChange, withDetails bool) {
	for _, entry := range changes {
		if entry.changeReport != nil {
			fmt.Fprintf(output, "%s: ", entry.Name)
			writeOutcome(output, entry.Outcome, withDetails)
		}
	}
}
