package fence

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/jackc/pglogrepl"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/postgres/commitcheck"
	"github.com/epochlog/epochlog/internal/postgres/datadir"
	"github.com/epochlog/epochlog/internal/postgres/dsn"
	"github.com/epochlog/epochlog/internal/postgres/lineage"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/pgserver"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	fenceApplicationName = "epochlog fence"
	replayPollInterval   = 100 * time.Millisecond
	// maxCheckAge is how long the wait for a lag, saving and replaying may take before the old primary is checked again.
	maxCheckAge = time.Second
	// replayStallTimeout is how long a replica may replay nothing and receive nothing before its walreceiver is restarted.
	// It doubles with each restart, since the next one must connect and receive its segment from the start.
	replayStallTimeout = 500 * time.Millisecond
)

// ErrNotFenced marks a failure of Fence that saved no fence.
var ErrNotFenced = errors.New("nothing was fenced")

// Options configures Fence.
type Options struct {
	// DSN, if set, is the libpq connection string of the replica that will be promoted.
	DSN string
	// ApplicationName is the receiver's name in synchronous_standby_names.
	ApplicationName string
	// AcceptedNames lists the exceptions that are accepted besides the receiver's.
	AcceptedNames []string
}

// State is the log's end, and the timeline that is fenced there.
type State struct {
	// Timeline and LSN are the end of the log's WAL.
	Timeline walformat.Timeline `json:"timeline"`
	LSN      string             `json:"lsn"`
	// FencedTimeline is the newest timeline whose servers are refused, or 0.
	FencedTimeline walformat.Timeline `json:"fenced_timeline"`
	// UnverifiedReason, if set, says why nothing proves that the old primary's commits wait, which the options have accepted.
	UnverifiedReason string `json:"unverified_reason,omitempty"`
}

func getFenceState(a *logview.View) State {
	return State{Timeline: a.Last.Timeline, LSN: a.Last.GetEnd().LSN.String(), FencedTimeline: a.Fence.Timeline}
}

// Fence saves a record after which the log takes no WAL from a server on the
// current timeline, so that server's commits no longer return. If options names
// a replica, Fence then waits until it has replayed all WAL in the log.
//
// The record is appended without a condition, so a busy receiver cannot starve
// it. A receiver's appends are conditional on their offsets: each one after the
// fence is refused, and the receiver finds the fence when it rereads the log's end.
func Fence(ctx context.Context, logClient *client.Client, options Options) (State, error) {
	var candidate *replica
	var oldPrimary assessment
	a, err := OpenLastSection(ctx, logClient)
	var connectErr error // The old primary is checked first, so that the log stores its exceptions.
	if err == nil && options.DSN != "" {
		if candidate, connectErr = connectReplica(ctx, options.DSN); connectErr == nil {
			defer candidate.Conn.Conn().Close()
			err = candidate.checkDatabase(ctx, a)
		}
	}
	if err == nil {
		oldPrimary, err = assessOldPrimary(ctx, logClient, options, candidate)
	}
	if err == nil {
		options.AcceptedNames = slices.Concat(options.AcceptedNames, oldPrimary.AcceptedNames)
		err = cmp.Or(oldPrimary.refuseUnaccepted(options.AcceptedNames), connectErr)
	}
	if err == nil && candidate != nil {
		if err = candidate.checkPromotable(ctx, a, options); err == nil {
			oldPrimary.addUncheckedTimeline(candidate.Flushed.Timeline)
			err = oldPrimary.refuseUnaccepted(options.AcceptedNames)
		}
	}
	if err != nil {
		return State{}, fmt.Errorf("%w: %w", ErrNotFenced, err)
	}
	added := logview.Fence{Timeline: a.Last.Timeline, LogTime: math.MaxUint64} // The append sets that time.
	if candidate != nil {
		// The replica may follow a promoted server that no receiver has reached yet.
		added = logview.Fence{Timeline: max(added.Timeline, candidate.Flushed.Timeline), Time: candidate.time}
	}
	if a.Fence.Merge(added) != a.Fence {
		if _, err := logClient.Append(ctx, logview.EncodeFence(a.Database, added)); err != nil {
			return State{}, fmt.Errorf("save the fence: %w", err)
		}
	}
	confirmReplay := func() (State, error) {
		state, err := awaitReplay(ctx, logClient, added.Timeline, candidate)
		if err == nil && candidate != nil {
			err = candidate.checkExceptions(ctx, a, options) // The WAL that it has replayed since may have changed a default.
		}
		return state, err
	}
	state, err := confirmReplay()
	if err == nil && time.Since(oldPrimary.checkedAt) > maxCheckAge {
		if err = recheckOldPrimary(ctx, logClient, options, candidate); err == nil {
			state, err = confirmReplay()
		}
	}
	if err == nil {
		err = confirmStoredState(ctx, logClient, options, candidate, oldPrimary)
	}
	state.UnverifiedReason = oldPrimary.UnverifiedReason
	if err != nil {
		return state, fmt.Errorf("do not promote: %w; to abort the promotion and let the old primary commit again, run `epochlog postgres fence --lift`", err)
	}
	return state, nil
}

