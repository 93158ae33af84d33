package node

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/network/poller"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/node/buffers"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/wait"
)

// receiverTimeout is the silence after which a receiver's report no longer counts.
const receiverTimeout = 6 * wire.ReceiverReportInterval

// receiverQueryTimeout bounds the wait for a receiver's check of a server, which may have gone silent.
const receiverQueryTimeout = 4 * wire.ReceiverReportInterval

// receiverRegistry holds the latest report of each receiver of PostgreSQL's WAL, oldest
// receiver first. Reports inform operators, spares and fences, and never decide what is saved.
type receiverRegistry struct {
	mutex   sync.Mutex
	reports []receiverReport
	changed wait.Broadcast
	// checkID is that of the latest wire.ReceiverQuery.
	checkID atomic.Uint64
	// hasLogin is true if the last attempt of the receiver in this process has logged in to the database.
	hasLogin atomic.Bool
}

// receiverReport has no conn if the receiver is in this process.
type receiverReport struct {
	conn   *transport.Conn
	status wire.ReceiverStatus
}

// setStatus replaces the report of conn, or removes it if status is nil.
func (g *receiverRegistry) setStatus(conn *transport.Conn, status *wire.ReceiverStatus) {
	defer g.changed.WakeAll()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch index := slices.IndexFunc(g.reports, func(report receiverReport) bool { return report.conn == conn }); {
	case index >= 0 && status != nil:
		g.reports[index].status = *status
	case index >= 0:
		g.reports = slices.Delete(g.reports, index, index+1)
	case status != nil:
		g.reports = append(g.reports, receiverReport{conn, *status})
	}
}

func (g *receiverRegistry) listStatuses() (statuses []wire.ReceiverStatus) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, report := range g.reports {
		statuses = append(statuses, report.status)
	}
	return statuses
}

// answerReceiver returns the reply to a message of wire.ServiceReceiver.
func (r *Replica) answerReceiver(ctx context.Context, conn *transport.Conn, status *wire.ReceiverStatus) *wire.ReceiverStatus {
	if status.State == wire.ReceiverQuery && !r.awaitRecordedOutage(ctx, wire.ReceiverReportInterval) {
		return &wire.ReceiverStatus{State: wire.ReceiverQuery}
	}
	if status.State == wire.ReceiverNodeQuery {
		r.awaitRecordedOutage(ctx, receiverQueryTimeout) // A session that begins earlier would make that append conflict.
		view := r.GetReadView()
		reply := &wire.ReceiverStatus{
			NodeTime: time.Now(), FirstStoredOffset: view.GetStoredFirst(), MaxRecordBytes: r.GetLocation().MaxRecordBytes,
		}
		reply.SavedOffset, reply.LastCursor = view.Saved.Offset, r.findCursorBefore(view.Saved.Offset)
		role := r.role.Load()
		reply.TermStartTime, reply.TermStartOffset = role.termStartTime, role.termStartOffset
		reply.InheritedEndTime, reply.InheritedEndOffset = role.inheritedEnd.time, role.inheritedEnd.offset
		for _, receiver := range r.receivers.listStatuses() {
			reply.ListedHosts = append(reply.ListedHosts, receiver.ListedHosts...)
		}
		return reply
	}
	if status.State == wire.ReceiverFeed {
		r.feeds.setStatus(conn, newFeedReport(status.Replicas, time.Now()))
		return new(wire.ReceiverStatus)
	}
	return r.receivers.answerReport(ctx, conn, status)
}

// findCursorBefore returns the cursor of the record before end, or the zero one if there is none.
func (r *Replica) findCursorBefore(end ids.Offset) wire.Cursor {
	term, configuration := r.disk.Log.GetState().Terms.FindTerm(end-1), r.GetConfiguration()
	if end == 0 || term == 0 || configuration == nil {
		return wire.Cursor{}
	}
	return wire.Cursor{Offset: end - 1, Term: term, Cluster: configuration.ClusterID}.InLog(r.GetLogID(), configuration.GetName())
}

