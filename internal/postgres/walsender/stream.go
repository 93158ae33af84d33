package walsender

import (
	"context"
	"encoding/binary"
	"errors"
	"sync/atomic"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// keepaliveInterval is far below any sensible wal_receiver_timeout.
	keepaliveInterval = time.Second
	// Types and sizes of a replica's messages.
	statusByteID, statusBytes     = pglogrepl.StandbyStatusUpdateByteID, 34
	feedbackByteID, feedbackBytes = 'h', 25
	statusReplayIndex             = 17
	feedbackXminIndex             = 9
)

var postgresEpoch = time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)

// stream is one START_REPLICATION. One goroutine reads the log and sends its WAL,
// one reads the replica's messages, and run sends the keepalives.
type stream struct {
	*session
	start   walformat.Position
	decoder *logview.Decoder
	// offset is that of the first record to read. Once one is read, cursor replaces it.
	offset client.Offset
	cursor client.Cursor
	// wal is decoded and not yet sent, and message is the buffer for sending it.
	wal, message []byte
	// appendTime is that of the record with the start of wal.
	appendTime time.Time
	lag        lagTracker
	// walEnd is the end of the saved WAL, as far as the stream knows it.
	walEnd uint64
	// sentEnd is the end of the sent WAL.
	sentEnd atomic.Uint64
	// lastReply is when the replica was last heard, as a time.Duration since startTime.
	startTime time.Time
	lastReply atomic.Int64
	// replayedLSN is that of the replica's last status, or 0 before the first. pings asks for a keepalive.
	replayedLSN atomic.Uint64
	pings       chan struct{}
}

// run streams until either side ends the COPY, and returns the replies that
// follow it. An error ends the session.
func (s *stream) run(ctx context.Context) ([]pgproto3.BackendMessage, error) {
	if !s.decoder.IsFinished() {
		if err := s.copyBoth(ctx); err != nil {
			return nil, err
		}
	}
	// PostgreSQL completes the command twice, and its clients require that after a result.
	replies := []pgproto3.BackendMessage{&pgproto3.CommandComplete{CommandTag: []byte("START_STREAMING")}}
	if next, exists := s.decoder.GetNextTimeline(); exists {
		replies = buildResult("START_STREAMING", newTimelineColumn("next_tli", next.Timeline), newTextColumn("next_tli_startpos", next.LSN))
	}
	return append(replies, &pgproto3.CommandComplete{CommandTag: []byte("START_REPLICATION")}), nil
}

func (s *stream) copyBoth(ctx context.Context) error {
	if err := s.send(&pgproto3.CopyBothResponse{}); err != nil {
		return err
	}
	s.logger.Info("streaming WAL", "lsn", s.start.LSN, "timeline", s.start.Timeline, "node", s.node)
	s.startTime = time.Now()
	s.sentEnd.Store(uint64(s.start.LSN))
	s.lag.noteSent(mark{uint64(s.start.LSN), s.startTime}, s.walEnd) // The replica may not have replayed what an earlier stream has sent.
	s.streams.Store(s, nil)
	defer s.streams.Delete(s)
	sendCtx, stopSending := context.WithCancel(ctx)
	defer stopSending()
	sendResult, receiveResult := make(chan error, 1), make(chan error, 1)
	s.pings = make(chan struct{}, 1)
	go func() { sendResult <- s.sendWAL(sendCtx) }()
	go func() {
		receiveResult <- s.receiveReplies()
		stopSending()
	}()
	if err := s.sendKeepalives(sendResult); err != nil && !errors.Is(err, context.Canceled) {
		return err
	}
	// The replica's result explains a stream that it stopped, and ends any other.
	if sendCtx.Err() == nil {
		if err := s.send(&pgproto3.CopyDone{}); err != nil {
			return err
		}
		timeout := time.AfterFunc(replicaTimeout, func() { s.conn.Close() })
		defer timeout.Stop()
		return <-receiveResult
	}
	if err := <-receiveResult; err != nil {
		return err
	}
	return s.send(&pgproto3.CopyDone{})
}

