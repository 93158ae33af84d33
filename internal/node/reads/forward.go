package reads

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/node/history"
	"github.com/epochlog/epochlog/internal/node/readview"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// maxForwardCount bounds the reads that a node passes on, each of which holds one message.
	maxForwardCount = 64
	// forwardTimeout is the silence after which the next holder is asked.
	forwardTimeout = 10 * wire.ReadHeartbeatInterval
)

// ServeForwarded answers a read that a member passes on for its own reader.
func (s *Service) ServeForwarded(ctx context.Context, conn *transport.Conn, request wire.ReadRequest) error {
	return s.read(ctx, request, &frameSink{conn: conn}, true, true)
}

// sendForwarded gets the next records from other members, until the node has them itself or their range ends.
func (r *readStream) sendForwarded(ctx context.Context, view *readview.View) error {
	return r.sendFromMembers(ctx, view.ListForwards)
}

// sendFromDamagedSegment gets the intact records of a segment that has no intact copy.
func (r *readStream) sendFromDamagedSegment(ctx context.Context, view *readview.View) error {
	return r.sendFromMembers(ctx, view.ListDamagedForwards)
}

func (r *readStream) sendFromMembers(ctx context.Context, listForwards func(ids.Offset) []history.Forward) error {
	s := r.service
	first, _ := r.cursor.GetRange()
	var streamError error
	err := s.askHolders(ctx, listForwards(first), func(forward history.Forward) wire.ReadRequest {
		next, end := r.cursor.GetRange()
		return wire.ReadRequest{From: &next, Count: uint64(max(min(end, forward.End), next+1) - next)}
	}, func(data *wire.ReadData) (isLast bool, err error) {
		next, _ := r.cursor.GetRange()
		if err := s.checkForwarded(data, next); err != nil {
			return false, err
		}
		if streamError = r.deliver(data.Batches); streamError == nil {
			streamError = r.output.finish(r.output.encode(&r.message, readLease{}))
		}
		r.message.Batches = nil
		next, _ = r.cursor.GetRange()
		return streamError != nil || r.cursor.IsFinished() || s.replica.GetReadView().IsStored(next), streamError
	})
	if streamError != nil {
		return &brokenStreamError{streamError}
	}
	if next, _ := r.cursor.GetRange(); err == nil && next == first && !r.cursor.IsFinished() && !s.replica.GetReadView().IsStored(next) {
		return wire.NewError(wire.CodeUnavailable, "a member that should have offset %d sent no record", next)
	}
	return err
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

// findStartAtHolder returns the offset at which request starts at the first holder that answers.
func (s *Service) findStartAtHolder(ctx context.Context, forwards []history.Forward, request wire.ReadRequest) (found ids.Offset, err error) {
	request.Count = 1
	err = s.askHolders(ctx, forwards, func(history.Forward) wire.ReadRequest { return request },
		func(data *wire.ReadData) (bool, error) {
			if found = data.From; found >= data.SavedOffset && !request.Since.IsZero() {
				return false, newGapError(wire.OffsetRange{First: found, End: ids.UnboundedOffset}, errors.New("its log ends before that time"))
			}
			return true, nil
		})
	return found, err
}

// askHolders reads from the first holder that answers, until handle returns isLast. Any earlier error of handle counts against the holder.
// The result is released only if that is the answer of every holder.
func (s *Service) askHolders(ctx context.Context, forwards []history.Forward, makeRequest func(history.Forward) wire.ReadRequest,
	handle func(*wire.ReadData) (isLast bool, err error),
) (err error) {
	if len(forwards) == 0 {
		return errNoHolder
	}
	defer s.limits.forwardCount.Add(-1)
	if s.limits.forwardCount.Add(1) > maxForwardCount {
		return wire.NewError(wire.CodeOverloaded, "the node lacks that log, and already passes %d reads on to other members", maxForwardCount)
	}
	var failure error
	for _, forward := range forwards {
		request := makeRequest(forward)
		request.AllowStale, request.AcceptsKeepalives = true, true // This node decides where the read ends.
		holderCtx, cancel := context.WithCancel(ctx)
		watchdog, isLast := time.AfterFunc(forwardTimeout, cancel), false
		err = s.replica.FetchRecords(holderCtx, forward, request, func(data *wire.ReadData) (err error) {
			if data == nil {
				watchdog.Reset(forwardTimeout)
				return nil
			}
			watchdog.Stop()
			if isLast, err = handle(data); isLast {
				return context.Canceled
			}
			watchdog.Reset(forwardTimeout)
			return err
		})
		watchdog.Stop()
		cancel()
		switch {
		case err == nil, isLast:
			return nil
		case ctx.Err() != nil:
			return ctx.Err()
		case forward.IsDamaged && errors.Is(err, &wire.Error{Code: wire.CodeDamaged}):
			err = errNoHolder
		case !errors.Is(err, errReleased):
			failure = wire.NewError(wire.CodeUnavailable, "the node lacks that log, and cannot read it from %s: %v", forward.Holder.Name, err)
		}
	}
	return cmp.Or(failure, err)
}
