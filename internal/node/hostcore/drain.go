package hostcore

import (
	"time"

	"github.com/epochlog/epochlog/internal/node/quiescence"
	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// A host starts or ends the drain of at most maxDrainSteps replicas in each drainInterval. Each costs
// up to three epochs, and writes would wait behind the flushes of a thousand at once.
const (
	maxDrainSteps = 20
	drainInterval = quiescence.Interval
)

// drainState is the host's withdrawal from all commit sets, before a stop or at an operator's request.
type drainState struct {
	isStopping bool
	// hasDrainingReplica may also be true for one interval longer.
	hasDrainingReplica bool
	drainReviewedAt    time.Time
	// drainStatus is nil unless the host is draining. It is never modified.
	drainStatus *wire.DrainStatus
	// drainAdvancedAt is the last review that found a log which was not blocked.
	drainAdvancedAt time.Time
	// refusingWitnesses holds those that have refused a connection during the stop, and have sent nothing since.
	refusingWitnesses map[string]bool
}

// BeginStop starts the drain that precedes the end of the process. The caller should wait until IsDrainOver, or for a timeout.
func (c *Core) BeginStop(now time.Time) {
	c.isStopping, c.refusingWitnesses, c.drainReviewedAt = true, map[string]bool{}, time.Time{}
	c.reviewDrain(now)
}

// GetDrainStatus returns nil unless the host is draining.
func (c *Core) GetDrainStatus() *wire.DrainStatus { return c.drainStatus }

// IsDrainOver reports whether a stop would gain nothing by waiting longer.
func (c *Core) IsDrainOver() bool {
	return c.drainStatus != nil && (c.drainStatus.RemainingCount == 0 || c.drainStatus.IsStalled)
}

// HandleRefused reports that a dial of the witness at endpoint failed with ECONNREFUSED.
func (c *Core) HandleRefused(endpoint wire.Endpoint) {
	if c.isStopping {
		c.refusingWitnesses[endpoint.Name] = true
	}
}

func (c *Core) isDraining() bool {
	if c.isStopping {
		return true
	}
	configuration := c.defaultReplica.Node.GetConfiguration()
	if configuration == nil {
		return false
	}
	member := configuration.FindMemberByName(c.getName())
	return member != nil && member.DrainedBoot == c.options.Replica.Boot
}

// reviewDrain costs nothing unless the host is draining, or has just ceased to.
func (c *Core) reviewDrain(now time.Time) {
	isDraining := c.isDraining()
	if !isDraining && !c.hasDrainingReplica || now.Sub(c.drainReviewedAt) < drainInterval-replication.TickInterval {
		return
	}
	c.drainReviewedAt, c.options.Replica.IsDraining = now, isDraining
	replicas, stepCount := c.ListReplicas(), 0
	for _, r := range replicas {
		if r.Node.IsDraining() != isDraining && stepCount < maxDrainSteps {
			c.startEvent(r).SetDraining(now, isDraining)
			stepCount++
		}
	}
	c.hasDrainingReplica = isDraining || stepCount > 0
	if !isDraining {
		c.drainStatus = nil
		return
	}
	if c.isStopping { // Only a dial shows at once that the witnesses have stopped too.
		c.sendPoll(c.witnesses.ListEndpoints(), c.newClusterPoll())
	}
	c.drainStatus = c.measureDrain(now, replicas)
}

func (c *Core) measureDrain(now time.Time, replicas []*Replica) *wire.DrainStatus {
	status, permanentCount := &wire.DrainStatus{IsStopping: c.isStopping}, 0
	haveWitnessesStopped := c.haveWitnessesStopped()
	for _, r := range replicas {
		isDrained, blocker := r.Node.GetDrainProgress(now)
		switch {
		case isDrained && (r.Node.IsDraining() || haveWitnessesStopped):
			continue
		case haveWitnessesStopped:
			blocker = wire.DrainBlocker{Reason: replication.ReasonNoWitnesses, IsPermanent: true}
		case !r.Node.IsDraining():
			blocker = wire.DrainBlocker{}
		}
		status.RemainingCount++
		if blocker.Reason == "" {
			continue
		}
		status.BlockedCount++
		if blocker.IsPermanent {
			permanentCount++
		}
		if status.Reason == "" {
			status.SetReason(r.slot.getName(), blocker.Reason)
		}
	}
	if c.drainStatus == nil || status.BlockedCount < status.RemainingCount || status.RemainingCount == 0 {
		c.drainAdvancedAt = now
	}
	// A spare that is restarting, or an election of the witnesses, gets as long as a silent primary.
	status.IsStalled = status.RemainingCount > 0 &&
		(permanentCount == status.RemainingCount || now.Sub(c.drainAdvancedAt) >= c.cluster.FailureTimeout)
	return status
}

// haveWitnessesStopped reports whether so many voters refuse connections that the rest are no majority.
func (c *Core) haveWitnessesStopped() bool {
	runningCount := 0
	for _, witness := range c.cluster.Witnesses {
		if !witness.Learner && !c.refusingWitnesses[witness.Name] {
			runningCount++
		}
	}
	return runningCount < c.cluster.GetMajority()
}
