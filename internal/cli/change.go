package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/operations/provision"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/units"
)

// implicitWaitTimeout bounds the wait of a change that waits without --wait. It
// outlasts a failover.
const implicitWaitTimeout = 15 * time.Second

// changeFlags are the flags of every command that changes the configuration.
type changeFlags struct {
	// forbidsAppointment limits an override to the recovery of the witnesses.
	forbidsAppointment bool

	dryRun           bool
	wait             bool
	allowHistoryLoss bool
	ifEpoch          uint64
	ifLogID          uint64
	reason           string
	timeout          units.Duration
	// waitFor is the stage of a join at which the wait ends, or empty.
	waitFor string
	// isStep marks one step of a command that has shown and confirmed its whole plan.
	isStep bool
}

func addChangeFlags(command *cobra.Command) *changeFlags {
	flags := &changeFlags{}
	command.Flags().BoolVar(&flags.dryRun, "dry-run", false, "show the plan and change nothing")
	command.Flags().BoolVar(&flags.wait, "wait", false, "wait until the change has taken full effect; interrupting abandons nothing")
	command.Flags().Var(&flags.timeout, "timeout", "stop waiting after this time (default: never with --wait)")
	command.Flags().Lookup("timeout").DefValue = "" // Otherwise the help adds "(default 0s)".
	command.Flags().Uint64Var(&flags.ifEpoch, "if-epoch", 0, "refuse unless the current epoch is `N`")
	command.Flags().Uint64Var(&flags.ifLogID, ifLogIDFlag, 0, "refuse unless the log has this `ID`; --if-epoch needs it for any log but default")
	command.Flags().StringVar(&flags.reason, "reason", "", "`text` to record in the history")
	addYesFlag(command)
	addJSONFlag(command)
	command.PreRunE = func(command *cobra.Command, _ []string) error {
		if command.Flags().Changed("if-epoch") && flags.ifEpoch == 0 {
			return newUsageError("--if-epoch is 0, but epochs start at 1")
		}
		if command.Flags().Changed("wait-for") && flags.waitFor != stageCurrent && flags.waitFor != stageComplete {
			return newUsageError("--wait-for is %q, expected %s or %s", flags.waitFor, stageCurrent, stageComplete)
		}
		flags.wait = flags.wait || flags.waitFor != ""
		return nil
	}
	return flags
}

// The values of --wait-for.
const (
	stageCurrent  = "current"
	stageComplete = "complete"
)

// addJoinFlags is addChangeFlags for a change that makes a member join.
func addJoinFlags(command *cobra.Command) *changeFlags {
	flags := addChangeFlags(command)
	command.Flags().StringVar(&flags.waitFor, "wait-for", "", "wait until the node has reached a `stage`: current, or complete as with --wait")
	return flags
}

// defineChange completes a command whose whole job is the change that
// buildChange makes of its arguments.
func defineChange(command *cobra.Command, buildChange func(arguments []string) (topology.Change, error)) *cobra.Command {
	return addChangeFlags(command).bindChange(command, buildChange)
}

// defineHistoryChange is defineChange for a change that may remove the last copy of some records.
func defineHistoryChange(command *cobra.Command, buildChange func(arguments []string) (topology.Change, error)) *cobra.Command {
	flags := addChangeFlags(command)
	command.Flags().BoolVar(&flags.allowHistoryLoss, "allow-history-loss", false, "give up the last copy of records that a history window or a hold covers")
	return flags.bindChange(command, buildChange)
}

