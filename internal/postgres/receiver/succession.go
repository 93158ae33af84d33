package receiver

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/epochlog/epochlog/internal/postgres/dsn"
	"github.com/epochlog/epochlog/internal/postgres/lineage"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/pgserver"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// errNotFencedIn marks a server that continues the log, but may be a test restore or another copy.
var errNotFencedIn = errors.New("the server may be a copy of the database, and nothing has put it into service")

// checkSuccession keeps a copy from displacing the database. While the database writes nothing, a copy has
// all of the log's WAL, so only the operator's intent tells them apart: a promotion after a fence, a switchover,
// or a receiver that has no other server to choose.
func (r *receiver) checkSuccession(ctx context.Context, a *logview.View, source *pgserver.Server, last logview.SourceState) error {
	lastHost := last.Host
	isNewTimeline, advice := source.Flushed.Timeline > a.Last.Timeline, "list only its host and its standbys"
	rivals := source.OtherHosts
	// Neither a base backup nor a standby has the slot, but a snapshot of lastHost's disk does.
	// The last source itself is on a new timeline if it has sent only WAL of the parent so far.
	if source.HasSlot && (!isNewTimeline || a.Fence.Timeline == 0 && pgserver.IdentifyHost(source.Host) == lastHost) {
		rivals = slices.DeleteFunc(slices.Clone(rivals), func(host pgserver.Host) bool {
			return pgserver.IdentifyHost(host) != lastHost || !source.HasMovedFrom(lastHost)
		})
	}
	var cause error
	if isNewTimeline {
		if isMeant, err := checkPromotion(ctx, r.log, a, source, last.Successors); err != nil || isMeant {
			return err
		}
		cause = r.checkOtherReceivers(ctx, source)
	}
	if cause != nil {
		advice = "stop that receiver, and start this one again"
	} else if cause = checkOtherHosts(ctx, rivals); cause == nil {
		return nil
	}
	return fmt.Errorf("%w: it is on timeline %d, and %w; only if it is to replace the database, %s", errNotFencedIn, source.Flushed.Timeline, cause, advice)
}

// checkPromotion is pgserver.Server.IsMeantBy. It refuses a promoted standby that a later fence has superseded, whatever
// the other hosts are, since that fence has promised that the server returns no COMMIT.
func checkPromotion(
	ctx context.Context, log logview.ReceiverLog, a *logview.View, source *pgserver.Server, successors []logview.Successor,
) (isMeant bool, _ error) {
	isMeant, err := source.IsMeantBy(ctx, log, a)
	isSuperseded := errors.Is(err, pgserver.ErrPromotedEarlier)
	if isSuperseded && len(successors) == 0 {
		return false, nil
	} else if isMeant && a.Fence.Timeline != 0 && len(successors) > 1 {
		isSuperseded, err = isEarlierSuccessor(ctx, source, successors)
	}
	if isSuperseded {
		return false, fmt.Errorf("the server on timeline %d is %w, since a later fence was for another server; only if that one is not "+
			"to be the database, run `epochlog postgres fence --lift`", source.Flushed.Timeline, lineage.ErrFenced)
	}
	return isMeant, err
}

// isEarlierSuccessor reports whether source is one of successors, and not the last.
func isEarlierSuccessor(ctx context.Context, source *pgserver.Server, successors []logview.Successor) (bool, error) {
	startedAt, err := source.QueryValue(ctx, pgserver.StartTimeQuery)
	if err != nil && !pgserver.IsLoginRefused(err) {
		return false, err
	}
	isSource := func(successor logview.Successor) bool {
		return successor.StartedAt == startedAt || slices.Contains(successor.Hosts, pgserver.IdentifyHost(source.Host))
	}
	return slices.ContainsFunc(successors, isSource) && !isSource(successors[len(successors)-1]), nil
}

// checkOtherReceivers fails if the log has had another source since the server was promoted. It remembers
// that, because the other receiver is detached whenever the database restarts.
func (r *receiver) checkOtherReceivers(ctx context.Context, source *pgserver.Server) error {
	start, cause := source.GetTimelineStart(), errors.New("another receiver was attached to the database after that timeline began")
	if r.options.AllowFork {
		return nil
	}
	if r.rivalStart != start {
		// Only a spare is told of another receiver.
		if r.reports.setProblem(wire.ReceiverSpare, nil); !r.reports.sendReport(ctx) {
			return nil
		}
		r.rivalStart = start
	}
	return cause
}

// checkWaitingReceivers keeps a copy with a receiver of its own from continuing the timeline of lastHost.
// listedHosts holds the hosts of all running receivers.
func checkWaitingReceivers(s *pgserver.Server, lastHost string, listedHosts []string) error {
	if !s.HasMovedFrom(lastHost) || !slices.Contains(listedHosts, lastHost) || slices.ContainsFunc(s.OtherHosts, func(host pgserver.Host) bool { return pgserver.IdentifyHost(host) == lastHost }) {
		return nil
	}
	return fmt.Errorf("%w: another receiver still lists the database at %s; only if this server is to replace it, stop that receiver", errNotFencedIn, lastHost)
}

// checkOtherHosts fails unless each of the other hosts is a standby. One that does not answer may be restarting.
func checkOtherHosts(ctx context.Context, hosts []pgserver.Host) error {
	failures := make(pgserver.HostErrors, len(hosts))
	conn, index := pgserver.ConnectFirstHost(ctx, hosts, failures)
	if conn != nil {
		_ = conn.Close(ctx)
	} else if index = slices.IndexFunc(failures, func(failure error) bool { return !errors.Is(failure, dsn.ErrStandbyServer) }); index < 0 {
		return nil
	}
	return fmt.Errorf("the database may still be at %s", pgserver.FormatHost(hosts[index]))
}