// OpenLastSection is openArchive, but needs no other node than the primary if that stores the whole last section.
func OpenLastSection(ctx context.Context, logClient *client.Client) (*logview.View, error) {
	bounds, primary, err := logview.DescribeLog(ctx, logview.RemoteLog{Client: logClient})
	if err != nil {
		return nil, err
	}
	a, err := logview.OpenSuffix(ctx, logview.RemoteLog{Client: logClient}, bounds, primary.FirstStoredOffset)
	if a != nil && a.IsSuffix && a.Last.SectionOffset < a.FirstOffset {
		return logview.OpenView(ctx, logClient, logview.Source{})
	}
	return a, err
}

func refuseExceptions(consequence string, exceptions []wire.AsyncException, acceptedNames []string) error {
	unaccepted := (&wire.ReceiverStatus{Exceptions: exceptions, AcceptedNames: acceptedNames}).ListUnaccepted()
	if len(unaccepted) == 0 {
		return nil
	}
	var flags []string
	for _, exception := range unaccepted {
		if flag := "--accept-async " + datadir.ShellQuote(exception.Name); !slices.Contains(flags, flag) {
			flags = append(flags, flag)
		}
	}
	return fmt.Errorf("%s: %s; correct that, or to accept the loss of such commits, pass %s", consequence, wire.DescribeExceptions(unaccepted), strings.Join(flags, " "))
}

// awaitReplay returns once timeline is fenced and candidate, if not nil, has
// replayed the log. It confirms the log's end after the replica has reached it.
func awaitReplay(ctx context.Context, logClient *client.Client, timeline walformat.Timeline, candidate *replica) (State, error) {
	var replayedEnd walformat.Position
	for {
		a, err := OpenLastSection(ctx, logClient)
		switch {
		case err != nil:
			return State{}, err
		case a.Last.Timeline > timeline:
			return State{}, fmt.Errorf("another server was promoted, and the log has moved from timeline %d to %d", timeline, a.Last.Timeline)
		case a.Fence.Timeline < timeline:
			return State{}, fmt.Errorf("the fence of timeline %d was lifted", timeline)
		case candidate == nil || replayedEnd == a.Last.GetEnd():
			return getFenceState(a), nil
		}
		if err := candidate.awaitEnd(ctx, a); err != nil {
			return State{}, err
		}
		replayedEnd = a.Last.GetEnd()
	}
}

