package routing

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// timeout, plus two round trips, is how long a relay or its target may be silent or fall
	// behind. It must exceed the longest silence of a healthy standby.
	timeout = 300 * time.Millisecond
	// stabilizationPeriod is the time that a new route gets to work, and the delay after one that failed.
	stabilizationPeriod = 2 * time.Second
)

// Primary is what a Router knows of its own node.
type Primary struct {
	Site   string
	Policy *topology.Policy
	// Saved is 0 until the term's start marker is saved.
	Saved               ids.Position
	WriteBytesPerSecond int64
	// Stamps count from StartedAt. ResumedAt is when the process was last itself paused.
	StartedAt, ResumedAt time.Time
}

// Router routes the standbys of one term. The zero value needs only Logger.
type Router struct {
	Logger *slog.Logger

	// These fields are the arguments of the latest Review.
	now      time.Time
	primary  Primary
	standbys []*Standby
	// sites is in the order of their first standbys.
	sites []*site
}

type site struct {
	name     string
	standbys []*Standby
	// relay is nil unless one standby feeds the others.
	relay    *Standby
	shortage shortage
}

// relayState is a standby's record as its site's relay.
type relayState struct {
	electedAt time.Time
	// queueDelay is how long its first orders took to reach it, until it has caught up. On a saturated
	// network it gains only after as long again, when the log queued for its targets has drained.
	// Replacing it sooner would fill the queues anew.
	queueDelay time.Duration
}

// Review runs at each tick. It keeps standbys until the next call.
func (r *Router) Review(now time.Time, primary Primary, standbys []*Standby) {
	r.now, r.primary, r.standbys = now, primary, standbys
	r.groupBySite()
	for _, site := range r.sites {
		r.reviewShortage(site)
		if !slices.Contains(site.standbys, site.relay) || !r.isRelayKeepingUp(site) {
			r.electRelay(site)
		}
		for _, s := range site.standbys {
			r.reviewOrder(site, s)
			r.reviewThrottle(s)
		}
	}
	r.assignClasses()
}

// HasRelay reports whether any site has one.
func (r *Router) HasRelay() bool {
	return slices.ContainsFunc(r.sites, func(site *site) bool { return site.relay != nil })
}

// HasAutomaticRelay reports whether a site has a relay that time alone will end.
func (r *Router) HasAutomaticRelay() bool {
	return slices.ContainsFunc(r.sites, func(site *site) bool { return site.shortage.isRelayed })
}

func (r *Router) groupBySite() {
	for _, site := range r.sites {
		site.standbys = site.standbys[:0]
	}
	for _, s := range r.standbys {
		index := slices.IndexFunc(r.sites, func(site *site) bool { return site.name == s.Member.Site })
		if index < 0 {
			index, r.sites = len(r.sites), append(r.sites, &site{name: s.Member.Site})
		}
		r.sites[index].standbys = append(r.sites[index].standbys, s)
	}
	r.sites = slices.DeleteFunc(r.sites, func(site *site) bool { return len(site.standbys) == 0 })
}

// mayBeRouted reports whether s can be the site's relay or its target. An empty log is
// started by the primary, which alone knows where the copy begins.
func (r *Router) mayBeRouted(site *site, s *Standby) bool {
	return (r.primary.Policy.SiteRelay || site.shortage.isRelayed) && r.primary.Saved > 0 &&
		s.Link != nil && !s.IsAwaited && s.IsShippable && s.getReceived() > 0
}

func (r *Router) mayRelay(site *site, s *Standby) bool {
	return r.mayBeRouted(site, s) && s.Member.State == topology.StateActive && !s.Ack.Impaired && s.Ack.FreeBytes > 0 && r.isResponsive(s)
}

func (r *Router) isRelayKeepingUp(site *site) bool {
	relay := site.relay
	relay.pace.observe(r.now, relay.getReceived(), r.primary.Saved)
	if relay.Ack.Echo < r.getStamp(relay.electedAt) {
		relay.queueDelay = r.now.Sub(relay.electedAt)
	} else if relay.Ack.Staleness < timeout {
		relay.queueDelay = 0
	}
	since := findLatest(relay.pace.keptUpAt, relay.electedAt.Add(relay.queueDelay+stabilizationPeriod))
	if !slices.ContainsFunc(site.standbys, func(s *Standby) bool { return r.mayRelay(site, s) && !r.isCloseTo(relay, s.getReceived()) }) {
		// The scheduler would hold back any other relay too, and each election costs extra copies.
		since = findLatest(since, relay.heldBackAt.Add(stabilizationPeriod))
	}
	return r.mayRelay(site, relay) && !r.isOverdue(relay, since.Add(relay.queueDelay))
}

// electRelay picks, among the most advanced standbys, the one that was elected least recently,
// so that slow ones cannot alternate for ever.
func (r *Router) electRelay(site *site) {
	var end ids.Position
	for _, s := range site.standbys {
		if r.mayRelay(site, s) {
			end = max(end, s.getReceived())
		}
	}
	site.relay = findBest(site.standbys,
		func(s *Standby) bool { return r.mayRelay(site, s) && r.isCloseTo(s, end) },
		func(s *Standby) time.Duration { return s.electedAt.Sub(r.now) })
	if site.relay != nil {
		site.relay.electedAt, site.relay.pace = r.now, paceMonitor{}
	}
}

// findBest returns the first eligible standby with the lowest cost, or nil.
func findBest[Cost cmp.Ordered](standbys []*Standby, isEligible func(*Standby) bool, getCost func(*Standby) Cost) (best *Standby) {
	for _, s := range standbys {
		if isEligible(s) && (best == nil || getCost(s) < getCost(best)) {
			best = s
		}
	}
	return best
}

func (r *Router) isOverdue(s *Standby, since time.Time) bool {
	return r.now.Sub(findLatest(since, r.primary.ResumedAt)) > timeout+2*s.RoundTrip
}

// isResponsive reports whether s answers, and can take the primary's log.
func (r *Router) isResponsive(s *Standby) bool {
	return s.Link != nil && s.IsShippable && !r.isOverdue(s, s.AckedAt)
}

func (r *Router) isCloseTo(s *Standby, position ids.Position) bool {
	return s.IsCloseTo(position, r.primary.WriteBytesPerSecond)
}

func (r *Router) isCaughtUp(s *Standby) bool { return r.isCloseTo(s, r.primary.Saved) }

func (r *Router) getStamp(at time.Time) wire.Stamp { return wire.Stamp(at.Sub(r.primary.StartedAt)) }
