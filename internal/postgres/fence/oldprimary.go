package fence

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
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
	// probeConnectTimeout is the default connect_timeout for the old primary. A silent one delays the fence by it.
	probeConnectTimeout = 2 * time.Second
	// undecidedTimeout is how long the fence waits for the end of a shutdown or of a check.
	// It outlasts one attempt of the receiver, whose report may be that old.
	undecidedTimeout = 2 * dsn.DefaultConnectTimeout
	// reconnectTimeout is how long the fence of a silent server waits for the first report of a receiver.
	// One that has outlasted an outage of the log may have read an exception meanwhile.
	reconnectTimeout = 6 * wire.ReceiverReportInterval
)

// assessment is what is known of the old primary. Its UnverifiedReason is empty only if one of these proves that the
// log has each COMMIT that returned, apart from the Exceptions:
//
//   - A receiver or this process has just checked the server.
//   - Its timeline has ended in the log, which has its shutdown checkpoint.
//   - It was pinned at the last stored check, and the log has no later change of its catalog.
//
// Each of the stored Successors needs a proof too.
type assessment struct {
	*wire.ReceiverStatus
	stored logview.SourceState
	// isUndecided is true if a receiver's next attempt or the end of a shutdown may supply the proof.
	isUndecided bool
	// needsReceiver is true if this process could not check the server, and a running receiver has not yet reported on it.
	needsReceiver bool
	// hasEnded is true if the server's timeline has ended in the log.
	hasEnded bool
	// checkedAt is when the streaming receiver's check was requested, or else when the probes ended. Later WAL is not scanned.
	checkedAt time.Time
	// unsavedChangeLSN is that of commitcheck.Probe.
	unsavedChangeLSN walformat.LSN
}

// hostProbe is the result of probeHost.
type hostProbe struct {
	commitcheck.Probe
	// standbyStartedAt is the start time of a standby of the log's database that has answered, or empty.
	standbyStartedAt string
}

func (a *assessment) isStreaming() bool { return a.State == wire.ReceiverStreaming }

// isBlockedByLag reports whether the fence would be refused only because the streaming receiver has yet to save the WAL before its check.
// No other reason is reported and not stored.
func (a *assessment) isBlockedByLag(options Options) bool {
	checked := wire.ReceiverStatus{Exceptions: a.Exceptions, AcceptedNames: slices.Concat(options.AcceptedNames, a.AcceptedNames)}
	return a.UnverifiedReason != "" && !a.stored.IsUnverified && len(checked.ListUnaccepted()) == 0
}

// assessOldPrimary asks the receivers, the log and if necessary the servers. candidate may be nil.
func assessOldPrimary(ctx context.Context, logClient *client.Client, options Options, candidate *replica) (assessment, error) {
	reporter := logClient.NewReceiverReporter()
	defer reporter.Close()
	var probes map[string]hostProbe
	var pendingCheckID uint64
	var requestedAt time.Time
	// A running receiver gets half of the time to supply the proof. The rest is for saving the fence and for the replay.
	receiverDeadline := time.Now().Add(undecidedTimeout)
	if slices.Contains(options.AcceptedNames, logview.UnverifiedException) {
		receiverDeadline = time.Time{}
	} else if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		receiverDeadline = deadline.Add(-time.Until(deadline) / 2)
	}
	for startedAt := time.Now(); ; wait.Sleep(ctx, replayPollInterval) {
		if pendingCheckID == 0 {
			requestedAt = time.Now()
		}
		report, err := queryReceivers(ctx, reporter, pendingCheckID)
		if err != nil {
			return assessment{}, err
		}
		view, stored, err := readStoredState(ctx, logClient)
		if err != nil {
			return assessment{}, err
		}
		result := assessment{ReceiverStatus: report, stored: stored}
		successorHosts, err := result.listSuccessorHosts(view, candidate)
		if err != nil {
			return assessment{}, err
		}
		hosts, isDetached := successorHosts, !result.isStreaming() || report.CheckID == 0
		if pendingCheckID = 0; isDetached {
			hosts = append(slices.Clip(hosts), stored.Host)
		} else if result.isBlockedByLag(options) && time.Now().Before(receiverDeadline) {
			pendingCheckID, startedAt = report.CheckID, time.Now() // A new check would wait for later WAL, and so never end under load.
			continue
		}
		probes = probeHosts(ctx, view, stored, options, hosts, probes)
		if err := result.storeProbes(ctx, logClient, view, probes); errors.Is(err, client.ErrConflict) {
			continue
		} else if err != nil {
			return assessment{}, fmt.Errorf("save the check of the old primary: %w", err)
		}
		probe := probes[stored.Host].Probe
		if result.checkedAt = requestedAt; isDetached {
			result.checkedAt, result.unsavedChangeLSN = time.Now(), probe.UnsavedChangeLSN
			result.hasEnded = view.HasSourceShutDown(ctx, result.stored)
			result.addDetachedFindings(probe)
		}
		result.addSuccessorFindings(successorHosts, probes, candidate)
		result.addUncheckedChanges(isDetached && options.DSN != "")
		isReportMissing := isDetached && len(report.ListedHosts) == 0 && !probe.IsSource && result.UnverifiedReason == ""
		elapsed := time.Since(startedAt)
		if result.needsReceiver && time.Now().Before(receiverDeadline) {
			continue
		} else if elapsed > undecidedTimeout || !result.isUndecided && (!isReportMissing || elapsed > reconnectTimeout) {
			return result, nil
		}
	}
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