// answerReport stores a report, and returns the reply that wire.ReceiverStatus describes.
func (g *receiverRegistry) answerReport(ctx context.Context, conn *transport.Conn, status *wire.ReceiverStatus) *wire.ReceiverStatus {
	if status.State == wire.ReceiverQuery {
		return g.answerQuery(ctx, status.CheckID)
	}
	g.setStatus(conn, status)
	ctx, cancel := context.WithTimeout(ctx, wire.ReceiverReportInterval)
	defer cancel()
	for status.State == wire.ReceiverSpare {
		changed := g.changed.Subscribe()
		if streaming := wire.FindReceiver(g.listStatuses(), wire.ReceiverStreaming); streaming == nil {
			break
		} else if !wait.Receive(ctx, changed) {
			return streaming
		}
	}
	return &wire.ReceiverStatus{CheckID: g.checkID.Load()}
}

// answerQuery returns the report that wire.ReceiverQuery describes.
func (g *receiverRegistry) answerQuery(ctx context.Context, pendingCheckID uint64) *wire.ReceiverStatus {
	if pendingCheckID == 0 || pendingCheckID != g.checkID.Load() {
		g.checkID.Store(rand.Uint64()) // A counter could repeat the ID that a receiver had from another node.
	}
	ctx, cancel := context.WithTimeout(ctx, receiverQueryTimeout)
	defer cancel()
	for {
		changed, statuses := g.changed.Subscribe(), g.listStatuses()
		streaming := wire.FindReceiver(statuses, wire.ReceiverStreaming)
		if streaming == nil {
			return mergeReports(statuses)
		}
		if streaming.CheckID == g.checkID.Load() {
			return streaming
		} else if !wait.Receive(ctx, changed) {
			streaming.CheckID = 0
			if checkID := g.checkID.Load(); streaming.KeepaliveCheckID == checkID {
				streaming.State, streaming.CheckID = wire.ReceiverQuery, checkID
			}
			return streaming
		}
	}
}

// mergeReports returns how the hosts answer the receivers that do not stream.
// Their exceptions may be outdated, and the log has the current ones.
func mergeReports(statuses []wire.ReceiverStatus) *wire.ReceiverStatus {
	merged := new(wire.ReceiverStatus)
	for _, status := range statuses {
		merged.ListedHosts = append(merged.ListedHosts, status.ListedHosts...)
		merged.StoppingHosts = append(merged.StoppingHosts, status.StoppingHosts...)
		merged.CheckedHosts = append(merged.CheckedHosts, status.CheckedHosts...)
		merged.AcceptedNames, merged.RefusingHosts = append(merged.AcceptedNames, status.AcceptedNames...), append(merged.RefusingHosts, status.RefusingHosts...)
	}
	return merged
}

// getReceiverRight returns the right that a message of wire.ServiceReceiver needs.
func getReceiverRight(status *wire.ReceiverStatus) topology.Rights {
	switch status.State {
	case wire.ReceiverNodeQuery, wire.ReceiverFeed:
		return topology.RightRead
	case wire.ReceiverQuery:
		return topology.RightFence
	default:
		return topology.RightAppend
	}
}

// serveReceiver takes the reports of a receiver in another process. A connection serves one replica, until that closes.
func (h *Host) serveReceiver(ctx context.Context, conn *transport.Conn) {
	var replica *Replica
	defer func() {
		if replica != nil {
			replica.receivers.setStatus(conn, nil)
			replica.feeds.setStatus(conn, nil)
		}
	}()
	for conn.SetDeadline(time.Now().Add(receiverTimeout)) == nil {
		status, err := wire.ReadReceiverStatus(conn.Frames)
		if refusal, isRefusal := errors.AsType[*wire.Error](err); isRefusal {
			conn.Refuse(refusal)
		}
		if err != nil {
			return
		}
		resolved, refusal := h.resolveLog(&conn.Peer, status.Log, getReceiverRight(status))
		if refusal != nil {
			conn.Refuse(refusal)
			return
		} else if replica != nil && resolved != replica {
			return
		}
		replica, status.Name, status.IsEmbedded = resolved, conn.Peer.Name, false
		if wire.WriteMessage(conn, replica.answerReceiver(ctx, conn, status)) != nil {
			return
		}
	}
}

