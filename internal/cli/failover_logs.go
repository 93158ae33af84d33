package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/units"
)

const (
	// planReplyTimeout is long, because a plan counts a node that misses it as lost.
	planReplyTimeout = 5 * time.Second
	// lossReadTimeout bounds the reads that locate the loss of one log.
	lossReadTimeout = 5 * time.Second
	// maxConcurrentLossReads is high because a read may first wait for a lost node.
	maxConcurrentLossReads = 64
	// recoveryWaitTimeout is implicitWaitTimeout for many logs.
	recoveryWaitTimeout = 2 * time.Minute
)

// runRecovery is `failover` with a pattern.
func runRecovery(command *cobra.Command, cluster *admin.Client, flags *changeFlags, kind topology.Kind, planPath string) error {
	for _, name := range []string{"appointee", "min-offset", "if-epoch", ifLogIDFlag} {
		if command.Flags().Changed(name) {
			return newUsageError("--%s needs a single log; with a pattern, pass the output of --dry-run --json as --plan", name)
		}
	}
	plan, err := getRecoveryPlan(command, cluster, kind, planPath)
	if err != nil {
		return withExitStatus(exitRefused, err)
	}
	if flags.dryRun {
		return printReport(command, plan, func(output io.Writer) {
			writeRecoveryPlan(output, plan)
			fmt.Fprintln(output, "Dry run, nothing changed.")
		})
	}
	writeRecoveryPlan(command.ErrOrStderr(), plan)
	if len(plan.Logs) > 0 {
		if err := confirmPlan(command); err != nil {
			return err
		}
		current, err := planRecovery(command, cluster, kind)
		if err != nil {
			return withExitStatus(exitRefused, err)
		}
		plan.RestrictTo(current)
	}
	commitErr := cluster.ExecuteRecovery(command.Context(), plan, flags.reason)
	waitErr := awaitRecovery(command, cluster, flags, plan)
	status := exitError
	switch {
	case len(plan.Logs) == 0:
		status = exitRefused
	case waitErr != nil || errors.Is(commitErr, admin.ErrUnknown):
		status = exitUnknown
	}
	return errors.Join(withExitStatus(status, listRecoveryFailures(plan)),
		printReport(command, plan, func(output io.Writer) { writeRecoveryResult(output, plan) }))
}

func planRecovery(command *cobra.Command, cluster *admin.Client, kind topology.Kind) (*admin.RecoveryPlan, error) {
	replyTimeout := cluster.ReplyTimeout
	cluster.ReplyTimeout = planReplyTimeout
	defer func() { cluster.ReplyTimeout = replyTimeout }()
	return cluster.PlanRecovery(command.Context(), getLogName(command), kind)
}

func getRecoveryPlan(command *cobra.Command, cluster *admin.Client, kind topology.Kind, planPath string) (*admin.RecoveryPlan, error) {
	if command.Flags().Changed("plan") {
		return loadRecoveryPlan(command, cluster, kind, planPath)
	}
	plan, err := planRecovery(command, cluster, kind)
	if err != nil {
		return nil, err
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentLossReads)
	for _, log := range plan.Logs {
		planned := log.Override
		if planned != nil && planned.ReadableOffset > 0 && len(planned.MissingRanges) == 0 && (planned.HasDatabase || planned.LostAfter.IsZero()) {
			group.Go(func() error {
				if err := locateLoss(command, log.Name, planned); err != nil {
					return fmt.Errorf("log %s: %w", log.Name, err)
				}
				return nil
			})
		}
	}
	if err := group.Wait(); err != nil { // An unreadable log still needs its override.
		printProgress(command, "warning: some losses are given only as offsets: %v", err)
	}
	return plan, nil
}

func loadRecoveryPlan(command *cobra.Command, cluster *admin.Client, kind topology.Kind, path string) (*admin.RecoveryPlan, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("--plan: %w", err)
	}
	plan := &admin.RecoveryPlan{}
	if err := json.Unmarshal(content, plan); err != nil {
		return nil, fmt.Errorf("--plan %s is not the output of --dry-run --json: %w", path, err)
	}
	status, err := cluster.GetStatus(command.Context())
	if err != nil {
		return nil, err
	}
	if plan.Cluster != status.Cluster || plan.Kind != kind {
		return nil, fmt.Errorf("--plan %s has the cluster %q and the kind %q, expected %q and %q",
			path, plan.Cluster, plan.Kind, status.Cluster, kind)
	}
	for index := range plan.Logs {
		log := &plan.Logs[index]
		log.Error = ""
		if !topology.MatchLogPattern(getLogName(command), log.Name) {
			return nil, fmt.Errorf("--plan %s lists the log %q, which --log %q does not match", path, log.Name, getLogName(command))
		}
		if log.Epoch == 0 || log.Override != nil && log.Override.Appointee == "" {
			return nil, fmt.Errorf("--plan %s lacks the appointee or the epoch of the log %q", path, log.Name)
		}
	}
	return plan, nil
}

