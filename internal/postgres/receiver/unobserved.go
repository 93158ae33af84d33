package receiver

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/pgserver"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// minRefusalDuration is how long a host must refuse each attempt before that is stored. A server that fails may do so for a moment.
const minRefusalDuration = time.Second

// refusalPeriod is a run of attempts to which the same hosts have answered without allowing a check.
type refusalPeriod struct {
	hosts     []string
	startedAt time.Time
	isStored  bool
}

// storeRefusal marks the log's source as unobserved if it keeps refusing the receiver, so that its loss does not make its last check a proof.
// One that is starting is left out: so is a server whose disk has failed, and that failover must need no operator.
func (r *receiver) storeRefusal(ctx context.Context, failures pgserver.HostErrors, hosts []pgserver.Host) {
	refusing, _ := listRefusingHosts(failures, hosts)
	for index, err := range failures {
		if pgserver.IsRecovering(err) {
			refusing = slices.DeleteFunc(refusing, func(host string) bool { return host == pgserver.IdentifyHost(hosts[index]) })
		}
	}
	if !slices.Equal(refusing, r.refusal.hosts) {
		r.refusal = refusalPeriod{hosts: refusing, startedAt: time.Now()}
	}
	if len(refusing) == 0 || r.refusal.isStored || time.Since(r.refusal.startedAt) < minRefusalDuration && !IsPermanent(failures) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, outageDelay)
	defer cancel()
	bounds, primary, err := logview.DescribeLog(ctx, r.log)
	if err == nil {
		err = markUnobserved(ctx, r.log, bounds, primary.FirstStoredOffset, func(host string) bool { return slices.Contains(refusing, host) })
	}
	r.refusal.isStored = err == nil
}

// markUnobserved marks the log's source if isAffected takes its host. It appends nothing to a log in which no fence finds a state either.
func markUnobserved(
	ctx context.Context, log logview.ReceiverLog, bounds client.Bounds, firstStoredOffset ids.Offset, isAffected func(host string) bool,
) error {
	view, err := logview.OpenSuffix(ctx, log, bounds, firstStoredOffset)
	var state logview.SourceState
	if err == nil || errors.Is(err, logview.ErrNoWholeSection) {
		state, _, err = view.ReadSourceState(ctx)
	}
	if errors.Is(err, logview.ErrEmptyLog) || errors.Is(err, walformat.ErrMismatch) {
		return nil
	} else if err != nil || !isAffected(state.Host) {
		return err
	}
	return view.AppendUnobserved(ctx, log, state)
}
