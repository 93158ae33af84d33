package httpapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// confirmationTimeout leaves a primary that cannot confirm its term time to say
// so within admin.DefaultReplyTimeout.
const confirmationTimeout = 500 * time.Millisecond

// sumLogEnds grows whenever a log on this node's disk does.
func (a *hostAPI) sumLogEnds() (sum ids.Position) {
	for _, node := range a.host.ListReplicas() {
		sum += node.GetLog().GetState().End.Position
	}
	return sum
}

func (a *hostAPI) findConfiguration(_ context.Context, selector logSelector, isLinearizable bool) (*topology.View, error) {
	if isLinearizable {
		return nil, wire.NewError(wire.CodeMalformed, "parameter linearizable requires a witness, but %s is a data node", a.process.Name)
	}
	if node := findReplica(a.host, selector); node != nil {
		return node.GetConfiguration(), nil
	}
	return nil, nil
}

func (a *hostAPI) hasDeleted(log ids.LogID) bool { return a.host.HasDeleted(log) }

func (a *hostAPI) describeSelf(ctx context.Context, selector logSelector, status *admin.ProcessStatus) {
	node := findReplica(a.host, selector)
	if node == nil {
		status.ReplicaFailure = findReplicaFailure(a.host, selector)
		return
	}
	status.Node, status.Receivers = new(node.GetStatus()), node.ListReceivers()
	status.Bounds = confirmTerm(ctx, node, node.GetBounds, status.Node, confirmationTimeout)
}

// confirmTerm returns nil unless node leads its term. It updates status, since node may be deposed while it waits.
func confirmTerm(ctx context.Context, node Node, getBounds func(context.Context) (wire.Bounds, error),
	status *wire.NodeStatus, timeout time.Duration,
) *wire.Bounds {
	if status.Primary == nil || !status.Primary.SavedKnown {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	bounds, err := getBounds(ctx)
	*status = node.GetStatus()
	if err != nil {
		return nil
	}
	return &bounds
}

// referToWitnesses does not forward the request, because a witness records the
// certificate of the connection on which a change arrives.
func (a *hostAPI) referToWitnesses(_ http.ResponseWriter, request *http.Request) error {
	witnesses := a.process.Witnesses
	if configuration := a.cluster.self.GetConfiguration(); configuration != nil {
		witnesses = admin.ListWitnessEndpoints(configuration)
	}
	addresses := make([]string, len(witnesses))
	for index, endpoint := range witnesses {
		addresses[index] = endpoint.Address
	}
	return &Error{
		Status:  http.StatusMisdirectedRequest,
		Code:    "not_witness",
		Message: fmt.Sprintf("%s is a data node; %s is served by the witnesses, at %s", a.process.Name, request.URL.Path, strings.Join(addresses, ", ")),
	}
}

// handleListSegments describes only saved log: an unsaved tail may rightly differ
// between replicas, and may be truncated. Detached ranges are listed whatever the saved offset is.
func (a *nodeAPI) handleListSegments(writer http.ResponseWriter, request *http.Request) error {
	if query := newQuery(request); query.err != nil {
		return query.err
	}
	a.pacer.observeLog() // The first digest then knows whether the log has grown since.
	status := a.node.GetStatus()
	list := admin.SegmentList{End: status.Report.Saved}
	if status.Durable.Position < list.End.Position {
		list.End = status.Durable
	}
	log := a.node.GetLog()
	isSavedKnown := status.Readable && (status.Primary == nil || status.Primary.SavedKnown)
	if first := log.GetState().First; !isSavedKnown && list.End.Position <= first.Position && status.Durable.Offset > first.Offset {
		return wire.NewError(wire.CodeUnavailable, "this node stores offsets %d to %d, but does not know which of them are saved", first.Offset, status.Durable.Offset-1)
	}
	for _, detached := range log.ListDetached() {
		if detached.End.Position > list.End.Position {
			list.End = detached.End
		}
	}
	starts, gaps := log.ListAllSegments()
	list.Starts = slices.DeleteFunc(starts, func(start ids.Point) bool { return start.Position >= list.End.Position })
	list.Gaps = slices.DeleteFunc(gaps, func(gap ids.Range) bool { return gap.First.Position >= list.End.Position })
	return writeJSON(writer, list)
}

func (a *nodeAPI) handleComputeDigests(writer http.ResponseWriter, request *http.Request) error {
	query := newQuery(request, "positions", "busy_rate")
	expected := fmt.Sprintf("2 to %d increasing integers, separated by commas", admin.MaxDigestRanges+1)
	positions := parseParameter(query, "positions", expected, parsePositions)
	if !query.has("positions") {
		query.recordError("query parameter positions is missing, expected %s", expected)
	}
	busyRate := cmp.Or(query.getUint("busy_rate"), admin.DefaultBusyRate)
	if query.err != nil {
		return query.err
	}
	var list admin.DigestList
	pace := a.pacer.newPaceFunction(request.Context(), float64(busyRate))
	for index, to := range positions[1:] {
		checksum, err := a.node.GetLog().DigestPaced(positions[index], to, pace)
		switch {
		case err == nil:
			list.Digests = append(list.Digests, admin.Digest{Checksum: checksum})
		case errors.Is(err, wal.ErrReleased), errors.Is(err, wal.ErrOutOfRange) && a.isInGap(positions[index]):
			list.Digests = append(list.Digests, admin.Digest{Released: true})
		case errors.Is(err, wal.ErrOutOfRange) && to > a.node.GetLog().GetState().End.Position:
			return wire.NewError(wire.CodeOutOfRange, "%v", err)
		case errors.Is(err, wal.ErrDamaged), errors.Is(err, wal.ErrOutOfRange):
			list.Digests = append(list.Digests, admin.Digest{Damage: err.Error(), Misaligned: a.node.GetLog().IsInsideBatch(positions[index])})
		default:
			return err
		}
	}
	return writeJSON(writer, list)
}

// isInGap reports whether position is between two stored ranges. An empty log calls such a position out of range, not released.
func (a *nodeAPI) isInGap(position ids.Position) bool {
	_, gaps := a.node.GetLog().ListAllSegments()
	return slices.ContainsFunc(gaps, func(gap ids.Range) bool { return gap.Contains(position) })
}

func parsePositions(text string) ([]ids.Position, error) {
	var positions []ids.Position
	for field := range strings.SplitSeq(text, ",") {
		position, err := strconv.ParseUint(field, 10, 63)
		if err != nil || len(positions) > 0 && ids.Position(position) <= positions[len(positions)-1] {
			return nil, strconv.ErrSyntax
		}
		positions = append(positions, ids.Position(position))
	}
	if len(positions) < 2 || len(positions) > admin.MaxDigestRanges+1 {
		return nil, strconv.ErrRange
	}
	return positions, nil
}