// sendKeepalives returns the value from sendResult, or an earlier failure.
func (s *stream) sendKeepalives(sendResult <-chan error) error {
	ticker := time.NewTicker(keepaliveInterval)
	defer ticker.Stop()
	for {
		select {
		case err := <-sendResult:
			return err
		case <-ticker.C:
		case <-s.pings:
		}
		silence := time.Since(s.startTime) - time.Duration(s.lastReply.Load())
		if silence >= replicaTimeout {
			return newError(stateProtocolViolation, "the replica sent nothing for %s", replicaTimeout)
		}
		requestsReply := byte(0)
		if silence >= replicaTimeout/2 || s.checksTablespaces && s.replayedLSN.Load() == 0 {
			requestsReply = 1
		}
		keepalive := appendHeader(nil, pglogrepl.PrimaryKeepaliveMessageByteID, s.sentEnd.Load())
		if err := s.send(&pgproto3.CopyData{Data: append(keepalive, requestsReply)}); err != nil {
			return err
		}
	}
}

// appendHeader appends the type of a replication message, its LSNs and the time.
func appendHeader(buffer []byte, byteID byte, lsns ...uint64) []byte {
	buffer = append(buffer, byteID)
	for _, lsn := range lsns {
		buffer = binary.BigEndian.AppendUint64(buffer, lsn)
	}
	return binary.BigEndian.AppendUint64(buffer, uint64(time.Since(postgresEpoch).Microseconds()))
}

// flushWAL sends the decoded WAL as one message, which the replica writes with one system call. A large record
// takes several that end at page boundaries, since both ends time out on a message that is slow to arrive.
func (s *stream) flushWAL() error {
	if len(s.wal) == 0 {
		return nil
	}
	end, wal := uint64(s.decoder.GetNextLSN()), s.wal
	s.walEnd, s.wal = max(s.walEnd, end), s.wal[:0]
	s.lag.noteSent(mark{end, s.appendTime}, s.walEnd)
	return s.sendMessages(end-uint64(len(wal)), wal)
}

func (s *stream) sendMessages(lsn uint64, wal []byte) error {
	for len(wal) > 0 {
		length := len(wal)
		if length > 2*targetMessageBytes {
			length = 2*targetMessageBytes - int(lsn%targetMessageBytes)
		}
		s.message = append(appendHeader(s.message[:0], pglogrepl.XLogDataByteID, lsn, s.walEnd), wal[:length]...)
		if err := s.send(&pgproto3.CopyData{Data: s.message}); err != nil {
			return err
		}
		lsn, wal = lsn+uint64(length), wal[length:]
		s.sentEnd.Store(lsn)
	}
	return nil
}

// receiveReplies returns nil when the replica ends the COPY.
func (s *stream) receiveReplies() error {
	for hasWarned := false; ; s.lastReply.Store(int64(time.Since(s.startTime))) {
		received, err := s.receive()
		if _, isDone := received.(*pgproto3.CopyDone); isDone || err != nil {
			return err
		}
		reply, ok := received.(*pgproto3.CopyData)
		switch {
		case !ok:
			return newError(stateProtocolViolation, "received %T, expected a status update or the end of the COPY", received)
		case len(reply.Data) >= statusBytes && reply.Data[0] == statusByteID:
			s.replayedLSN.Store(binary.BigEndian.Uint64(reply.Data[statusReplayIndex:]))
			s.lag.noteReplayed(s.replayedLSN.Load())
			if reply.Data[statusBytes-1] != 0 {
				wait.Notify(s.pings)
			}
		case len(reply.Data) >= feedbackBytes && reply.Data[0] == feedbackByteID:
			// A replica without the setting sends one message, whose xmin is 0.
			if binary.BigEndian.Uint32(reply.Data[feedbackXminIndex:]) != 0 && !hasWarned {
				hasWarned = true
				s.logger.Warn("hot_standby_feedback does not reach the primary through the log; raise the replica's max_standby_streaming_delay instead")
			}
		default:
			return newError(stateProtocolViolation, "the replica sent %d bytes that start with %.1q, expected a status update or feedback", len(reply.Data), reply.Data)
		}
	}
}
