package fence

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/postgres/commitcheck"
	"github.com/epochlog/epochlog/internal/postgres/dsn"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/pgserver"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// undecidedTimeout is how long the fence waits for the end of a shutdown or of a check.
	// It outlasts one attempt of the receiver, whose report may be that old.
	undecidedTimeout = 2 * dsn.DefaultConnectTimeout
	// reconnectTimeout is how long the fence of a silent server waits for the first report of a receiver.
	// One that has outlasted an outage of the log may have read an exception meanwhile.
	reconnectTimeout = 6 * wire.ReceiverReportInterval
)

// assessment is what is known of the old primary. Its UnverifiedReason is empty only if findMissingProof has found a proof that
// the log has each COMMIT that returned, apart from the Exceptions. Each of the stored Successors needs a proof too.
type assessment struct {
	*wire.ReceiverStatus
	view   *logview.View
	stored logview.SourceState
	// isUndecided is true if a receiver's next attempt or the end of a shutdown may supply the proof.
	isUndecided bool
	// needsReceiver is true if this process could not check the server, and a running receiver has not yet reported on it.
	needsReceiver bool
	// hasFailedProbe is true if the server has answered this process as a running one, and nothing could check it.
	hasFailedProbe bool
	// hasEnded is true if the server's timeline has ended in the log.
	hasEnded bool
	// hasAnswered is true if a receiver or this process has just logged in to the server.
	hasAnswered bool
}

// assessor assesses the old primary, before the fence is saved and again after the replay.
type assessor struct {
	logClient *client.Client
	options   Options
	// candidate is the replica to promote, or nil.
	candidate *replica
	// hadFence is true if an earlier fence was in force, after which any listed host may have been promoted.
	hadFence bool
	prober   prober
	// previous is the last result, or nil.
	previous *assessment
}

func (a *assessment) isStreaming() bool { return a.State == wire.ReceiverStreaming }

// isBlockedByLag reports whether the fence would be refused only because the streaming receiver has yet to save the WAL before its check.
// No other reason is reported and not stored.
func (a *assessment) isBlockedByLag(options Options) bool {
	checked := wire.ReceiverStatus{Exceptions: a.Exceptions, AcceptedNames: slices.Concat(options.AcceptedNames, a.AcceptedNames)}
	return a.UnverifiedReason != "" && a.UnpinnedReason == "" && !a.stored.IsUnverified && len(checked.ListUnaccepted()) == 0
}

// assessOldPrimary asks the receivers, the log and if necessary the servers.
func (s *assessor) assessOldPrimary(ctx context.Context) (*assessment, error) {
	reporter := s.logClient.NewReceiverReporter()
	defer reporter.Close()
	var pendingCheckID uint64
	// A running receiver gets half of the time to supply the proof. The rest is for saving the fence and for the replay.
	receiverDeadline := time.Now().Add(undecidedTimeout)
	if slices.Contains(s.options.AcceptedNames, logview.UnverifiedException) {
		receiverDeadline = time.Time{}
	} else if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		receiverDeadline = deadline.Add(-time.Until(deadline) / 2)
	}
	for startedAt := time.Now(); ; wait.Sleep(ctx, replayPollInterval) {
		report, err := queryReceivers(ctx, reporter, pendingCheckID)
		if err != nil {
			return nil, err
		}
		result := &assessment{ReceiverStatus: report}
		if result.view, result.stored, err = readStoredState(ctx, s.logClient); err != nil {
			return nil, err
		}
		if pendingCheckID = 0; result.hasNewCheck() && result.isBlockedByLag(s.options) && time.Now().Before(receiverDeadline) {
			pendingCheckID, startedAt = report.CheckID, time.Now() // A new check would wait for later WAL, and so never end under load.
			continue
		}
		if err := s.addFindings(ctx, result); errors.Is(err, client.ErrConflict) {
			continue
		} else if err != nil {
			return nil, err
		}
		elapsed := time.Since(startedAt)
		if result.needsReceiver && time.Now().Before(receiverDeadline) {
			continue
		} else if elapsed > undecidedTimeout || !result.isUndecided && elapsed >= s.getReportTimeout(result) {
			if err := result.storeFailedProbe(ctx, s.logClient); !errors.Is(err, client.ErrConflict) {
				s.previous = result
				return result, err
			}
		}
	}
}

// hasNewCheck reports whether a streaming receiver has checked the server for this assessment.
func (a *assessment) hasNewCheck() bool { return a.isStreaming() && a.CheckID != 0 }

// getReportTimeout returns how long a result that rests on silence waits for a receiver to contradict it.
func (s *assessor) getReportTimeout(result *assessment) time.Duration {
	switch hasReceiver := len(result.ListedHosts) > 0; {
	case result.hasAnswered || result.hasEnded && hasReceiver || result.UnverifiedReason != "":
	case s.previous == nil && !hasReceiver:
		return reconnectTimeout
	case s.previous != nil && s.previous.hasAnswered && hasReceiver: // The server may be silent only to this process.
		return pgserver.SettingsTimeout + wire.ReceiverReportInterval
	}
	return 0
}

