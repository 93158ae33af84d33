package walsender

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// markResolution is the span of append times that share a mark.
	markResolution = 100 * time.Millisecond
	// maxMarks bounds the memory for a replica whose replay is paused.
	maxMarks = 4096
)

// mark says that the WAL after the previous mark, up to endLSN, was appended to the log at appendTime or later.
type mark struct {
	endLSN     uint64
	appendTime time.Time
}

// lagTracker compares what one stream has sent with what its replica has replayed. It is safe for concurrent use.
type lagTracker struct {
	mutex sync.Mutex
	// replayLSN is 0 for a client that replays nothing, such as pg_receivewal.
	replayLSN, logEndLSN uint64
	marks                []mark
	// unreadSince is zero unless the node has saved records that the stream has yet to read. They were appended then or later.
	unreadSince time.Time
	// node is where the stream reads.
	node string
}

func (t *lagTracker) setNode(node string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.node = node
}

// noteRead takes each record that the stream reads, and the saved offset of its node.
func (t *lagTracker) noteRead(record client.Record, savedOffset client.Offset) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.unreadSince = (time.Time{}); record.Offset+1 < savedOffset {
		t.unreadSince = record.Time
	}
}

// noteSent takes the next WAL of the stream, and the end of the log as far as the stream knows it.
func (t *lagTracker) noteSent(sent mark, logEndLSN uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.logEndLSN = logEndLSN; sent.endLSN <= t.replayLSN {
		return
	}
	if count := len(t.marks); count > 0 && sent.appendTime.Sub(t.marks[count-1].appendTime) < markResolution {
		last := &t.marks[count-1]
		if last.endLSN = sent.endLSN; sent.appendTime.Before(last.appendTime) {
			last.appendTime = sent.appendTime
		}
		return
	}
	if len(t.marks) == maxMarks {
		for index := range maxMarks / 2 {
			t.marks[index] = mark{t.marks[2*index+1].endLSN, t.marks[2*index].appendTime}
		}
		t.marks = t.marks[:maxMarks/2]
	}
	t.marks = append(t.marks, sent)
}

func (t *lagTracker) noteReplayed(lsn uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for t.replayLSN = lsn; len(t.marks) > 0 && t.marks[0].endLSN <= lsn; {
		t.marks = t.marks[1:]
	}
}

// getLag includes that of the node from which the stream reads.
func (t *lagTracker) getLag(members []admin.MemberStatus) wire.ReplicaLag {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	lag := wire.ReplicaLag{ReplayLSN: t.replayLSN, LagBytes: t.logEndLSN - min(t.logEndLSN, t.replayLSN), PendingSince: t.unreadSince}
	if len(t.marks) > 0 {
		lag.PendingSince = t.marks[0].appendTime
	}
	for _, member := range members {
		if member.Name == t.node && member.LagSeconds != nil {
			lag.Lag = time.Duration(*member.LagSeconds * float64(time.Second))
		}
	}
	return lag
}

// reportLags tells the log's primary the lag of each hot standby, until ctx ends.
func (s *server) reportLags(ctx context.Context) {
	reporter := s.Log.NewReceiverReporter()
	defer reporter.Close()
	for wait.Sleep(ctx, wire.ReceiverReportInterval) == nil {
		var lags []wire.ReplicaLag
		for key := range s.streams.Range {
			current := key.(*stream)
			lag := current.lag.getLag(s.monitor.getView().status.Members)
			lag.Name, lag.Address = current.applicationName, current.peerHost
			lags = append(lags, lag)
		}
		if lags = slices.DeleteFunc(lags, func(lag wire.ReplicaLag) bool { return lag.ReplayLSN == 0 }); len(lags) == 0 {
			reporter.Close()
			continue
		}
		reportCtx, cancel := context.WithTimeout(ctx, logview.ReportTimeout)
		// Replicas are served without a primary too, and the monitor logs an unreachable cluster.
		_, _ = reporter.ReportReceiver(reportCtx, wire.ReceiverStatus{State: wire.ReceiverFeed, Replicas: wire.BoundReplicas(lags)})
		cancel()
	}
}