func (f *changeFlags) bindChange(command *cobra.Command, buildChange func(arguments []string) (topology.Change, error)) *cobra.Command {
	command.RunE = func(command *cobra.Command, arguments []string) error {
		change, err := buildChange(arguments)
		if err != nil {
			return withExitStatus(exitUsage, err)
		}
		logName := getHintLogName(command)
		if change.IsClusterWide() || change.Kind == topology.KindSetMember && change.Key == "sync_eligible" {
			if command.Flags().Changed(logFlag) {
				return newUsageError("%s belongs to all logs, so it takes no --log", change.Key)
			}
			logName = getDefaultHintLogName()
		}
		return runWithClusterClient(func(command *cobra.Command, client *admin.Client, _ []string) error {
			if !isLogPattern(logName) {
				return explainLogError(f.runChange(command, client.ForLog(logName), change, nil), logName)
			}
			logs, err := bindLogs(command, client, []string{logName}, false)
			if err != nil {
				return err
			}
			return f.runChangeOnLogs(command, logs, func(*admin.Client) (topology.Change, error) { return change, nil })
		})(command, arguments)
	}
	return command
}

// changeReport is the --json output of a change.
type changeReport struct {
	*admin.Outcome
	// OmittedConfiguration is always nil. It hides the Outcome's long field.
	OmittedConfiguration any `json:"configuration,omitempty"`
	// Bundle is what was written for a new host.
	Bundle *provision.Bundle `json:"bundle,omitempty"`
	// Progress is set if the command waited.
	Progress *admin.Progress `json:"progress,omitempty"`
}

// runChange is executeChange, followed by the JSON report if it is requested.
func (f *changeFlags) runChange(command *cobra.Command, client *admin.Client, change topology.Change, onCommit func(*changeReport) error) error {
	report, err := f.executeChange(command, client, change, onCommit)
	if report == nil || !isJSONRequested(command) {
		return err
	}
	return errors.Join(err, printJSON(command, report))
}

// executeChange confirms, commits and awaits a change, and prints its text
// report as it goes. It calls onCommit, if not nil, before it waits. It returns
// a report whenever the change was planned or committed, even with an error.
func (f *changeFlags) executeChange(command *cobra.Command, client *admin.Client, change topology.Change, onCommit func(*changeReport) error) (*changeReport, error) {
	client, err := f.pinLog(client)
	if err != nil {
		return nil, err
	}
	change = f.applyTo(change)
	outcome, isShown, err := f.commitChange(command, client, change)
	if err != nil {
		return nil, err
	}
	report := &changeReport{Outcome: outcome}
	writeText := func(output io.Writer) {
		fmt.Fprint(output, describeLogPrefix(client))
		writeOutcome(output, outcome, !isShown && !f.isStep)
	}
	if err := printText(command, writeText); err != nil || f.dryRun {
		return report, err
	}
	if onCommit != nil {
		if err := onCommit(report); err != nil {
			return report, err
		}
	}
	if !f.isAwaited(change, outcome) {
		return report, nil
	}
	return report, f.awaitChange(command, client, change, report)
}

// pinLog binds client to the log of --if-log-id. A later log of the same name counts its epochs anew, so --if-epoch alone could match it.
func (f *changeFlags) pinLog(client *admin.Client) (*admin.Client, error) {
	switch name := client.GetLogName(); {
	case f.ifLogID != 0 && isDefaultLog(name):
		return nil, newUsageError("--if-log-id is %d, but this change concerns the log default, whose ID is 0", f.ifLogID)
	case f.ifLogID != 0:
		return client.ForLogID(name, ids.LogID(f.ifLogID)), nil
	case f.ifEpoch != 0 && !isDefaultLog(name):
		return nil, newUsageError("--if-epoch needs --if-log-id, since a later log named %s would have the same epochs; "+
			"'epochlog status --log %[1]s --json' shows both, as epoch and log_id", name)
	}
	return client, nil
}

// applyTo returns change with the fields that the flags set.
func (f *changeFlags) applyTo(change topology.Change) topology.Change {
	change.IfEpoch, change.Reason, change.AllowHistoryLoss = ids.Epoch(f.ifEpoch), f.reason, f.allowHistoryLoss
	return change
}

