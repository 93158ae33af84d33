package fence

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
	// replayStallTimeout is how long a replica may replay nothing and receive nothing before its walreceiver is restarted.
	// It doubles with each restart, since the next one must connect and receive its segment from the start.
	replayStallTimeout = 500 * time.Millisecond
)

var (
	// ErrNotFenced marks a failure of Fence that saved no fence.
	ErrNotFenced = errors.New("nothing was fenced")
	// ErrUnconfirmed marks a failure of Fence after it has saved the fence.
	ErrUnconfirmed = errors.New("do not promote")
)

// Options configures Fence.
type Options struct {
	// DSN, if set, is the libpq connection string of the replica that will be promoted.
	DSN string
	// ApplicationName is the receiver's name in synchronous_standby_names, unless the log stores that.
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
func Fence(ctx context.Context, logClient *client.Client, options Options) (State, error) {
	a, stored, err := readStoredState(ctx, logClient)
	if err != nil {
		return State{}, fmt.Errorf("%w: %w", ErrNotFenced, err)
	}
	options.ApplicationName = cmp.Or(stored.ApplicationName, options.ApplicationName)
	s := &assessor{logClient: logClient, options: options, hadFence: a.Fence.Timeline != 0, prober: prober{options: options}}
	var connectErr error
	if options.DSN != "" {
		if s.candidate, connectErr = connectReplica(ctx, options.DSN); connectErr == nil {
			defer s.candidate.Conn.Conn().Close()
		}
	}
	if err := s.checkBeforeFence(ctx, a, connectErr); err != nil {
		return State{}, fmt.Errorf("%w: %w", ErrNotFenced, err)
	}
	added := logview.Fence{Timeline: a.Last.Timeline}
	if s.candidate != nil {
		// The replica may follow a promoted server that no receiver has reached yet.
		added = logview.Fence{Timeline: max(added.Timeline, s.candidate.Flushed.Timeline), Time: s.candidate.time}
	}
	if err := saveFence(ctx, logClient, added); err != nil {
		return State{}, fmt.Errorf("save the fence: %w", err)
	}
	state, err := s.confirmFence(ctx, added)
	if err != nil {
		return State{}, fmt.Errorf("%w: %w; to abort the promotion and let the old primary commit again, run `epochlog postgres fence --lift`",
			ErrUnconfirmed, err)
	}
	return state, nil
}

// checkBeforeFence finds what it can while a refusal still leaves the old primary running. connectErr, which is that of the replica,
// is reported after the old primary's check, so that the log stores its exceptions.
func (s *assessor) checkBeforeFence(ctx context.Context, a *logview.View, connectErr error) error {
	if s.candidate != nil {
		if err := s.candidate.checkDatabase(ctx, a); err != nil {
			return err
		}
	}
	oldPrimary, err := s.assessOldPrimary(ctx)
	if err != nil {
		return err
	}
	s.options.AcceptedNames = slices.Concat(s.options.AcceptedNames, oldPrimary.AcceptedNames)
	if err := cmp.Or(oldPrimary.refuseUnaccepted(s.options.AcceptedNames), connectErr); err != nil || s.candidate == nil {
		return err
	}
	if err := s.candidate.checkPromotable(ctx, a, s.options); err != nil {
		return err
	}
	oldPrimary.addUncheckedTimeline(s.candidate.Flushed.Timeline)
	return oldPrimary.refuseUnaccepted(s.options.AcceptedNames)
}

// saveFence replaces an earlier fence, so that a replica which was promoted after that one is refused too.
// Only the repetition of a fence that names no replica changes nothing, since it must admit the same servers.
//
// The first fence is appended without a condition, so a busy receiver cannot starve
// it. A receiver's appends are conditional on their offsets: each one after the
// fence is refused, and the receiver finds the fence when it rereads the log's end.
func saveFence(ctx context.Context, logClient *client.Client, added logview.Fence) error {
	for {
		a, stored, err := readStoredState(ctx, logClient)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrNotFenced, err)
		}
		switch record := logview.EncodeFence(a.Database, added); {
		case a.Last.Timeline > added.Timeline:
			return fmt.Errorf("%w: %w", ErrNotFenced, checkFence(a, added))
		case a.Fence.Timeline == 0:
			_, err = logClient.Append(ctx, record)
		case added.Time != 0 || len(stored.Successors) > 0:
			_, err = logClient.AppendAfter(ctx, a.EndCursor, logview.EncodeMarker(a.Database, logview.KindLift, a.Fence.Timeline), record)
		}
		if !errors.Is(err, client.ErrConflict) {
			return err
		}
	}
}

// confirmFence waits for the replay, and then needs the whole proof again, since the old primary may have changed meanwhile.
func (s *assessor) confirmFence(ctx context.Context, added logview.Fence) (State, error) {
	acceptedReason := s.previous.UnverifiedReason
	for {
		replayedEnd, err := awaitReplay(ctx, s.logClient, added, s.candidate)
		if err != nil {
			return State{}, err
		}
		oldPrimary, err := s.assessOldPrimary(ctx)
		if err == nil {
			err = cmp.Or(checkFence(oldPrimary.view, added), oldPrimary.refuseUnaccepted(s.options.AcceptedNames))
		}
		if err != nil {
			return State{}, err
		} else if oldPrimary.view.Last.GetEnd() != replayedEnd {
			continue
		}
		if s.candidate != nil {
			err = s.confirmCandidate(ctx, oldPrimary)
		}
		if !errors.Is(err, client.ErrConflict) {
			state := getFenceState(oldPrimary.view)
			state.UnverifiedReason = cmp.Or(oldPrimary.UnverifiedReason, acceptedReason)
			return state, err
		}
	}
}

// confirmCandidate checks the replica again, since the WAL that it has replayed may have changed a default, and stores it as the successor.
func (s *assessor) confirmCandidate(ctx context.Context, oldPrimary *assessment) error {
	if err := s.candidate.checkExceptions(ctx, oldPrimary.view, s.options); err != nil {
		return err
	}
	if err := s.candidate.readProgress(ctx); err != nil {
		return err
	}
	// A replica that is ahead of the log may show a later change, which hides the stored one.
	oldPrimary.addUncheckedChanges(s.candidate.replayedLSN <= oldPrimary.view.Last.GetEnd().LSN)
	if err := oldPrimary.refuseUnaccepted(s.options.AcceptedNames); err != nil {
		return err
	}
	return s.candidate.storeSuccessor(ctx, logview.RemoteLog{Client: s.logClient}, oldPrimary)
}

// checkFence fails unless added is in force.
func checkFence(a *logview.View, added logview.Fence) error {
	switch {
	case a.Last.Timeline > added.Timeline:
		return fmt.Errorf("another server was promoted, and the log has moved from timeline %d to %d", added.Timeline, a.Last.Timeline)
	case a.Fence.Timeline < added.Timeline:
		return fmt.Errorf("the fence of timeline %d was lifted", added.Timeline)
	case added.Time != 0 && a.Fence.Time != added.Time:
		return errors.New("another fence was saved meanwhile, which may be for another replica")
	}
	return nil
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

// awaitReplay returns the log's end, once candidate, if not nil, has replayed up to there.
func awaitReplay(ctx context.Context, logClient *client.Client, added logview.Fence, candidate *replica) (walformat.Position, error) {
	a, err := OpenLastSection(ctx, logClient)
	if err == nil {
		err = checkFence(a, added)
	}
	if err == nil && candidate != nil {
		err = candidate.awaitEnd(ctx, a)
	}
	if err != nil {
		return walformat.Position{}, err
	}
	return a.Last.GetEnd(), nil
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