// LiftFence lets servers on the log's timeline append again. No returned COMMIT
// is at risk if one was promoted meanwhile: its commits wait for a receiver,
// which refuses it once the log has a record that it lacks.
func LiftFence(ctx context.Context, logClient *client.Client) (State, error) {
	a, err := OpenLastSection(ctx, logClient)
	if err != nil {
		return State{}, err
	}
	if a.Fence.Timeline != 0 {
		// The condition keeps this from lifting a fence that it has not seen.
		if _, err := logClient.AppendAfter(ctx, a.EndCursor, logview.EncodeMarker(a.Database, logview.KindLift, a.Fence.Timeline)); err != nil {
			return State{}, fmt.Errorf("lift the fence: %w", err)
		}
		a.Fence = logview.Fence{}
	}
	return getFenceState(a), nil
}

// replica is a hot standby, on a connection that takes both SQL and replication commands.
type replica struct {
	pgserver.Server
	replayedLSN walformat.LSN
	time        walformat.UnixMicroseconds
	isPinned    bool
}

func connectReplica(ctx context.Context, connectionString string) (*replica, error) {
	hosts, err := dsn.Parse(connectionString)
	for _, host := range hosts {
		host.ApplicationName = fenceApplicationName
		connected, connectErr := pgserver.ConnectSQL(ctx, pgserver.Host{Host: host})
		if connectErr == nil {
			return &replica{Server: *connected}, nil
		}
		err = errors.Join(err, connectErr)
	}
	return nil, err
}

// readProgress reads the replay position before the timeline, so that the
// position is always within the timeline's history.
func (r *replica) readProgress(ctx context.Context) error {
	row, err := r.QueryRow(ctx, "SELECT pg_catalog.pg_is_in_recovery(), pg_catalog.pg_last_wal_replay_lsn(), (extract(epoch FROM pg_catalog.now()) * 1000000)::bigint", 3)
	if err != nil {
		return err
	}
	if string(row[0]) != "t" {
		return errors.New("the server is not in recovery, so it is not a replica that can be promoted")
	}
	if r.replayedLSN, err = pglogrepl.ParseLSN(string(row[1])); err != nil {
		return err
	}
	if _, err := fmt.Sscan(string(row[2]), &r.time); err != nil {
		return err
	}
	return r.Describe(ctx)
}

// checkDatabase refuses a server of another database than the log's.
func (r *replica) checkDatabase(ctx context.Context, a *logview.View) error {
	if err := r.Describe(ctx); err != nil {
		return err
	}
	return a.CheckSystemID(r.SystemID)
}

// checkPromotable refuses a replica that would, once promoted, return a COMMIT
// that the log lacks, or be unable to continue the log.
func (r *replica) checkPromotable(ctx context.Context, a *logview.View, options Options) error {
	if err := r.readProgress(ctx); err != nil {
		return err
	}
	if err := r.checkExceptions(ctx, a, options); err != nil {
		return err
	}
	var err error
	if r.isPinned, err = commitcheck.IsReplicaPinned(ctx, &r.Server); err == nil && !r.isPinned {
		err = checkPatroni(ctx, r.Conn, options.ApplicationName)
	}
	if err != nil {
		return err
	}
	if isCurrent, err := r.hasReplayed(ctx, a); !isCurrent {
		return err
	}
	return r.checkWALAfter(ctx, a.Last.GetEnd().LSN)
}

// checkExceptions fails unless every configured default makes a COMMIT wait for the receiver after the promotion.
func (r *replica) checkExceptions(ctx context.Context, a *logview.View, options Options) error {
	current, err := r.ReadSettings(ctx)
	if err != nil {
		return err
	}
	// A default of this connection's own role or database hides the server's value.
	hiding, err := r.QueryRows(ctx, "SELECT 1 FROM pg_catalog.pg_settings WHERE name = 'synchronous_commit' AND source IN ('global', 'database', 'user', 'database user')")
	if len(hiding) > 0 {
		current, err = pgserver.FetchSettings(ctx, r.Host)
	}
	if err != nil {
		return err
	}
	if err := current.CheckSynchronous(options.ApplicationName); err != nil {
		return fmt.Errorf("after this replica's promotion, %w", err)
	}
	state, _, err := a.ReadSourceState(ctx)
	if err != nil {
		return err
	}
	exceptions, err := commitcheck.ListReplicaExceptions(ctx, &r.Server, current.StandbyNames, options.ApplicationName, state.Defaults)
	if err != nil {
		return err
	}
	return refuseExceptions("after this replica's promotion, some commits would not wait for the log", exceptions, options.AcceptedNames)
}