// ReportReceiver takes a report of the receiver in this process, and returns the reply that
// wire.ReceiverStatus describes.
func (r *Replica) ReportReceiver(ctx context.Context, status wire.ReceiverStatus) (*wire.ReceiverStatus, error) {
	status.Name, status.IsEmbedded = r.host.process.Name, true
	r.recordLogin(&status)
	return r.answerReceiver(ctx, nil, &status), nil
}

// recordLogin keeps the last result while the receiver in this process has yet to connect, as after a change of its role.
func (r *Replica) recordLogin(status *wire.ReceiverStatus) {
	hasLogin := status.State == wire.ReceiverStreaming || status.HasPassedLogin
	isKnown := hasLogin || status.Problem != "" || status.State == wire.ReceiverSpare
	if isKnown && r.receivers.hasLogin.Swap(hasLogin) != hasLogin {
		r.post(func(now time.Time) { r.core.SetLogin(now, r.receivers.hasLogin.Load()) })
	}
}

// ForgetReceiver withdraws that receiver's report.
func (r *Replica) ForgetReceiver() { r.receivers.setStatus(nil, nil) }

// ListReceivers returns the reports of the PostgreSQL receivers that report to the node, or run in it,
// and one in the state wire.ReceiverFeed if there are reporting replicas.
func (r *Replica) ListReceivers() []wire.ReceiverStatus {
	return appendFeeds(r.receivers.listStatuses(), r.feeds.listStatuses())
}

// SubscribeToLocation returns a channel that is closed once GetLocation or GetConfiguration has a new result.
func (r *Replica) SubscribeToLocation() <-chan struct{} { return r.locationChanged.Subscribe() }

// RunWALReader is poller.Group.RunReader on the committer, which then alone takes WAL from its socket to the wait set.
func (r *Replica) RunWALReader(conn *poller.Conn, read func() error) error {
	return r.host.pollers.RunReader(conn, read)
}

// appendCallback is the replication.Caller of one call of StartWALAppend.
type appendCallback func(*wire.AppendResult)

// StartWALAppend submits records as the payload of message, for the receiver in this process.
// It copies them and never blocks, so the caller must bound its pending appends. Unless it returns a
// refusal, it calls done exactly once, on the committer, so done must not block.
func (r *Replica) StartWALAppend(message wire.Append, records [][]byte, done func(*wire.AppendResult)) error {
	h, payloadBytes := r.host, 0
	for _, data := range records {
		payloadBytes += len(data) + binary.MaxVarintLen32
	}
	body := buffers.Get(payloadBytes)
	message.Payload = (*body)[:0]
	for _, data := range records {
		message.Payload = message.Payload.AppendRecord(data)
	}
	message.Checksum, payloadBytes = message.Payload.ComputeChecksum(), len(message.Payload)
	startedAt := time.Now()
	_, request, refusal := h.validateAppend(message, appendCallback(func(result *wire.AppendResult) {
		done(result)
		h.metrics.observeAppend(result.Code, payloadBytes, time.Since(startedAt))
	}))
	if refusal != nil {
		buffers.Put(body)
		return refusal
	}
	h.unsaved.overdraw(getAppendCost(payloadBytes)) // A refusal would end its stream, because other logs are busy.
	request.LogKind, request.HasFlowControl = topology.LogKindPostgres, true
	h.postEvents(event{target: r, request: request, body: body})
	return nil
}

// ReleaseProducer forgets a producer of StartWALAppend, which must append nothing more.
func (r *Replica) ReleaseProducer(producer ids.ProducerID) {
	r.post(func(time.Time) { r.core.ReleaseProducer(producer) })
}
