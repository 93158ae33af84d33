package session

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// A Cluster follows the members in three ways. Every node announces new processes on its links.
// When the last link ends, one Session connects again even if it is idle. And a search that the
// known nodes cannot end asks the witnesses, since all of those nodes may have been replaced.

// The Sessions of a Cluster ask one witness at a time. The interval grows with the stall, so that the
// clients of a cluster that refuses writes do not keep its witnesses busy.
const (
	minWitnessInterval = time.Second
	maxWitnessInterval = 10 * time.Second
	stallPerInterval   = 8
)

// HandleConfiguration applies the answer to Driver.FetchConfiguration, or any other committed configuration.
func (s *Session) HandleConfiguration(configuration *topology.View) {
	now := s.driver.ReadClock()
	s.cluster.LearnConfiguration(now, configuration)
	s.reconcile(now)
}

// LearnConfiguration adopts a committed configuration if it is newer than the view. Each Session acts on it at its next event.
func (c *Cluster) LearnConfiguration(now time.Time, configuration *topology.View) {
	c.learnLocation(now, new(wire.NewLocation(configuration)))
}

// LearnLocation is LearnConfiguration for a location that no Session's link has carried.
func (c *Cluster) LearnLocation(now time.Time, location *wire.Location) {
	c.learnLocation(now, location)
}

// HandleDeletion closes the Session, and the others of its log at their next events. It requires proof that the log is
// deleted: a node's CodeLogDeleted, or a linearizable read of the witnesses that lacks the log and began after it was bound.
func (s *Session) HandleDeletion() {
	s.cluster.isDeleted.Store(true)
	s.reconcile(s.driver.ReadClock())
}

// handleRefusal ends a link whose node does not serve the log. A log that has moved or was
// deleted looks the same there, so the search goes on, and the witnesses are asked too.
func (s *Session) handleRefusal(l *Link, now time.Time, refusal *wire.Error) {
	if refusal.Code == wire.CodeLogDeleted {
		s.HandleDeletion()
		return
	}
	s.HandleLinkError(l, refusal, IsRejection(refusal))
	if s.hasDemand() {
		s.askWitness(now)
	}
}

// MayBeAbandonedBy reports whether configuration has an override that v lacks, and no higher epoch with which to replace v.
// It is also true of an override that v has abandoned, since the witnesses can be restored to it.
func (v *View) MayBeAbandonedBy(configuration *topology.View) bool {
	if configuration.Epoch > v.Epoch {
		return v.hasAbandoned(configuration.ListForcedTerms())
	}
	return len(v.ForcedTerms) > 0 && !topology.IncludesForcedTerm(v.ForcedTerms, configuration.ForcedTerm)
}

// HandleLinearizableReads takes one result, or nil, for each of view.Witnesses, from reads that started after view was adopted.
// It leaves view for a lower epoch only if most of them follow another override. Any fewer could be
// part of a site that view's override abandoned, whose primary would acknowledge appends that are lost.
func (s *Session) HandleLinearizableReads(view *View, results []*topology.View) {
	results = slices.DeleteFunc(slices.Clone(results), func(result *topology.View) bool { return result == nil || !view.MayBeAbandonedBy(result) })
	if 2*len(results) > len(view.Witnesses) {
		confirmed := slices.MaxFunc(results, func(a, b *topology.View) int { return cmp.Compare(a.Epoch, b.Epoch) })
		s.cluster.forgetTerm(view.Term, confirmed)
		s.HandleConfiguration(confirmed)
	}
}

// askWitness asks the next witness, unless one was asked lately.
func (s *Session) askWitness(now time.Time) {
	c, witnesses := s.cluster, s.cluster.GetView().Witnesses
	if len(witnesses) == 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if interval := min(max(now.Sub(s.search.progressTime)/stallPerInterval, minWitnessInterval), maxWitnessInterval); s.hasPassed(now, c.witnessQueryTime.Add(interval)) {
		if c.witnessQueryTime.IsZero() {
			c.witnessIndex = int(s.jitter * float64(len(witnesses)))
		}
		c.witnessQueryTime, c.witnessIndex = now, (c.witnessIndex+1)%len(witnesses)
		s.driver.FetchConfiguration(witnesses[c.witnessIndex])
		s.armTimer(now.Add(interval))
	}
}

// HasLostContact reports whether a node has answered some Session, and no link to one is left.
func (c *Cluster) HasLostContact() bool {
	return c.answeredLinkCount.Load() == 0 && len(c.GetView().Members) > 0
}

// RestoreContact must follow the closing of a link that had answered, by any Session of any log.
func (s *Session) RestoreContact() {
	if s.closeCause == nil && s.cluster.HasLostContact() && s.contactQuery.element == nil {
		s.contactQuery = Query{Kind: QueryConnection, Done: func(wire.Bounds, error) {}}
		s.StartQuery(&s.contactQuery)
	}
}