// probeHosts checks hosts at once, so that all silent ones together cost one timeout.
// It repeats no login that previous shows as refused, since each refusal fills the server's log.
func probeHosts(
	ctx context.Context, view *logview.View, stored logview.SourceState, options Options, hosts []string, previous map[string]hostProbe,
) map[string]hostProbe {
	results := make([]hostProbe, len(hosts))
	var probing sync.WaitGroup
	for index, host := range hosts {
		if results[index] = previous[host]; !pgserver.IsLoginRefused(results[index].Err) {
			probing.Go(func() { results[index] = probeHost(ctx, view, stored, options, host) })
		}
	}
	probing.Wait()
	probes := make(map[string]hostProbe)
	for index, host := range hosts {
		probes[host] = results[index]
	}
	return probes
}

// probeHost connects to hostID, which has the form of stored.Host.
func probeHost(ctx context.Context, view *logview.View, stored logview.SourceState, options Options, hostID string) (probe hostProbe) {
	address, _, _ := strings.Cut(hostID, " on ")
	name, port, err := net.SplitHostPort(address)
	if err != nil {
		return probe // A log of an earlier release stores no host.
	}
	connectionString := dsn.SetParameter(dsn.SetAddress(options.DSN, name, port), "target_session_attrs", "any")
	if options.DSN == "" && stored.User != "" {
		connectionString = dsn.SetParameter(connectionString, "user", stored.User)
	}
	hosts, err := dsn.Parse(connectionString)
	if err != nil {
		probe.Err = err
		return probe
	}
	host := pgserver.Host{Host: hosts[0]}
	if pgserver.IdentifyHost(host) != hostID { // It is a loopback address of another machine.
		return probe
	}
	host.ApplicationName, host.FallbackTimeout = fenceApplicationName, probeConnectTimeout
	conn, err := host.ConnectPhysical(ctx)
	if err != nil {
		if pgserver.MayBePrimary(err) {
			probe.Err = err
		}
		return probe
	}
	defer func() { _ = conn.Close(ctx) }()
	receiverName := cmp.Or(stored.ApplicationName, options.ApplicationName)
	checked := &pgserver.Server{Conn: conn, Host: host}
	probe.Probe = commitcheck.ProbeServer(ctx, view, stored, checked, receiverName, options.DSN != "" || hostID != stored.Host)
	probe.ScanUnsavedWAL(ctx, view, checked)
	if len(stored.Successors) > 0 && checked.SystemID == view.SystemID && conn.ParameterStatus("in_hot_standby") == "on" {
		probe.standbyStartedAt, _ = checked.QueryValue(ctx, pgserver.StartTimeQuery) // Without it, only a pin is proof.
	}
	return probe
}

// storeProbes saves what the probes have found on the old primary and on promoted servers.
func (a *assessment) storeProbes(ctx context.Context, logClient *client.Client, view *logview.View, probes map[string]hostProbe) error {
	for host, probe := range probes {
		if host != a.stored.Host && !probe.IsSuccessor {
			continue
		} else if err := probe.StoreResult(ctx, logview.RemoteLog{Client: logClient}, view, &a.stored); err != nil {
			return err
		}
	}
	return nil
}

