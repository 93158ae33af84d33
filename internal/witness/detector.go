package witness

import (
	"fmt"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// refusalsAsProof is how many refused connections in a row prove that the
// primary's process is gone.
const refusalsAsProof = 2

// ReasonUnhealthy is Status.PrimaryUnreachable for a primary that answers, and reports a fault of its disk.
const ReasonUnhealthy = "its flushes do not complete, or its unsaved log is damaged"

// detector is this witness's own assessment of the primary's process. It lasts
// for one term, so no other change resets or trips it.
type detector struct {
	term    ids.Term
	primary topology.Process
	since   time.Time
	// firstCount excludes replies to probes from before this term, which may
	// come from an earlier process at the primary's address.
	firstCount uint64
	timeout    time.Duration

	// silence is for how long probes have gone unanswered while this witness ran.
	silence      time.Duration
	awaiting     bool
	probedAt     time.Time
	refusalCount int
	unhealthy    bool
	replaced     bool
	wasSuspected bool
	hasReplied   bool

	savedOffset ids.Offset
	// isSaving is true if the latest reply raised savedOffset.
	isSaving   bool
	timedCount uint64
	timedAt    time.Time
	roundTrip  time.Duration
}

// getUnreachableReason returns why the primary is unreachable, or "" if it is reachable.
func (d *detector) getUnreachableReason() string {
	switch {
	case d.primary.Boot == "":
		return "no primary has been appointed"
	case d.replaced:
		return "another process answers at its address"
	case d.refusalCount >= refusalsAsProof:
		return "its address refuses connections"
	case d.unhealthy:
		return ReasonUnhealthy
	case d.silence >= d.timeout:
		return fmt.Sprintf("no reply for %v", d.timeout)
	default:
		return ""
	}
}

func (c *Core) getPrimaryMember() *topology.Member {
	return c.getConfiguration().FindMember(c.getConfiguration().Primary().Member)
}

// getPrimaryRoundTrip returns 0 unless the primary is reachable.
func (c *Core) getPrimaryRoundTrip() time.Duration {
	if c.detector.getUnreachableReason() != "" {
		return 0
	}
	return c.detector.roundTrip
}

func (c *Core) retargetDetector() {
	current := c.getConfiguration()
	if c.detector.term != current.Term || c.detector.primary != current.Primary() {
		c.detector = detector{term: current.Term, primary: current.Primary(), since: c.now, firstCount: c.nonceCount + 1}
	}
	c.detector.timeout = current.FailureTimeout
}

// GetDetectorDelay reports whether the caller should call TickDetector before the
// next tick, and after what delay. That is so if the primary's silence reaches the
// failure timeout by then. Silence counts from the first unanswered probe, so a
// primary that has writers is also probed between ticks.
func (c *Core) GetDetectorDelay() (delay time.Duration, isBeforeTick bool) {
	if c.detector.isSaving && c.detector.silence == 0 {
		return TickInterval / 2, true
	}
	delay = c.detector.timeout - c.detector.silence
	return delay, delay > 0 && delay < TickInterval
}

// TickDetector is Tick for the failure detector alone.
func (c *Core) TickDetector(now time.Time) error {
	return c.runEvent(now, func() {
		if c.group != nil {
			c.tickDetector()
		}
	})
}

func (c *Core) tickDetector() {
	if c.getCluster().FindWitness(c.group.id) == nil {
		return
	}
	d := &c.detector
	if d.awaiting {
		// A longer gap means that this witness was suspended, not the primary.
		d.silence += min(c.now.Sub(d.probedAt), 2*TickInterval)
	}
	nonce := c.newNonce()
	d.awaiting, d.probedAt = true, c.now
	if d.timedCount == 0 || c.hasElapsed(d.timedAt, d.timeout) {
		d.timedCount, d.timedAt = nonce.Count, c.now
	}
	canCommit := d.silence < suspicionTimeout && c.findLeader() != nil && c.replica.Halt == nil
	c.options.Send(getMemberEndpoint(c.getPrimaryMember()), newProbe(nonce, canCommit))
	c.publishSuspicion(true)
}

// handlePrimaryRefused ignores a dial from before this term, when the appointed process
// may not have started yet.
func (c *Core) handlePrimaryRefused(endpoint wire.Endpoint, dialedAt time.Time) {
	if endpoint == getMemberEndpoint(c.getPrimaryMember()) && !dialedAt.Before(c.detector.since) {
		c.detector.refusalCount++
		c.publishSuspicion(false)
	}
}

// handlePrimaryReply evaluates the process alone. A new primary that does not know
// its appointment yet is reachable.
func (c *Core) handlePrimaryReply(nonce wire.Nonce, report topology.Report) {
	d := &c.detector
	if nonce.Count < d.firstCount {
		return
	}
	if !report.Process.IsSameOpening(d.primary) {
		d.replaced = true
	} else {
		d.hasReplied = true
		d.silence, d.awaiting, d.refusalCount, d.unhealthy = 0, false, 0, !report.Healthy
		if report.Epoch >= ids.Epoch(d.term) {
			d.isSaving = report.Saved.Offset > d.savedOffset
			d.savedOffset = max(d.savedOffset, report.Saved.Offset)
		}
		if nonce.Count == d.timedCount {
			d.recordRoundTrip(c.now.Sub(d.timedAt))
		}
	}
	c.publishSuspicion(false)
}

// recordRoundTrip follows a lower sample at once and a higher one slowly, since
// queueing only ever adds to the distance.
func (d *detector) recordRoundTrip(sample time.Duration) {
	if sample = max(sample, 1); d.roundTrip == 0 || sample < d.roundTrip {
		d.roundTrip = sample
	} else {
		d.roundTrip += min(sample-d.roundTrip, d.roundTrip) / 16
	}
	d.timedCount = 0
}

// publishSuspicion tells the leader of a new suspicion, or of a lasting one if
// repeat is true.
func (c *Core) publishSuspicion(repeat bool) {
	reason := c.detector.getUnreachableReason()
	isSuspected := reason != ""
	changed := isSuspected != c.detector.wasSuspected
	if c.detector.wasSuspected = isSuspected; changed {
		c.logger.Info("the primary's reachability changed", "primary", c.getPrimaryMember().Name, "reachable", !isSuspected, "reason", reason)
		c.answerVoteRequest()
	}
	if isSuspected && (changed || repeat) {
		c.sendToLeader(message{Suspicion: &c.detector.term})
	}
}