// locateLoss completes planned from the last records that its appointee serves.
func locateLoss(command *cobra.Command, logName string, planned *admin.PlannedOverride) error {
	options, err := loadClientOptions(command)
	if err != nil {
		return err
	}
	options.Log = logName
	logClient, err := client.New(options)
	if err != nil {
		return err
	}
	defer logClient.Close()
	ctx, cancel := context.WithTimeout(command.Context(), lossReadTimeout)
	defer cancel()
	if planned.LostAfter.IsZero() {
		last := planned.ReadableOffset - 1
		reader := logClient.NewReader(client.ReadOptions{From: &last, Count: 1, Node: planned.Appointee, AllowUnconfirmed: true})
		defer reader.Close()
		record, err := reader.Next(ctx)
		if err != nil {
			return err
		}
		planned.LostAfter = record.Time.UTC().Truncate(time.Millisecond)
	}
	if !planned.HasDatabase {
		return nil
	}
	view, err := logview.OpenView(ctx, logClient, logview.Source{Node: planned.Appointee, AllowStale: true})
	if err != nil {
		return err
	}
	end, err := view.FindEndBefore(ctx, planned.ReadableOffset)
	if err == nil {
		planned.LostAfterLSN = end.LSN.String()
	}
	return err
}

func awaitRecovery(command *cobra.Command, cluster *admin.Client, flags *changeFlags, plan *admin.RecoveryPlan) error {
	limits := *flags
	if !limits.wait && limits.timeout == 0 {
		limits.timeout = units.Duration(recoveryWaitTimeout)
	}
	ctx, cancel := limits.limitWait(command.Context())
	defer cancel()
	line := newProgressLine(command.ErrOrStderr())
	defer line.finish()
	return cluster.WaitForRecovery(ctx, getLogName(command), plan, func(pendingCount int) {
		line.showText("waiting", fmt.Sprintf("waiting for %d log(s) to accept writes", pendingCount))
	})
}

func listRecoveryFailures(plan *admin.RecoveryPlan) error {
	var failures []string
	for _, log := range plan.Blocked {
		failures = append(failures, log.Name+": "+log.Reason)
	}
	for _, log := range plan.Logs {
		if log.Error != "" {
			failures = append(failures, log.Name+": "+log.Error)
		}
	}
	if len(failures) == 0 {
		return nil
	}
	return fmt.Errorf("%d log(s) were not recovered; repeat the command for a new plan:\n%s", len(failures), strings.Join(failures, "\n"))
}

func writeRecoveryPlan(output io.Writer, plan *admin.RecoveryPlan) {
	fmt.Fprintf(output, "Plan: change %d log(s); %d accept writes already, and %d are blocked\n",
		len(plan.Logs), plan.WritableCount, len(plan.Blocked))
	rows := [][]string{{"  LOG", "NEW PRIMARY", "MAY LOSE WHAT WAS SAVED AFTER", "FROM OFFSET", "FROM LSN", "KNOWN LOST", "SYNC STANDBYS"}}
	var notes [][]string
	isNoted := map[string]bool{}
	addCaution := func(subject, text string) {
		if !isNoted[subject] && text != "" {
			notes, isNoted[subject] = append(notes, []string{"  Caution:", text}), true
		}
	}
	for _, log := range plan.Logs {
		row := []string{"  " + log.Name, "-", "-", "-", "-", "-", fmt.Sprint(log.PreviousSyncStandbys)}
		if planned := log.Override; planned != nil {
			row[1], row[2], row[3] = planned.Appointee, formatLossTime(planned.LostAfter), fmt.Sprint(planned.EndOffset)
			row[4] = cmp.Or(planned.LostAfterLSN, "-")
			row[5] = fmt.Sprint(planned.KnownSavedOffset-min(planned.KnownSavedOffset, planned.EndOffset), " records")
			if len(planned.MissingRanges) > 0 {
				row[2] = "older records too"
				addCaution("log "+log.Name, fmt.Sprintf("%s also loses %s, unless a node that has them returns", log.Name, topology.FormatRanges(planned.MissingRanges)))
			}
			addCaution("", "lost offsets are used again, and conditional appends that name only an offset wait for 'epochlog trust-offsets'")
			addCaution("node "+planned.FormerPrimary, planned.Warning)
		}
		if count := log.SyncStandbys; count != nil {
			row[6] += fmt.Sprint(" -> ", *count)
			addCaution(fmt.Sprint(*count),
				fmt.Sprintf("with sync_standbys = %d, a write is saved on %d disk(s) until you raise it again", *count, *count+1))
		}
		rows = append(rows, row)
	}
	if len(plan.Logs) > 0 {
		writeTable(output, rows)
	}
	for _, log := range plan.Blocked {
		notes = append(notes, []string{"  Blocked:", log.Name + ": " + log.Reason})
	}
	writeTable(output, notes)
}

func formatLossTime(lostAfter time.Time) string {
	if lostAfter.IsZero() {
		return "?"
	}
	age := max(0, time.Since(lostAfter))
	return fmt.Sprintf("%s (%s ago)", lostAfter.Format("2006-01-02T15:04:05.000Z07:00"), admin.FormatSeconds(age.Seconds()))
}

func writeRecoveryResult(output io.Writer, plan *admin.RecoveryPlan) {
	recoveredCount := 0
	for _, log := range plan.Logs {
		if log.Error == "" {
			recoveredCount++
		}
		if log.SyncStandbys != nil {
			fmt.Fprintf(output, "Once its standbys are back: epochlog policy set --log %s sync_standbys %d\n",
				sanitizeText(log.Name), log.PreviousSyncStandbys)
		}
	}
	fmt.Fprintf(output, "Done: recovered %d of the plan's %d log(s)\n", recoveredCount, len(plan.Logs))
}
