package witness

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// A primary whose links all lose packets cannot tell whether the fault is its own. The leader can, by timing its probes of
// that host and of the successor. See journal/automatic-switchover.md.
const (
	// linkWindow is the time over which the primary's probes are judged, and linkHistory the successor's.
	linkWindow  = 2 * time.Second
	linkHistory = 10 * time.Second
	// linkWatchLifetime is how long the probes stay frequent after a primary's last request.
	linkWatchLifetime = time.Minute
	// A probe is late if it takes lateProbeDelay longer than the fastest. The primary's link is lossy if minLateShare
	// of its probes are, and lateShareRatio times the successor's share.
	lateProbeDelay = 20 * time.Millisecond
	minLateShare   = 0.1
	lateShareRatio = 10
	// If all links lose alike, chance gives minEvidenceBits once in 2^minEvidenceBits comparisons.
	// A late probe of a host that the primary is compared with cancels controlPenalty of the primary's.
	minEvidenceBits = 16
	controlPenalty  = 3
	// maxQueueDelay bounds by how much the primary's fastest probe exceeds the successor's.
	// A longer standing queue comes from its load, which would move with the role.
	maxQueueDelay = 50 * time.Millisecond
)

// linkWatch times every probe of one host.
type linkWatch struct {
	since, requestedAt time.Time
	// probes is in the order of sending.
	probes []timedProbe
}

type timedProbe struct {
	count  uint64
	sentAt time.Time
	// repliedAt is zero without a reply.
	repliedAt time.Time
}

// recordProbe may end the watch.
func (h *hostMonitor) recordProbe(now time.Time, count uint64) {
	if w := h.watch; w != nil && now.Sub(w.requestedAt) >= linkWatchLifetime {
		h.watch = nil
	} else if w != nil {
		w.probes = append(w.listProbesSince(now.Add(-linkHistory)), timedProbe{count: count, sentAt: now})
	}
}

func (h *hostMonitor) recordReply(now time.Time, count uint64) {
	if h.watch == nil {
		return
	}
	probes := h.watch.probes
	index := slices.IndexFunc(probes, func(probe timedProbe) bool { return probe.count == count })
	if index >= 0 && probes[index].repliedAt.IsZero() {
		probes[index].repliedAt = now
	}
}

func (w *linkWatch) listProbesSince(start time.Time) []timedProbe {
	index, _ := slices.BinarySearchFunc(w.probes, start, func(probe timedProbe, start time.Time) int { return probe.sentAt.Compare(start) })
	return w.probes[index:]
}

// findFastest returns the shortest round trip, or linkHistory if no probe has a reply.
func findFastest(probes []timedProbe) time.Duration {
	fastest := linkHistory
	for _, probe := range probes {
		if !probe.repliedAt.IsZero() {
			fastest = min(fastest, probe.repliedAt.Sub(probe.sentAt))
		}
	}
	return fastest
}

func measureLateShare(now time.Time, probes []timedProbe, fastest time.Duration) float64 {
	return float64(countLateProbes(now, probes, fastest)) / float64(max(len(probes), 1))
}

func countLateProbes(now time.Time, probes []timedProbe, fastest time.Duration) (lateCount int) {
	for _, probe := range probes {
		repliedAt := probe.repliedAt
		if repliedAt.IsZero() {
			repliedAt = now
		}
		if repliedAt.Sub(probe.sentAt) > fastest+lateProbeDelay {
			lateCount++
		}
	}
	return lateCount
}

// isSignificant reports whether chance cannot explain that more probes of primary are late than of controls, in the time
// that all were watched. If the links were alike, each late probe would be the primary's with probability 1/(1+len(controls)).
func isSignificant(now time.Time, primary *linkWatch, controls ...*linkWatch) bool {
	watches := append([]*linkWatch{primary}, controls...)
	start := slices.MaxFunc(watches, func(left, right *linkWatch) int { return left.since.Compare(right.since) }).since
	countLate := func(w *linkWatch) int { return countLateProbes(now, w.listProbesSince(start), findFastest(w.probes)) }
	excessCount := countLate(primary)
	for _, control := range controls {
		excessCount -= controlPenalty * countLate(control)
	}
	return float64(excessCount)*math.Log2(float64(len(watches))) >= minEvidenceBits
}

// listStandbyWatches returns the lasting watches of the reachable standbys.
func (c *Core) listStandbyWatches(current *topology.Configuration) (watches []*linkWatch) {
	for _, member := range current.Members {
		watch := c.findLastingWatch(member.Name)
		if watch != nil && member.ID != current.Primary().Member && c.isHostReachable(member.Name) {
			watches = append(watches, watch)
		}
	}
	return watches
}

// watchLinks starts or extends the watch of every member, since swaps may change the successor meanwhile.
func (c *Core) watchLinks(current *topology.Configuration) {
	for _, member := range current.Members {
		if host := c.detector.hosts[member.Name]; host != nil {
			host.watch = cmp.Or(host.watch, &linkWatch{since: c.now})
			host.watch.requestedAt = c.now
		}
	}
}

// findLastingWatch returns nil unless the node name has been watched for linkWindow and failure_timeout.
func (c *Core) findLastingWatch(name string) *linkWatch {
	host := c.detector.hosts[name]
	if host == nil || host.watch == nil || !c.hasElapsed(host.watch.since, max(linkWindow, c.getCluster().FailureTimeout)) {
		return nil
	}
	return host.watch
}

// confirmLinkFault reports whether the link of the primary's node loses packets, and that of the successor's does not.
func (c *Core) confirmLinkFault(current *topology.Configuration, successorName string) bool {
	c.watchLinks(current)
	primary, successor := c.findLastingWatch(getPrimaryMember(current).Name), c.findLastingWatch(successorName)
	if primary == nil || successor == nil || !c.isHostReachable(successorName) {
		return false
	}
	recent := primary.listProbesSince(c.now.Add(-linkWindow))
	fastest, successorFastest := findFastest(recent), findFastest(successor.probes)
	earlierShare := measureLateShare(c.now, recent[:len(recent)/2], fastest)
	laterShare := measureLateShare(c.now, recent[len(recent)/2:], fastest)
	share := (earlierShare + laterShare) / 2
	isLasting := min(earlierShare, laterShare) >= minLateShare/2 // One pause is no reason.
	successorShare := max(measureLateShare(c.now, successor.probes, successorFastest),
		measureLateShare(c.now, successor.listProbesSince(c.now.Add(-linkWindow)), successorFastest))
	if !isLasting || share < max(minLateShare, lateShareRatio*successorShare) || fastest > successorFastest+maxQueueDelay {
		return false
	}
	// All standbys give the evidence sooner, unless some of them have bad links too.
	return isSignificant(c.now, primary, c.listStandbyWatches(current)...) || isSignificant(c.now, primary, successor)
}
