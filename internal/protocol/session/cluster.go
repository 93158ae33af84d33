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

// Cluster is what the Sessions of one log share: its newest location. It is safe for concurrent use.
type Cluster struct {
	*linkCounts
	// root is the Cluster of the log `default`, which lists every node and witness. It is its own root.
	root  *Cluster
	name  string
	seeds []wire.Endpoint
	// view is read without a lock; mutex serializes its replacement.
	view  atomic.Pointer[View]
	mutex sync.Mutex
	// witnessIndex was asked at witnessQueryTime. mutex guards both.
	witnessIndex     int
	witnessQueryTime time.Time
	// progressTime is about when a primary last resolved a request of any Session, or nil.
	progressTime atomic.Pointer[time.Time]
	isDeleted    atomic.Bool
}

// linkCounts covers the Sessions of all logs that have one root.
type linkCounts struct {
	// ExtraLinkLimit bounds the links beyond OwnLinkCount for each Session.
	ExtraLinkLimit int64
	// answeredLinkCount is the number of open links on which a node has answered.
	answeredLinkCount atomic.Int64
	// spareCount is the number of Sessions that may hold a spare link.
	spareCount     atomic.Int64
	extraLinkCount atomic.Int64
}

// View is the newest location that any node has reported. It is immutable.
type View struct {
	wire.Location
	// Candidates holds every known node, in the order in which each is likely
	// to lead: the primary, its successors, the other members, the other nodes, the seeds.
	Candidates []wire.Endpoint
	// rootView has supplied the other nodes and the witnesses, unless the log is `default`.
	rootView *View
	// termTime is when the term was first reported.
	termTime time.Time
	// abandonedForcedTerms names the overrides that the witnesses have left. Their cut-off primaries may still lead, with a higher epoch.
	abandonedForcedTerms []ids.Term
}

// NewCluster returns a Cluster of the log `default` that knows only these data nodes, which must not be empty, and witnesses.
func NewCluster(seeds, witnesses []wire.Endpoint) *Cluster {
	c := &Cluster{linkCounts: &linkCounts{ExtraLinkLimit: maxExtraLinks}, name: topology.DefaultLogName, seeds: seeds}
	c.root = c
	c.view.Store(&View{Location: wire.Location{Witnesses: witnesses}, Candidates: seeds})
	return c
}

// NewLog returns a Cluster of another log. The first call of its LearnConfiguration binds it to that log's ID
// for good, and must precede any append or query of its Sessions.
func (c *Cluster) NewLog(name string) *Cluster {
	log := &Cluster{linkCounts: c.linkCounts, root: c.root, name: name}
	log.view.Store(new(View))
	return log
}

// GetLogName returns the name of the log.
func (c *Cluster) GetLogName() string { return c.name }

// GetLogID returns the ID of the log, unless it is not bound yet.
func (c *Cluster) GetLogID() (log ids.LogID, isBound bool) {
	log = c.view.Load().Log
	return log, c.root == c || log != ids.DefaultLog
}

// GetView returns the newest view.
func (c *Cluster) GetView() *View {
	if view := c.view.Load(); c.root == c || view.rootView == c.root.view.Load() {
		return view
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.storeView(*c.view.Load())
}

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
	if location.Log == ids.DefaultLog {
		c = c.root
	}
	if log, isBound := c.GetLogID(); isBound && location.Log != log {
		return
	}
	if location.IsAbandoned {
		c.forgetTerm(location.Term, nil)
	}
	if location.Epoch <= c.view.Load().Epoch || len(location.Members) == 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous := c.view.Load()
	if location.Epoch <= previous.Epoch || previous.hasAbandoned(location.ForcedTerms) ||
		previous.Log != ids.DefaultLog && location.Log != previous.Log {
		return
	}
	next := View{Location: *location, termTime: previous.termTime, abandonedForcedTerms: previous.abandonedForcedTerms}
	if next.Term != previous.Term {
		next.termTime = now
	}
	if len(next.Witnesses) == 0 { // The node is of a release that lists none.
		next.Witnesses = previous.Witnesses
	}
	c.storeView(next)
}

// storeView derives the candidates of next, and makes it the view. The caller holds the mutex.
func (c *Cluster) storeView(next View) *View {
	others := c.seeds
	if c.root != c {
		// The witnesses change without an epoch of this log.
		next.rootView = c.root.view.Load()
		if others = next.rootView.Candidates; len(next.rootView.Members) > 0 || len(next.Witnesses) == 0 {
			next.Witnesses = next.rootView.Witnesses
		}
	}
	next.Candidates = nil
	isAdded := map[string]bool{}
	add := func(endpoint wire.Endpoint) {
		if !isAdded[endpoint.Name] {
			next.Candidates, isAdded[endpoint.Name] = append(next.Candidates, endpoint), true
		}
	}
	for index, member := range next.Members {
		if index == 0 || member.Name == next.SwitchoverTarget {
			add(member.Endpoint)
		}
	}
	for _, member := range next.Members {
		add(member.Endpoint)
	}
	for _, other := range others {
		add(other)
	}
	c.view.Store(&next)
	return &next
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
	return v.HasMember(name) || slices.ContainsFunc(v.Witnesses, func(witness wire.Endpoint) bool { return witness.Name == name })
}

// HasMember reports whether the view lists a replica on that node.
func (v *View) HasMember(name string) bool {
	return slices.ContainsFunc(v.Members, func(member wire.MemberLocation) bool { return member.Name == name })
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