func (f *changeFlags) isAwaited(change topology.Change, outcome *admin.Outcome) bool {
	growsCommitSet := change.Key == "sync_standbys" && len(outcome.Configuration.CommitSet) <= outcome.Configuration.Policy.SyncStandbys
	retiresArchive := change.Key == "archive_url" && outcome.Configuration.Archive.RetiringEpoch != 0
	spansSites := change.Key == "sync_sites" && outcome.Configuration.Policy.SyncSites > 1
	return f.wait || isAwaitedByDefault(change.Kind) || growsCommitSet || spansSites || retiresArchive ||
		change.Key == "archive_key" || admin.RevokesActiveName(change, outcome.Configuration)
}

// describeLogPrefix starts a line about a change, since the environment may have chosen its log.
func describeLogPrefix(client *admin.Client) string {
	if isDefaultLog(client.GetLogName()) {
		return ""
	}
	return client.GetLogName() + ": "
}

// printText is printReport for a command that prints its JSON later, at once.
func printText(command *cobra.Command, writeText func(io.Writer)) error {
	if isJSONRequested(command) {
		return nil
	}
	return printReport(command, nil, writeText)
}

// isAwaitedByDefault reports whether a change commits only an intent, or has an
// effect that the next command is likely to depend on.
func isAwaitedByDefault(kind topology.Kind) bool {
	return kind == topology.KindRemoveStandby || kind == topology.KindRequestSwitchover || kind == topology.KindTrim ||
		kind == topology.KindUnfenceWriters ||
		kind == topology.KindDrainNode || kind == topology.KindSetDatabase || kind == topology.KindFinalizeUpgrade ||
		kind.IsOverride() || kind.ConcernsGrants()
}

// commitChange asks for confirmation if the plan has risks. isShown is true if
// it showed the plan.
func (f *changeFlags) commitChange(command *cobra.Command, client *admin.Client, change topology.Change) (outcome *admin.Outcome, isShown bool, err error) {
	ctx, submit := command.Context(), client.Submit
	isConfirmed, _ := command.Flags().GetBool(yesFlag)
	// Trimming is an application's routine, and its argument names what it destroys.
	isConfirmed = isConfirmed || f.isStep || change.Kind == topology.KindTrim && !change.AllowHistoryLoss && !isTerminal(command.InOrStdin())
	if f.dryRun || !isConfirmed || f.forbidsAppointment {
		if outcome, err = client.PlanChange(ctx, change); err != nil || f.dryRun {
			return outcome, false, classifyChangeError(err)
		}
		if f.forbidsAppointment && outcome.Evidence != nil {
			return nil, false, withExitStatus(exitRefused, fmt.Errorf("--appointee is empty, but the override now appoints %s; repeat the dry run", outcome.Evidence.Appointee))
		}
		if len(outcome.HistoryLoss) > 0 && !change.AllowHistoryLoss {
			return nil, false, withExitStatus(exitRefused, topology.RefuseHistoryLoss(change.Name, outcome.HistoryLoss))
		}
		if isShown = len(outcome.Risks) > 0; isShown {
			writePlan(command.ErrOrStderr(), describeLogPrefix(client), outcome)
			if err := confirmPlan(command); err != nil {
				return nil, true, err
			}
		}
		if change.Kind.IsOverride() {
			change, isShown = bindOverride(change, outcome), false
			if f.ifEpoch == 0 {
				submit = client.SubmitAcrossTrims
			}
		}
	}
	outcome, err = submit(ctx, change)
	return outcome, isShown, classifyChangeError(err)
}

// bindOverride returns change restricted to the confirmed plan, since the nodes' reports can differ without a new epoch.
func bindOverride(change topology.Change, plan *admin.Outcome) topology.Change {
	change.IfEpoch = plan.PreviousEpoch
	if plan.Evidence != nil {
		change.Name, change.Offset = plan.Evidence.Appointee, plan.Evidence.EndOffset
		return change
	}
	change.Value = topology.AppointNobody
	if !plan.GivesUpEpochs { // That kind is refused if the node with the lost epochs stops answering.
		change.Kind = topology.KindTrustDisks
	}
	return change
}