// addFindings probes the servers that no receiver has just checked. It fails with client.ErrConflict if the log has grown.
func (s *assessor) addFindings(ctx context.Context, result *assessment) error {
	successorHosts, err := result.listSuccessorHosts(s.hadFence, s.candidate)
	if err != nil {
		return err
	}
	hosts := successorHosts
	if !result.hasNewCheck() {
		hosts = append(slices.Clip(hosts), result.stored.Host)
	}
	probes := s.prober.probeHosts(ctx, result.view, result.stored, hosts, s.previous != nil)
	if err := result.storeProbes(ctx, s.logClient, probes); err != nil {
		return fmt.Errorf("save the check of the old primary: %w", err)
	}
	if result.hasNewCheck() {
		if result.hasAnswered = true; result.UnpinnedReason != "" {
			result.setUnverified(false, "%s", describeUnpinned(result.Server, result.UnpinnedReason))
		}
	} else {
		result.addDetachedFindings(ctx, probes[result.stored.Host].Probe)
	}
	result.addSuccessorFindings(successorHosts, probes, s.candidate)
	result.addUncheckedChanges(s.options.DSN != "" && !result.hasNewCheck())
	return nil
}

func describeUnpinned(host, reason string) string {
	return fmt.Sprintf("%s is not pinned, so a reload could let its commits return after the fence: %s (shut it down with `pg_ctl stop`; %s)",
		host, reason, commitcheck.PinAdvice)
}

// queryReceivers returns the reply to a wire.ReceiverQuery once no check is running. It requests a new one if pendingCheckID is 0.
func queryReceivers(ctx context.Context, sink logview.ReportSink, pendingCheckID uint64) (*wire.ReceiverStatus, error) {
	report := &wire.ReceiverStatus{State: wire.ReceiverQuery, CheckID: pendingCheckID}
	for report.State == wire.ReceiverQuery {
		var err error
		if report, err = logview.QueryPrimary(ctx, sink, wire.ReceiverStatus{State: wire.ReceiverQuery, CheckID: report.CheckID}); err != nil {
			return nil, fmt.Errorf("ask the log's primary for the receiver's report: %w", err)
		}
	}
	return report, nil
}

func readStoredState(ctx context.Context, logClient *client.Client) (*logview.View, logview.SourceState, error) {
	view, err := OpenLastSection(ctx, logClient)
	if err != nil {
		return nil, logview.SourceState{}, err
	}
	stored, _, err := view.ReadSourceState(ctx)
	stored.Timeline = max(stored.Timeline, view.Last.Timeline)
	return view, stored, err
}

// storeProbes saves what the probes have found on the old primary and on promoted servers.
func (a *assessment) storeProbes(ctx context.Context, logClient *client.Client, probes map[string]hostProbe) error {
	for host, probe := range probes {
		if host != a.stored.Host && !probe.IsSuccessor {
			continue
		} else if err := probe.StoreResult(ctx, logview.RemoteLog{Client: logClient}, a.view, &a.stored); err != nil {
			return err
		}
	}
	return nil
}

// storeFailedProbe keeps a later fence from passing merely because the server has gone silent.
func (a *assessment) storeFailedProbe(ctx context.Context, logClient *client.Client) error {
	if !a.hasFailedProbe {
		return nil
	}
	return a.view.AppendUnobserved(ctx, logview.RemoteLog{Client: logClient}, a.stored)
}

// addDetachedFindings applies while no receiver can check the server on request.
func (a *assessment) addDetachedFindings(ctx context.Context, probe commitcheck.Probe) {
	stored := a.stored
	isUnobserved := stored.TakeUnobserved()
	a.addStoredExceptions(probe.Exceptions, stored.ExceptionNames)
	if len(a.ListedHosts) == 0 { // The list of a running receiver is newer.
		a.AcceptedNames = append(a.AcceptedNames, stored.AcceptedNames...)
	}
	a.hasAnswered = probe.IsSource || slices.Contains(a.CheckedHosts, stored.Host)
	if a.hasEnded = a.view.HasSourceShutDown(ctx, stored); a.hasEnded {
		a.UnverifiedReason = ""
	}
	if reason, isUndecided := a.findMissingProof(probe, isUnobserved); reason != "" {
		a.setUnverified(isUndecided, "%s", reason)
	}
}