// checkWALAfter fails if the replica is ahead of end and cannot send the WAL from
// there. Only streaming tells that to a role without further privileges.
func (r *replica) checkWALAfter(ctx context.Context, end walformat.LSN) error {
	if r.replayedLSN <= end {
		return nil
	}
	if _, err := r.ReadWAL(ctx, end, end+1); err != nil {
		return fmt.Errorf("the log ends at %s, and the replica, which is at %s, cannot supply the WAL in between; "+
			"let the receiver catch up from the primary, or promote another replica: %w", end, r.replayedLSN, err)
	}
	return nil
}

// hasReplayed reports whether the replica has replayed every whole record of the
// archive. It fails if the replica never can.
func (r *replica) hasReplayed(ctx context.Context, a *logview.View) (bool, error) {
	if !r.History.DescendsFrom(a.History) {
		if !a.History.DescendsFrom(r.History) || r.replayedLSN > a.History[len(r.History)-1].End {
			return false, fmt.Errorf("%w: the replica, at %s on timeline %d, is on another branch than the log's timeline %d",
				walformat.ErrMismatch, r.replayedLSN, r.Flushed.Timeline, a.Last.Timeline)
		}
		return false, nil
	}
	last := r.History[len(a.History)-1]
	if reached := max(min(r.replayedLSN, last.End), last.Begin); r.replayedLSN < min(last.Begin, last.End) {
		return false, nil
	} else if isBehind, err := a.HasRecordAfter(ctx, reached, r.PageBytes); err != nil {
		return false, err
	} else if !isBehind {
		// It may have followed another server with the same timeline.
		shared := walformat.Position{Timeline: a.Last.Timeline, LSN: min(reached, a.Last.GetEnd().LSN)}
		_, _, err := lineage.CompareWAL(ctx, a, &r.Server, shared, "")
		return err == nil, err
	}
	if r.replayedLSN >= last.End {
		return false, fmt.Errorf("%w: it ends at %s, but the replica left that timeline at %s and lacks transactions that may have committed", walformat.ErrMismatch, a.Last.GetEnd(), last.End)
	}
	return false, nil
}

// awaitEnd reads the log only when the replica's position has stopped changing.
func (r *replica) awaitEnd(ctx context.Context, a *logview.View) error {
	var checked walformat.Position
	for watchdog := newWALReceiverWatchdog(time.Now()); ; {
		previousLSN := r.replayedLSN
		err := r.readProgress(ctx)
		if current := (walformat.Position{Timeline: r.Flushed.Timeline, LSN: r.replayedLSN}); err == nil && current != checked && (current.LSN == previousLSN || current.LSN >= a.Last.GetEnd().LSN) {
			var isDone bool
			if isDone, err = r.hasReplayed(ctx, a); isDone {
				return nil
			}
			checked = current
		}
		if ctx.Err() != nil {
			return fmt.Errorf("the replica has replayed up to %s, and the log ends at %s (it needs `postgres serve` or restore-wal as a source of WAL, "+
				"and a recovery that is not paused, delayed or held up by a query): %w",
				r.replayedLSN, a.Last.GetEnd(), context.Cause(ctx))
		} else if err != nil {
			return err
		}
		if processID, title := findWALReceiver(r.Conn); watchdog.isStalled(time.Now(), r.replayedLSN, title) {
			_ = syscall.Kill(processID, syscall.SIGTERM) // If it fails, the fence waits for the walreceiver's own end.
		}
		wait.Sleep(ctx, replayPollInterval)
	}
}
