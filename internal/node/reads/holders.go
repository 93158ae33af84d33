package reads

import (
	"context"
	"errors"

	"github.com/epochlog/epochlog/internal/node/readview"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

var (
	// errReleased matches any refusal with its code.
	errReleased = &wire.Error{Code: wire.CodeReleased}
	// errNoHolder reports that no member, or no archive, is there to be asked.
	errNoHolder = errors.New("no such holder")
)

// brokenStreamError is a failure of the read itself, which no other holder would mend.
type brokenStreamError struct{ cause error }

func (e *brokenStreamError) Error() string { return e.cause.Error() }

// runWithAllHolders takes whatever the node lacks, or releases during the read, from other members or the archive.
func (r *readStream) runWithAllHolders(ctx context.Context, view readview.View) error {
	for ; ; view = r.service.getView() {
		next, _ := r.cursor.GetRange()
		if !view.IsStored(next) && !r.cursor.IsFinished() {
			if err := r.sendAbsent(ctx, &view); err != nil {
				return err
			}
			continue
		}
		err := r.run(ctx, view)
		refusal, isRefusal := errors.AsType[*wire.Error](err)
		if next, _ = r.cursor.GetRange(); !isRefusal || refusal.Code != wire.CodeReleased && refusal.Code != wire.CodeUnavailable {
			return err
		}
		// The log may release a segment before a view says so.
		if view = r.service.getView(); refusal.Code == wire.CodeUnavailable && view.IsStored(next) {
			return err
		}
		if err := r.sendAbsent(ctx, &view); err != nil {
			return err
		}
	}
}

// sendAbsent returns nil once it has sent some records that the node does not store, or view is outdated.
func (r *readStream) sendAbsent(ctx context.Context, view *readview.View) error {
	first, _ := r.cursor.GetRange()
	if _, refusal := r.cursor.MakeHeartbeat(view); refusal != nil {
		return refusal
	}
	r.sink.isRecent.Store(false)
	var failures [3]error
	for index, send := range []func(context.Context, *readview.View) error{r.sendForwarded, r.sendArchived, r.sendFromDamagedSegment} {
		failures[index] = send(ctx, view)
		if broken, isBroken := errors.AsType[*brokenStreamError](failures[index]); isBroken {
			return broken.cause
		}
		if next, _ := r.cursor.GetRange(); ctx.Err() != nil || failures[index] == nil || next > first {
			return ctx.Err()
		}
	}
	if view.IsStored(first) {
		return r.service.awaitRelease(ctx, first)
	}
	if errors.Is(failures[0], errReleased) && !errors.Is(view.ExplainAbsence(first), errReleased) {
		failures[0] = errNoHolder // Another member may still have what that one released.
	}
	refusal := chooseRefusal(view.ExplainAbsence(first), failures[0], failures[1])
	return chooseRefusal(refusal, errNoHolder, failures[2])
}

// chooseRefusal says released only if every holder is known not to have the log. absence is the node's own account.
func chooseRefusal(absence, forwardError, archiveError error) error {
	for _, err := range []error{forwardError, absence, archiveError} {
		if !errors.Is(err, errNoHolder) && !errors.Is(err, errReleased) {
			return err
		}
	}
	if errors.Is(archiveError, errReleased) {
		return archiveError
	}
	return absence
}

// deliver makes message the next one, with verified batches from another holder.
func (r *readStream) deliver(batches []byte) error {
	var refusal *wire.Error
	if r.message, refusal = r.cursor.Deliver(new(r.service.getView()), batches); refusal != nil {
		return refusal
	}
	r.hasStarted = true
	r.service.metrics.Bytes.Add(float64(len(r.message.Batches)))
	return nil
}
