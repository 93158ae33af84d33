package history

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/retention"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// MayLeave needs sync_standbys + 1 verified copies of a retiring member's log in sync_sites sites, so only that many members
// are asked to read each range. This file only chooses them: what counts is what the members report.
// See journal/retirement-readers.md.

const (
	// readerTimeout is for how long a reader may finish no step, or trail the fastest by maxReaderSlowdown, before another is asked too.
	readerTimeout     = 5 * time.Second
	maxReaderSlowdown = 4
)

// reader is a member's part in the verification for retiring members.
type reader struct {
	ranges ids.RangeSet
	// unread is the part of ranges that it had yet to read at the last plan.
	unread ids.RangeSet
	// readBytes is what it has read in readTime, during which it had log to read.
	readBytes int64
	readTime  time.Duration
	// idleTime is the part of readTime since its last progress.
	idleTime  time.Duration
	updatedAt time.Time
	// isSlow is true once it no longer counts as a future copy. It goes on reading.
	isSlow bool
}

// assignReaders decides who reads retired, the log of the retiring members.
func (p *Planner) assignReaders(c *Cluster, retired ids.RangeSet) {
	if len(retired) == 0 || p.readersEpoch != p.verification.Epoch {
		p.readers, p.readersEpoch = nil, p.verification.Epoch
	}
	if len(retired) == 0 {
		return
	}
	holders := slices.DeleteFunc(p.listSuccessors(c, 0), func(holder *retention.Assignment) bool { return holder.Contact < retention.Reachable })
	p.updateReaderProgress(c, holders)
	slices.SortStableFunc(holders, func(left, right *retention.Assignment) int {
		return cmp.Compare(p.rankReader(c, left.Member), p.rankReader(c, right.Member))
	})
	shortage := copyShortage{configuration: c.Configuration, log: retired, siteCopies: map[string]ids.RangeSet{}}
	isCounted := func(member ids.MemberID) bool {
		return c.Configuration.FindMember(member).State == topology.StateActive
	}
	for _, holder := range holders {
		if isCounted(holder.Member) {
			shortage.addCopy(holder.Member, holder.Has.Subtract(p.findUnverified(c, holder.Member, p.readersEpoch)))
		}
	}
	for _, holder := range holders {
		r := p.readers[holder.Member]
		if r.ranges = shortage.selectLackingLog(holder.Member); c.Configuration.FindMember(holder.Member).History != nil {
			r.ranges = retired // Its window may be the only one that takes over from the retiring member's.
		}
		r.unread = r.ranges.Intersect(holder.Has).Intersect(p.findUnverified(c, holder.Member, p.readersEpoch))
		if isCounted(holder.Member) && !r.isSlow {
			shortage.addCopy(holder.Member, r.unread)
		}
	}
}

// rankReader is lowest for the members that should read first: those that must read anyway, and then those for which no commit waits.
func (p *Planner) rankReader(c *Cluster, id ids.MemberID) int {
	member, s := c.Configuration.FindMember(id), c.findStandby(id)
	switch {
	case member.History != nil:
		return 0
	case member.State != topology.StateActive:
		return 5
	case s == nil:
		return 4
	case s.IsAwaited || c.Configuration.IsInCommitSet(id):
		return 3
	case s.Ack.Impaired:
		return 2
	default:
		return 1
	}
}

// updateReaderProgress gives each of holders a reader, and marks the slow ones.
func (p *Planner) updateReaderProgress(c *Cluster, holders []*retention.Assignment) {
	readers := map[ids.MemberID]*reader{}
	var fastestRate float64
	for _, holder := range holders {
		r := cmp.Or(p.readers[holder.Member], new(reader))
		if len(r.unread) > 0 {
			elapsed := c.Now.Sub(r.updatedAt)
			r.readTime, r.idleTime = r.readTime+elapsed, r.idleTime+elapsed
			if readBytes := r.unread.Subtract(p.findUnverified(c, holder.Member, p.readersEpoch)).CountBytes(); readBytes > 0 {
				r.readBytes, r.idleTime = r.readBytes+readBytes, 0
			}
		}
		readers[holder.Member], r.updatedAt = r, c.Now
		fastestRate = max(fastestRate, r.measureRate())
	}
	for _, r := range readers {
		isTrailing := r.readTime >= readerTimeout && r.measureRate()*maxReaderSlowdown < fastestRate
		r.isSlow = r.isSlow || r.idleTime >= readerTimeout || isTrailing
	}
	p.readers = readers
}

// measureRate returns bytes per second.
func (r *reader) measureRate() float64 {
	return float64(r.readBytes) / max(r.readTime, time.Second).Seconds()
}

// copyShortage counts the copies of log.
type copyShortage struct {
	configuration *topology.Configuration
	log           ids.RangeSet
	copies        []ids.RangeSet
	siteCopies    map[string]ids.RangeSet
}

func (s *copyShortage) addCopy(member ids.MemberID, copied ids.RangeSet) {
	site := s.configuration.FindMember(member).Site
	s.copies, s.siteCopies[site] = append(s.copies, copied), s.siteCopies[site].Union(copied)
}

// selectLackingLog returns the log for which a copy on member would count.
func (s *copyShortage) selectLackingLog(member ids.MemberID) ids.RangeSet {
	policy, site := &s.configuration.Policy, s.configuration.FindMember(member).Site
	inFewSites := topology.SelectUnderreplicated(s.log, slices.Collect(maps.Values(s.siteCopies)), policy.GetSyncSites())
	return topology.SelectUnderreplicated(s.log, s.copies, policy.SyncStandbys+1).Union(inFewSites.Subtract(s.siteCopies[site]))
}
