package walsender

import (
	"context"
	"errors"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// nodeTimeout is how long a node may fail to serve a read before another is asked.
	nodeTimeout = 2 * time.Second
	// exclusionPeriod is how long a stream avoids a node that failed it.
	exclusionPeriod = 10 * time.Second
	// outageTimeout is how long no node may serve a stream before it ends, so
	// that the replica tries the other hosts of its primary_conninfo.
	outageTimeout      = 30 * time.Second
	outageRetryDelay   = 100 * time.Millisecond
	targetMessageBytes = 128 << 10
)

var errBetterSource = errors.New("another node is preferred")

// sendError marks a failure of the replica's connection, not of a node.
type sendError struct{ error }

// sendWAL reads from one node after another, and returns nil at the end of the timeline.
func (s *stream) sendWAL(ctx context.Context) error {
	failures := nodeFailures{}
	node, lastServed := s.node, time.Now()
	for {
		hasAnswered, err := s.followNode(ctx, node, failures)
		if hasAnswered {
			lastServed = time.Now()
		}
		_, isSendError := errors.AsType[sendError](err)
		_, isRefusal := errors.AsType[*sqlError](err)
		switch {
		case err == nil || isSendError || isRefusal:
			return err
		case ctx.Err() != nil:
			return ctx.Err()
		case errors.Is(err, walformat.ErrMismatch) || errors.Is(err, client.ErrDiverged) || time.Since(lastServed) > outageTimeout:
			return newError(stateNotInPrerequisite, "cannot read the WAL at %s: %v", s.decoder.GetNextLSN(), err)
		case !errors.Is(err, errBetterSource):
			failures[node] = time.Now()
		}
		next, isFound := s.monitor.getView().chooseSource(node, failures)
		if !isFound {
			clear(failures)
			wait.Sleep(ctx, outageRetryDelay)
			next, _ = s.monitor.getView().chooseSource(node, failures)
		} else if hasAnswered {
			s.logger.Info("changing the node", "from", node, "to", next, "reason", err)
		}
		node, s.node = next, next
	}
}

// followNode sends the WAL of one node, until that fails, another node is
// preferred, or the timeline ends.
func (s *stream) followNode(ctx context.Context, node string, failures nodeFailures) (hasAnswered bool, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	s.lag.setNode(node)
	watchDone := make(chan struct{})
	go func() {
		defer close(watchDone)
		for current := s.monitor.getView(); wait.Receive(ctx, current.replaced); {
			current = s.monitor.getView()
			if next, _ := current.chooseSource(node, failures); next != node {
				cancel(errBetterSource)
			}
		}
	}()
	// The monitor offers only nodes whose saved log is that of the current configuration.
	for err == nil && !s.decoder.IsFinished() {
		reader := s.Log.NewReader(client.ReadOptions{Node: node, From: &s.offset, After: s.cursor, Follow: true, AllowUnconfirmed: true, Timeout: nodeTimeout})
		err = s.sendRecords(ctx, reader)
		hasAnswered = hasAnswered || reader.GetNode() != ""
		reader.Close()
	}
	cancel(nil)
	<-watchDone
	return hasAnswered, err
}

// sendRecords returns nil at the end of the timeline, or after it has moved s.offset past abandoned WAL or back into a large record.
func (s *stream) sendRecords(ctx context.Context, reader *client.Reader) error {
	for !s.decoder.IsFinished() {
		record, err := reader.Next(ctx)
		if err != nil {
			return err
		}
		s.lag.noteRead(record, reader.GetSavedOffset())
		if len(s.wal) == 0 {
			s.appendTime = record.Time
		}
		wal, err := s.decoder.Decode(record)
		if refusal := s.checkTablespaces(ctx, wal); refusal != nil {
			return refusal
		}
		s.cursor, s.wal = record.GetCursor(), append(s.wal, wal...)
		isSkipping := err == nil && !s.decoder.IsFinished() && s.decoder.GetNeededOffset() > record.Offset+1
		if isSkipping {
			s.offset, s.cursor = s.decoder.GetNeededOffset(), client.Cursor{}
		} else if offset, mustRewind := s.decoder.TakeRewindOffset(); mustRewind {
			s.offset, s.cursor, isSkipping = offset, client.Cursor{}, true
		}
		if err != nil || isSkipping || reader.Buffered() == 0 || len(s.wal) >= targetMessageBytes || s.decoder.IsFinished() {
			if err := s.flushWAL(); err != nil {
				return sendError{err}
			}
		}
		if err != nil || isSkipping {
			return err
		}
	}
	return nil
}
