package reads

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

const (
	// maxForwardCount bounds the reads that a node passes on, each of which holds one message.
	maxForwardCount = 64
	// forwardTimeout is the silence after which the next holder is asked.
	forwardTimeout = 10 * wire.ReadHeartbeatInterval
)

// ServeForwarded answers a read that a member passes on for its own reader.
func (s *Service) ServeForwarded(ctx context.Context, conn *transport.Conn, request wire.ReadRequest) error {
	return s.read(ctx, request, &frameSink{conn: conn}, true)
}

// forwardRead gets from other members the start of a read that this node has yet to backfill, and
// advances request past it. It reports whether that finished the read.
func (s *Service) forwardRead(ctx context.Context, request *wire.ReadRequest, view *replication.ReadView, sink wire.ReadSink) (isFinished bool, err error) {
	next := view.FirstOffset
	switch {
	case request.From != nil:
		next = *request.From
	case !request.Since.IsZero():
		if next, err = s.findTimeAtHolder(ctx, request.Since, view); next == wire.AnyOffset {
			return false, err
		}
		request.From = &next
	case request.IncludeArchive:
		if log, _, err := s.findArchive(); log != nil || err != nil {
			return false, err
		}
	}
	output, start := readOutput{sink: sink}, *view
	for forwards := view.ListForwards(next); len(forwards) > 0 && !isFinished; forwards = view.ListForwards(next) {
		var sinkError error
		first := next
		err := s.askHolders(ctx, forwards, func(forward replication.Forward) wire.ReadRequest {
			part := wire.ReadRequest{Log: request.Log, From: new(next), Count: uint64(forward.End - min(next, forward.End-1)), PreviousTerm: request.PreviousTerm}
			if request.Count > 0 {
				part.Count = min(part.Count, request.Count)
			}
			return part
		}, func(data *wire.ReadData) (isLast bool, err error) {
			if err := s.checkForwarded(data, next); err != nil {
				return false, err
			}
			if *view = s.getView(); !view.ContinuesLogOf(&start) {
				sinkError = wire.NewError(wire.CodeUnavailable, "the node is replacing its log")
				return true, nil
			}
			data.SavedOffset, data.Lag = view.Saved.Offset, view.Lag
			s.metrics.Bytes.Add(float64(len(data.Batches)))
			sinkError = output.finish(output.encode(data, readLease{}))
			if recordCount := uint64(data.To - next); recordCount > 0 {
				isFinished, request.Count = request.Count == recordCount, request.Count-min(request.Count, recordCount)
				next, request.PreviousTerm = data.To, 0
			}
			request.From = new(next)
			return sinkError != nil || isFinished || len(view.ListForwards(next)) == 0, sinkError
		})
		if err = cmp.Or(sinkError, err); err != nil {
			return false, err
		} else if next == first && len(view.ListForwards(next)) > 0 {
			return false, wire.NewError(wire.CodeUnavailable, "the node is still copying its history, and %s sent no record at offset %d", forwards[0].Holder.Name, next)
		}
	}
	return isFinished, nil
}

// checkForwarded requires that data continues at next, with the terms of the local log.
func (s *Service) checkForwarded(data *wire.ReadData, next ids.Offset) error {
	if data.From != next || data.To < next {
		return wire.NewError(wire.CodeMalformed, "it sent offsets %d to %d, expected them from %d", data.From, data.To, next)
	}
	terms := s.log.GetState().Terms
	for batch, err := range record.Batches(data.Batches) {
		if err == nil {
			err = batch.Verify()
		}
		if err != nil {
			return err
		}
		if expected := terms.FindTermBefore(batch.End().Position); batch.Term != expected {
			return wire.NewError(wire.CodeMalformed, "its batch at offset %d has term %d, expected %d", batch.Start.Offset, batch.Term, expected)
		}
	}
	return nil
}

// findTimeAtHolder returns the first offset of a time that precedes the local log, or wire.AnyOffset.
func (s *Service) findTimeAtHolder(ctx context.Context, since time.Time, view *replication.ReadView) (found ids.Offset, err error) {
	forwards := view.ListForwards(max(s.log.GetState().First.Offset, 1) - 1)
	if len(forwards) == 0 {
		return wire.AnyOffset, nil
	}
	if _, err := s.log.SeekTime(int64(since.Sub(time.Unix(0, 0)))); !errors.Is(err, wal.ErrReleased) {
		return wire.AnyOffset, nil
	}
	found = wire.AnyOffset
	err = s.askHolders(ctx, forwards, func(replication.Forward) wire.ReadRequest { return wire.ReadRequest{Since: since, Count: 1} },
		func(data *wire.ReadData) (bool, error) {
			found = data.From
			return true, nil
		})
	return found, err
}

// askHolders reads from the first holder that answers, until handle returns isLast. Any earlier error of handle counts against the holder.
func (s *Service) askHolders(ctx context.Context, forwards []replication.Forward, makeRequest func(replication.Forward) wire.ReadRequest,
	handle func(*wire.ReadData) (isLast bool, err error),
) (err error) {
	defer s.limits.forwardCount.Add(-1)
	if s.limits.forwardCount.Add(1) > maxForwardCount {
		return wire.NewError(wire.CodeOverloaded, "the node is still copying its history, and already passes %d reads of it on to other members", maxForwardCount)
	}
	for _, forward := range forwards {
		holderCtx, cancel := context.WithCancel(ctx)
		watchdog, isLast := time.AfterFunc(forwardTimeout, cancel), false
		err = s.replica.FetchRecords(holderCtx, forward, makeRequest(forward), func(data *wire.ReadData) (err error) {
			watchdog.Stop()
			if isLast, err = handle(data); isLast {
				return context.Canceled
			}
			watchdog.Reset(forwardTimeout)
			return err
		})
		watchdog.Stop()
		cancel()
		switch refusal, _ := errors.AsType[*wire.Error](err); {
		case err == nil, isLast:
			return nil
		case ctx.Err() != nil:
			return ctx.Err()
		case refusal != nil && refusal.Code == wire.CodeDiverged:
			return refusal
		}
	}
	if errors.Is(err, &wire.Error{Code: wire.CodeReleased}) {
		return err
	}
	return wire.NewError(wire.CodeUnavailable, "the node is still copying its history, and cannot read it from %s: %v", forwards[len(forwards)-1].Holder.Name, err)
}
