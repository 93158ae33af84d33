package client

import (
	"context"
	"sync"

	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/protocol/session"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// ReceiverReporter shows the state of `epochlog postgres receive` to the primary, for `status`
// and metrics. Applications have no use for it. It is safe for concurrent use.
type ReceiverReporter struct {
	client *Client
	mutex  sync.Mutex
	conn   *transport.Conn
}

// NewReceiverReporter returns a ReceiverReporter, which the caller must close.
func (c *Client) NewReceiverReporter() *ReceiverReporter { return &ReceiverReporter{client: c} }

// ReportReceiver sends status to the current primary, and blocks until its reply or the end of ctx.
func (r *ReceiverReporter) ReportReceiver(ctx context.Context, status wire.ReceiverStatus) (reply *wire.ReceiverStatus, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if _, err := r.client.runQuery(ctx, session.QueryConnection); err != nil {
		return nil, err
	}
	if primary := r.client.log.GetView().Candidates[0]; r.conn == nil || r.conn.Peer.Name != primary.Name || r.client.cluster.revocations.checkConnection(r.conn) != nil {
		r.disconnect()
		if r.conn, err = r.client.cluster.dialNode(ctx, primary, wire.ServiceReceiver); err != nil {
			return nil, err
		}
	}
	conn := r.conn
	status.Log = r.client.log.getID()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if err = wire.WriteMessage(conn, &status); err == nil {
		reply, err = wire.ReadReceiverStatus(conn.Frames)
	}
	if err != nil {
		r.disconnect()
	}
	return reply, describeEOF(err)
}

// Close withdraws the latest report.
func (r *ReceiverReporter) Close() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.disconnect()
}

func (r *ReceiverReporter) disconnect() {
	if r.conn != nil {
		_ = r.conn.Close()
		r.conn = nil
	}
}
