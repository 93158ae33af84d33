package session

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// Cluster is what several Sessions share: the newest location, and the limits
// on links. It is safe for concurrent use.
type Cluster struct {
	// ExtraLinkLimit bounds the links beyond OwnLinkCount for each Session.
	ExtraLinkLimit int64

	seeds []wire.Endpoint
	// view is read without a lock; mutex serializes its replacement.
	view  atomic.Pointer[View]
	mutex sync.Mutex
	// witnessIndex was asked at witnessQueryTime. mutex guards both.
	witnessIndex     int
	witnessQueryTime time.Time
	// answeredLinkCount is the number of open links on which a node has answered.
	answeredLinkCount atomic.Int64
	// progressTime is about when a primary last resolved a request of any Session, or nil.
	progressTime atomic.Pointer[time.Time]
	// spareCount is the number of Sessions that may hold a spare link.
	spareCount     atomic.Int64
	extraLinkCount atomic.Int64
}

// View is the newest location that any node has reported. It is immutable.
type View struct {
	wire.Location
	// Candidates holds every known node, in the order in which each is likely
	// to lead: the primary, its successors, the other members, the seeds.
	Candidates []wire.Endpoint
	// termTime is when the term was first reported.
	termTime time.Time
	// abandonedForcedTerms names the overrides that the witnesses have left. Their cut-off primaries may still lead, with a higher epoch.
	abandonedForcedTerms []ids.Term
}

// NewCluster returns a Cluster that knows only these data nodes, which must not be empty, and witnesses.
func NewCluster(seeds, witnesses []wire.Endpoint) *Cluster {
	c := &Cluster{seeds: seeds, ExtraLinkLimit: maxExtraLinks}
	c.view.Store(&View{Location: wire.Location{Witnesses: witnesses}, Candidates: seeds})
	return c
}

// GetView returns the newest view.
func (c *Cluster) GetView() *View { return c.view.Load() }

// CountExtraLinks returns the number of links that count against ExtraLinkLimit.
func (c *Cluster) CountExtraLinks() int64 { return c.extraLinkCount.Load() }

// recordProgress rarely writes, since every result of every Session calls it.
func (c *Cluster) recordProgress(now time.Time) {
	if last := c.progressTime.Load(); last == nil || now.Sub(*last) > linkRetryDelay {
		c.progressTime.Store(new(now))
	}
}

// learnLocation adopts location if it is from a newer epoch.
func (c *Cluster) learnLocation(now time.Time, location *wire.Location) {
	if location.IsAbandoned {
		c.forgetTerm(location.Term, nil)
	}
	if location.Epoch <= c.view.Load().Epoch || len(location.Members) == 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous := c.view.Load()
	if location.Epoch <= previous.Epoch || previous.hasAbandoned(location.ForcedTerms) {
		return
	}
	next := &View{Location: *location, termTime: previous.termTime, abandonedForcedTerms: previous.abandonedForcedTerms}
	if next.Term != previous.Term {
		next.termTime = now
	}
	if len(next.Witnesses) == 0 { // The node is of a release that lists none.
		next.Witnesses = previous.Witnesses
	}
	add := func(endpoint wire.Endpoint) {
		if _, isKnown := next.FindEndpoint(endpoint.Name); !isKnown {
			next.Candidates = append(next.Candidates, endpoint)
		}
	}
	add(location.Members[0].Endpoint)
	for _, member := range location.Members {
		if member.Name == location.SwitchoverTarget {
			add(member.Endpoint)
		}
	}
	for _, member := range location.Members {
		add(member.Endpoint)
	}
	for _, seed := range c.seeds {
		add(seed)
	}
	c.view.Store(next)
}

// forgetTerm abandons the view's override, if the view is of term, and lets a location of a lower epoch replace it.
// confirmed is what a majority of the witnesses follow instead, or nil.
func (c *Cluster) forgetTerm(term ids.Term, confirmed *topology.View) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if next := *c.view.Load(); next.Term == term {
		if count := len(next.ForcedTerms); count > 0 {
			next.abandonedForcedTerms = append(slices.Clone(next.abandonedForcedTerms), next.ForcedTerms[count-1])
		}
		if confirmed != nil {
			next.abandonedForcedTerms = slices.DeleteFunc(slices.Clone(next.abandonedForcedTerms), func(forcedTerm ids.Term) bool { return forcedTerm == confirmed.ForcedTerm })
		}
		next.Epoch, next.Term, next.ForcedTerms = 0, 0, nil
		c.view.Store(&next)
	}
}

// hasAbandoned reports whether the latest override in forcedTerms is one that the witnesses have left.
func (v *View) hasAbandoned(forcedTerms []ids.Term) bool {
	return len(forcedTerms) > 0 && slices.Contains(v.abandonedForcedTerms, forcedTerms[len(forcedTerms)-1])
}

// FindEndpoint returns the candidate with that name.
func (v *View) FindEndpoint(name string) (wire.Endpoint, bool) {
	index := v.getRank(name)
	if index == len(v.Candidates) {
		return wire.Endpoint{}, false
	}
	return v.Candidates[index], true
}

// HasProcess reports whether the view lists a member or witness of that name. A seed is neither.
func (v *View) HasProcess(name string) bool {
	return slices.ContainsFunc(v.Members, func(member wire.MemberLocation) bool { return member.Name == name }) ||
		slices.ContainsFunc(v.Witnesses, func(witness wire.Endpoint) bool { return witness.Name == name })
}

// HasPrimary reports whether the view names that node as the primary.
func (v *View) HasPrimary(name string) bool { return len(v.Members) > 0 && v.Members[0].Name == name }

func (v *View) getFailureTimeout() time.Duration {
	return cmp.Or(v.FailureTimeout, topology.DefaultFailureTimeout)
}

// getRank returns the index of a node in Candidates, or their count.
func (v *View) getRank(name string) int {
	if index := slices.IndexFunc(v.Candidates, func(candidate wire.Endpoint) bool { return candidate.Name == name }); index >= 0 {
		return index
	}
	return len(v.Candidates)
}