// findMissingProof returns no reason only if each answer of the server has led to a complete check, the chain of checks is
// unbroken, and the server has shut down or is pinned.
func (a *assessment) findMissingProof(probe commitcheck.Probe, isUnobserved bool) (reason string, isUndecided bool) {
	host := cmp.Or(a.stored.Host, "the old primary")
	isStopping := pgserver.IsShuttingDown(probe.Err) || slices.Contains(a.StoppingHosts, host)
	switch isChecked := probe.IsSource && probe.Err == nil; {
	case pgserver.IsRecovering(probe.Err) && !slices.Contains(a.CheckedHosts, host):
		a.needsReceiver = a.UnverifiedReason == "" && len(a.ListedHosts) > 0
		return fmt.Sprintf("%s is in a recovery, after which it may commit; wait for its end, or stop that server: %v", host, probe.Err), true
	case slices.Contains(a.RefusingHosts, host):
		return host + " has answered the receiver, which could not check that its commits wait for the log",
			!pgserver.IsLoginRefused(probe.Err) && (!isChecked || len(probe.Exceptions) == 0)
	case isStopping && !a.hasEnded:
		return host + " is shutting down, and the log lacks its last checkpoint", true
	case probe.Err != nil && !isStopping && (probe.IsSource && !pgserver.IsLoginRefused(probe.Err) || !slices.Contains(a.CheckedHosts, host)):
		a.needsReceiver, a.hasFailedProbe = a.UnverifiedReason == "" && len(a.ListedHosts) > 0, !pgserver.IsRecovering(probe.Err)
		return fmt.Sprintf("neither a receiver nor this command could check that the commits of %s wait for the log: %v", host, probe.Err), true
	case isUnobserved:
		return host + " cannot be checked, and may have been restarted with other settings during an outage of the log, " +
			"or while it refused the checks", false
	case a.hasEnded:
		return "", false
	case a.stored.IsUnverified:
		return "the receiver's last check could not show that the commits of " + host + " wait for the log", false
	case probe.IsSource && probe.UnpinnedReason != "":
		return describeUnpinned(host, probe.UnpinnedReason), false
	case isChecked || a.stored.IsPinned:
		return "", false
	}
	return fmt.Sprintf("%s cannot be checked, and its settings may have changed unseen, since no check has found them on its command line (%s)",
		host, commitcheck.PinAdvice), false
}

// addStoredExceptions adds found, and the storedNames that it lacks.
func (a *assessment) addStoredExceptions(found []wire.AsyncException, storedNames []string) {
	for _, exception := range found {
		logview.AddException(a.ReceiverStatus, exception)
	}
	for _, name := range slices.Sorted(slices.Values(storedNames)) {
		reason := fmt.Sprintf("at the last check of %s, commits did not wait because of %q", a.stored.Host, name)
		if name == logview.UnverifiedException {
			reason = a.stored.Host + " was reloaded, restarted or changed after a receiver's last check, " +
				"and the log lacks WAL whose commits may not have waited " +
				"(a receiver can save it, after `epochlog postgres fence --lift` if the timeline is fenced)"
		}
		logview.AddException(a.ReceiverStatus, wire.AsyncException{Name: name, Reason: reason})
	}
}

// addUncheckedChanges ignores a single change if isLeftToReplica, which is checked after it has replayed that.
func (a *assessment) addUncheckedChanges(isLeftToReplica bool) {
	changes := a.stored.Changes
	if !a.hasEnded && (commitcheck.HasUnseenState(changes) || len(changes) > 0 && !isLeftToReplica) {
		a.setUnverified(a.isStreaming(),
			"the transaction at %s may have changed synchronous_commit of a role, database or subscription, and no check has followed it",
			changes[0].LSN)
	}
}

// addUncheckedTimeline applies if the replica follows a promoted server, which then is the old primary.
func (a *assessment) addUncheckedTimeline(timeline walformat.Timeline) {
	isUnpinned := func(successor logview.Successor) bool { return !successor.IsPinned }
	if timeline > a.stored.Timeline && (len(a.stored.Successors) == 0 || slices.ContainsFunc(a.stored.Successors, isUnpinned)) {
		a.setUnverified(false, "no receiver has checked the server of timeline %d, which the replica follows", timeline)
	}
}

// setUnverified keeps the first reason.
func (a *assessment) setUnverified(isUndecided bool, format string, values ...any) {
	if a.UnverifiedReason == "" {
		a.UnverifiedReason, a.isUndecided = fmt.Sprintf(format, values...), isUndecided
	}
}

// refuseUnaccepted gives the assessment both an UnverifiedReason and that exception, if it has either.
func (a *assessment) refuseUnaccepted(acceptedNames []string) error {
	if a.UnverifiedReason != "" {
		logview.AddException(a.ReceiverStatus, wire.AsyncException{Name: logview.UnverifiedException, Reason: a.UnverifiedReason})
	}
	for _, exception := range a.Exceptions {
		if exception.Name == logview.UnverifiedException {
			a.UnverifiedReason = exception.Reason
		}
	}
	return refuseExceptions("a fence may not stop the old primary's commits", a.Exceptions, acceptedNames)
}