// confirmPlan never reads a script's stdin, which may stay open or hold its data.
func confirmPlan(command *cobra.Command) error {
	if isConfirmed, _ := command.Flags().GetBool(yesFlag); !isConfirmed && !isTerminal(command.InOrStdin()) {
		return withExitStatus(exitRefused,
			errors.New("this change needs confirmation and stdin is not a terminal, so nothing was changed; pass --yes to confirm it"))
	}
	return confirmAction(command, "Proceed?")
}

func classifyChangeError(err error) error {
	switch {
	case errors.Is(err, admin.ErrUnknown):
		return withExitStatus(exitUnknown, err)
	case errors.Is(err, admin.ErrRefused):
		return withExitStatus(exitRefused, err)
	default:
		return err
	}
}

// limitWait returns the context of the wait for a change.
func (f *changeFlags) limitWait(ctx context.Context) (context.Context, context.CancelFunc) {
	if f.timeout == 0 && f.wait {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, cmp.Or(time.Duration(f.timeout), implicitWaitTimeout))
}

func (f *changeFlags) awaitChange(command *cobra.Command, client *admin.Client, change topology.Change, report *changeReport) error {
	ctx, cancel := f.limitWait(command.Context())
	defer cancel()
	line := newProgressLine(command.ErrOrStderr())
	waitForChange := client.WaitForChange
	if f.waitFor == stageCurrent {
		waitForChange = client.WaitUntilCurrent
	}
	progress, err := waitForChange(ctx, change, report.Outcome, func(progress admin.Progress) { showChangeProgress(line, progress) })
	line.finish()
	report.Progress = &progress
	return reportProgress(command, progress, err, fmt.Sprintf("epoch %d is committed and the change continues", report.Epoch))
}

// checkProgress returns the error of a wait that ended with progress and err. committed says what holds if it was cut short.
func checkProgress(progress admin.Progress, err error, committed string) error {
	switch {
	case progress.Abandoned:
		return errors.New(progress.Message)
	case err != nil:
		return withExitStatus(exitUnknown, fmt.Errorf("stopped waiting, but %s: %s", committed, progress.Message))
	default:
		return nil
	}
}

// reportProgress is checkProgress, and prints the end of a wait that succeeded.
func reportProgress(command *cobra.Command, progress admin.Progress, err error, committed string) error {
	if err := checkProgress(progress, err, committed); err != nil {
		return err
	}
	return printText(command, func(output io.Writer) {
		fmt.Fprintf(output, "Done: %s\n", sanitizeText(progress.Message))
	})
}

func showChangeProgress(line *progressLine, progress admin.Progress) {
	member := progress.Copying
	if member != nil && member.Backfill != nil {
		totalBytes := *member.RetainedBytes + member.Backfill.MissingBytes
		line.showBar(member.Name+" is current; copying history", totalBytes-member.Backfill.RemainingBytes, totalBytes, member.Backfill.String())
		return
	}
	if member == nil || member.Current || member.LagBytes == nil || member.ReceiveBytesPerSecond == nil {
		line.showStage(progress.Message)
		return
	}
	timeLeft := "not gaining on the primary"
	if member.CatchUpSeconds != nil {
		timeLeft = admin.FormatSeconds(*member.CatchUpSeconds) + " left"
	} else if *member.ReceiveBytesPerSecond == 0 || *member.LagBytes == 0 {
		timeLeft = "time left unknown"
	}
	remainingBytes, sources := int64(*member.LagBytes), ""
	if len(member.CatchUpSources) > 0 {
		sources = " from " + strings.Join(member.CatchUpSources, ", ")
	}
	line.showBar("copying to "+member.Name, *member.RetainedBytes, *member.RetainedBytes+remainingBytes,
		fmt.Sprintf("%s to go%s, %s, %s", units.FormatBytes(remainingBytes), sources, admin.FormatRate(*member.ReceiveBytesPerSecond), timeLeft))
}