// addDetachedFindings applies while no receiver can check the server on request.
func (a *assessment) addDetachedFindings(probe commitcheck.Probe) {
	host := cmp.Or(a.stored.Host, "the old primary")
	a.addStoredExceptions(probe.Exceptions, a.stored.ExceptionNames)
	if len(a.ListedHosts) == 0 { // The list of a running receiver is newer.
		a.AcceptedNames = append(a.AcceptedNames, a.stored.AcceptedNames...)
	}
	if a.hasEnded {
		a.UnverifiedReason = ""
	}
	isStopping := pgserver.IsShuttingDown(probe.Err) || slices.Contains(a.StoppingHosts, host)
	switch isChecked := probe.IsSource && probe.Err == nil; {
	case slices.Contains(a.RefusingHosts, host):
		a.setUnverified(!pgserver.IsLoginRefused(probe.Err) && !isChecked,
			"%s has answered the receiver, which could not check that its commits wait for the log", host)
	case isStopping && !a.hasEnded:
		a.setUnverified(true, "%s is shutting down, and the log lacks its last checkpoint", host)
	case probe.Err != nil && !isStopping && !slices.Contains(a.CheckedHosts, host):
		a.needsReceiver = a.UnverifiedReason == "" && len(a.ListedHosts) > 0
		a.setUnverified(true, "neither a receiver nor this command could check that the commits of %s wait for the log: %v", host, probe.Err)
	case a.hasEnded:
	case a.stored.IsUnverified:
		a.setUnverified(false, "the receiver's last check could not show that the commits of %s wait for the log", host)
	case !isChecked && !a.stored.IsPinned:
		a.setUnverified(false, "%s cannot be checked, and its settings may have changed unseen, "+
			"since no check has found them on its command line (%s)", host, commitcheck.PinAdvice)
	}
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

// recheckOldPrimary finds a setting that has changed while the fence waited. A failover often stops or restarts
// the old primary at this point, so it needs no new proof.
func recheckOldPrimary(ctx context.Context, logClient *client.Client, options Options, candidate *replica) error {
	acceptedNames := options.AcceptedNames
	options.AcceptedNames = append(slices.Clone(acceptedNames), logview.UnverifiedException)
	result, err := assessOldPrimary(ctx, logClient, options, candidate)
	if err != nil {
		return err
	}
	if result.isStreaming() && result.UnverifiedReason != "" { // The receiver has yet to find the fence, and cannot save or scan that WAL.
		view, stored, err := readStoredState(ctx, logClient)
		if err != nil {
			return err
		}
		if probe := probeHost(ctx, view, stored, options, stored.Host); probe.UnsavedChangeLSN != 0 {
			result.unsavedChangeLSN = probe.UnsavedChangeLSN
			result.addStoredExceptions(probe.Exceptions, nil)
		}
	}
	if result.unsavedChangeLSN != 0 { // That is a finding, and not a missing proof.
		return result.refuseUnaccepted(acceptedNames)
	}
	return result.refuseUnaccepted(options.AcceptedNames)
}

// confirmStoredState fails for what a receiver has stored between the previous assessment and the fence.
// It then stores candidate as a successor, since the next fence may come before any receiver has checked it.
func confirmStoredState(ctx context.Context, logClient *client.Client, options Options, candidate *replica, previous assessment) error {
	var successor logview.Successor
	if candidate != nil {
		err := candidate.readProgress(ctx)
		if err == nil {
			successor, err = candidate.describeSuccessor(ctx)
		}
		if err != nil {
			return err
		}
	}
	for {
		view, stored, err := readStoredState(ctx, logClient)
		if err != nil {
			return err
		}
		result := assessment{ReceiverStatus: new(wire.ReceiverStatus), stored: stored, hasEnded: previous.hasEnded}
		result.addStoredExceptions(nil, slices.DeleteFunc(slices.Clone(stored.ExceptionNames), func(name string) bool {
			return name == logview.UnverifiedException || slices.Contains(previous.stored.ExceptionNames, name)
		}))
		// A replica that is ahead of the log may show a later change, which hides the stored one.
		result.addUncheckedChanges(candidate != nil && candidate.replayedLSN <= view.Last.GetEnd().LSN)
		if stored.IsUnverified && !previous.stored.IsUnverified && !view.HasSourceShutDown(ctx, stored) {
			result.setUnverified(false, "the receiver's last check could not show that the commits of %s wait for the log", stored.Host)
		}
		err = result.refuseUnaccepted(options.AcceptedNames)
		if err != nil || candidate == nil {
			return err
		}
		encoded := stored.EncodeJSON()
		stored.Successors = append(slices.DeleteFunc(stored.Successors, candidate.isSuccessor), successor)
		if stored.EncodeJSON() == encoded {
			return nil
		}
		if err := view.AppendSourceState(ctx, logview.RemoteLog{Client: logClient}, stored); !errors.Is(err, client.ErrConflict) {
			return err
		}
	}
}
