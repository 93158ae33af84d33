package replication

import (
	"time"

	"github.com/epochlog/epochlog/internal/node/logkind"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/units"
)

// This file enforces max_write_rate and max_bytes, before an append is sequenced. See journal/log-quotas.md.

const (
	// burstDuration is the time whose allowance an idle log may use at once.
	burstDuration = 100 * time.Millisecond
	// throttleReportDuration is how long the status shows that an append was delayed or refused.
	throttleReportDuration = 10 * time.Second
)

// rateLimiter is a token bucket that may be overdrawn: an append of any size
// passes while the balance is not negative, and the next ones wait for its bytes.
type rateLimiter struct {
	// bytesPerSecond is max_write_rate, or 0.
	bytesPerSecond int64
	balanceBytes   float64
	refilledAt     time.Time
	// throttledAt is when an append last waited for the rate.
	throttledAt time.Time
}

// setRate keeps an overdraft, unless it lifts the limit.
func (l *rateLimiter) setRate(now time.Time, bytesPerSecond int64) {
	l.refill(now)
	if l.balanceBytes >= 0 || bytesPerSecond == 0 {
		l.balanceBytes = float64(bytesPerSecond) * burstDuration.Seconds()
	}
	l.bytesPerSecond, l.throttledAt = bytesPerSecond, time.Time{}
}

func (l *rateLimiter) refill(now time.Time) {
	rate := float64(l.bytesPerSecond)
	l.balanceBytes = min(l.balanceBytes+rate*max(0, now.Sub(l.refilledAt).Seconds()), rate*burstDuration.Seconds())
	l.refilledAt = now
}

func (l *rateLimiter) hasAllowance(now time.Time) bool {
	if l.bytesPerSecond == 0 {
		return true
	}
	l.refill(now)
	return l.balanceBytes >= 0
}

// charge counts a sequenced append, so a retry or a failed condition uses no allowance.
func (l *rateLimiter) charge(payloadBytes int) {
	if l.bytesPerSecond > 0 {
		l.balanceBytes -= float64(payloadBytes)
	}
}

func (l *rateLimiter) isThrottling(now time.Time) bool {
	return !l.throttledAt.IsZero() && now.Sub(l.throttledAt) < throttleReportDuration
}

func (l *rateLimiter) newRefusal() *wire.Error {
	return wire.NewError(wire.CodeOverloaded, "the log's writers exceed its max_write_rate of %s/s; "+
		"retry later, or raise the limit with `epochlog policy set max_write_rate SIZE`", units.FormatBytes(l.bytesPerSecond))
}

// isExemptFromQuotas is true of PostgreSQL's fences and of the states that they rely on, since a database's failover needs both.
// They do not wait under overload either.
func isExemptFromQuotas(request *Request) bool {
	return request.LogKind == topology.LogKindPostgres && logkind.HasOnlyMarkers(request.Payload)
}

// checkMaxBytes returns a refusal while the policy's history window is larger than max_bytes. Log that
// is kept only for a hold does not count, or an absent standby or an outage of the archive would stop writes.
func (p *primary) checkMaxBytes(now time.Time) *wire.Error {
	node := p.node
	limit := node.getPolicy().MaxBytes
	if limit == 0 {
		return nil
	}
	replica := node.describeReplica(now)
	replica.Saved = p.sequencer.end
	start := p.planner.FindPolicyStart(&replica)
	windowBytes := measureDistance(start, p.sequencer.end.Position) + int64(len(p.sequencer.open)-record.HeaderSize)
	// A segment from before segment_bytes was lowered can exceed limit by itself. Its trimmed part is estimated from the number of records.
	if oldest, isFinished := node.log.FindSegment(start); isFinished && measureDistance(start, oldest.End.Position) > limit/2 {
		if trim := replica.Configuration.TrimOffset; oldest.ContainsOffset(trim) {
			windowBytes -= measureDistance(start, oldest.EstimatePosition(trim))
		}
	}
	// No trim could release the last segment, which a large checkpoint or an earlier segment_bytes may have made larger than limit.
	if windowBytes <= limit || start >= node.log.FindSegmentStart(p.sequencer.end.Position).Position {
		return nil
	}
	remedy := "`epochlog trim OFFSET`, shorten the window with `epochlog policy set history_bytes SIZE`"
	if node.GetConfiguration().LogKind == topology.LogKindPostgres {
		remedy = "`epochlog postgres trim`"
	}
	return wire.NewError(wire.CodeDiskFull, "the log's history window has %s, which exceeds its max_bytes of %s; free log with %s, "+
		"or raise the limit with `epochlog policy set max_bytes SIZE`", units.FormatBytes(windowBytes), units.FormatBytes(limit), remedy)
}

// describeQuotas completes a status that has the other reasons for refusing appends.
func (p *primary) describeQuotas(now time.Time, status *wire.PrimaryStatus) {
	status.IsAtMaxWriteRate = p.limiter.isThrottling(now)
	status.IsOverloaded = p.overload.IsOverloaded(now)
	if refusal := p.checkMaxBytes(now); refusal != nil && status.Writable {
		status.Writable, status.Reason, status.IsAtMaxBytes = false, refusal.Message, true
	}
}
