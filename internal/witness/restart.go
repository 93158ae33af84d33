package witness

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	restartQueryTicks = 2
	// imageInterval limits how often an image, which may be large, is sent again.
	imageInterval = time.Second
	// reportTimeout is how long reachable witnesses need to report.
	reportTimeout = time.Second
)

// restart is the state of a witness that may not use its disk yet. The disk may
// be an old copy, and Raft is unsafe if a member forgets a vote or an entry. So
// the witness steps no Raft message until one of these holds:
//
//   - A leader has committed an entry without it, after it started. Whatever it
//     acknowledged before is then in that leader's snapshot or can never be
//     committed, and no election that counted its vote can still succeed.
//   - Every other voter has reported its disk. Whatever it acknowledged is then
//     in the newest of those logs or can never be committed, so it adopts that
//     log, and a term above all of theirs. A majority of reports is not enough:
//     an entry may be on the leader and this witness's lost disk alone.
//     The data nodes must confirm that these are the current voters (nodequorum.go).
type restart struct {
	nonce        wire.Nonce
	since        time.Time
	reports      map[string]*diskReport
	leaderSeenAt time.Time
	fetchedAt    map[string]time.Time
	nodeAnswers
	// trusted is true after an operator waived the missing reports.
	trusted bool
}

// TrustDisks lets a witness that waits for other witnesses or for data nodes go on
// with those that it has. It returns false if the witness was not waiting. If
// the newest epoch is only on the missing witnesses, the group loses it.
func (c *Core) TrustDisks(now time.Time) (wasWaiting bool, err error) {
	err = c.runEvent(now, func() {
		if wasWaiting = c.needsTrustDisks(); wasWaiting {
			c.logger.Warn("an operator waived the restart rule", "missing", c.listMissingProcesses())
			c.restart.trusted = true
			c.resolveWithoutLeader()
		}
	})
	return wasWaiting, err
}

func (c *Core) beginRestart() {
	c.group, c.leadership, c.detector = nil, nil, detector{}
	clear(c.heldVotes)
	c.restart = &restart{nonce: c.newNonce(), since: c.now, reports: map[string]*diskReport{}, fetchedAt: map[string]time.Time{}}
	c.restart.answered = map[string]bool{}
	c.restart.reports[c.options.Self.Name] = c.describeDisk()
}

func (c *Core) tickRestart() {
	if c.tickCount%restartQueryTicks == 1 {
		for _, endpoint := range c.listKnownWitnesses() {
			c.sendRestartQuery(endpoint, false)
		}
		c.pollNodes()
	}
	c.resolveWithoutLeader()
}

func (c *Core) sendRestartQuery(to wire.Endpoint, includeImage bool) {
	c.sendMessage(to, message{RestartQuery: &restartQuery{Nonce: c.restart.nonce, Empty: c.replica == nil, IncludeImage: includeImage}})
}

func (c *Core) handleAdmission(from wire.Endpoint, granted *admission) {
	if granted.Nonce != c.restart.nonce {
		return
	}
	source, err := decodeProto(granted.Image)
	if err == nil {
		err = c.joinGroup(source)
	}
	if err != nil {
		c.logger.Warn("cannot use the leader's snapshot", "from", from.Name, "error", err)
		return
	}
	c.resetElectionTimer(electionTicks)
}

func (c *Core) handleDiskReport(from wire.Endpoint, report *diskReport) {
	if report.Nonce != c.restart.nonce || from.Name == c.options.Self.Name {
		return
	}
	if report.Leading {
		c.restart.leaderSeenAt = c.now
	}
	report.sender = from
	c.restart.reports[from.Name] = report
	c.resolveWithoutLeader()
}

// findNewestReport returns the witness with the newest log. Among equals it
// prefers this one.
func (c *Core) findNewestReport() string {
	reports := c.restart.reports
	names := append([]string{c.options.Self.Name}, slices.Sorted(maps.Keys(reports))...)
	// Several separate overrides and waivers can each exclude another's disks. The survey then finds what the choice loses.
	current := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return c.lacksCommittedEpoch(reports[name]) })
	if len(current) > 0 {
		names = current
	}
	return slices.MaxFunc(names, func(leftName, rightName string) int {
		left, right := reports[leftName], reports[rightName]
		return cmp.Or(cmp.Compare(left.LastTerm, right.LastTerm), cmp.Compare(left.LastIndex, right.LastIndex),
			cmp.Compare(left.Commit, right.Commit))
	})
}

// lacksCommittedEpoch reports whether another log has, or may have, a committed epoch that this one lacks. Its Raft term can be
// the higher one even so, if it is from an earlier restore of the same epoch.
func (c *Core) lacksCommittedEpoch(report *diskReport) bool {
	for _, other := range c.restart.reports {
		if report.LastEpoch != 0 && other.Epoch > report.LastEpoch && other.Epoch > report.Epoch && !c.followsAbandonedOverride(other) {
			return true
		}
	}
	return c.followsAbandonedOverride(report) || c.followsEarlierRestore(report)
}

// followsAbandonedOverride reports whether more disks follow a separate override than that of report.
// The later of two was committed on a majority without the earlier one, whichever epoch is higher.
func (c *Core) followsAbandonedOverride(report *diskReport) bool {
	for _, other := range c.restart.reports {
		isSeparate := len(report.ForcedTerms) > 0 && !other.includesOverrideOf(report) && !report.includesOverrideOf(other)
		if isSeparate && c.countDisksWithOverrideOf(other) > c.countDisksWithOverrideOf(report) {
			return true
		}
	}
	return c.lacksWaiver(report)
}

// lacksWaiver reports whether more disks have a waiver that report lacks, and one has changed a log other than ids.DefaultLog since.
// The epoch of that log does not show such a change, and the Raft term of report can be the higher one.
func (c *Core) lacksWaiver(report *diskReport) bool {
	for _, other := range c.restart.reports {
		if other.ChangedWaivedTerm == 0 || slices.Contains(report.Waivers, other.ChangedWaivedTerm) {
			continue
		}
		balance := 0
		for _, counted := range c.restart.reports {
			if slices.Contains(counted.Waivers, other.ChangedWaivedTerm) {
				balance++
			} else if counted.Epoch != 0 {
				balance--
			}
		}
		if balance > 0 {
			return true
		}
	}
	return false
}

func (c *Core) countDisksWithOverrideOf(report *diskReport) (count int) {
	for _, other := range c.restart.reports {
		if other.includesOverrideOf(report) {
			count++
		}
	}
	return count
}

// includesOverrideOf is false if either report lacks ForcedTerms.
func (r *diskReport) includesOverrideOf(other *diskReport) bool {
	return len(other.ForcedTerms) > 0 && topology.IncludesForcedTerm(r.ForcedTerms, slices.Max(other.ForcedTerms))
}

func (c *Core) getNewestReport() *diskReport { return c.restart.reports[c.findNewestReport()] }

// findLaterConfiguration returns a committed configuration that the newest reported log has not applied, or nil.
func (c *Core) findLaterConfiguration() *topology.View {
	if newest := c.getNewestKnown(); newest != nil && newest.Epoch > c.getNewestReport().Epoch {
		return newest
	}
	return nil
}

// isInGroup reports whether the newest log has this witness, at this address, and no later epoch is known to lack it.
func (c *Core) isInGroup() bool {
	isSelf := func(witness topology.Witness) bool { return getWitnessEndpoint(witness) == c.options.Self }
	later := c.findLaterConfiguration()
	return slices.ContainsFunc(c.getNewestReport().Witnesses, isSelf) && (later == nil || slices.ContainsFunc(later.Witnesses, isSelf))
}

// listMissingProcesses returns the voters that have not reported, and the nodes if too few have answered.
func (c *Core) listMissingProcesses() (missing []string) {
	witnesses := c.getNewestReport().Witnesses
	if later := c.findLaterConfiguration(); later != nil {
		witnesses = mergeWitnesses(slices.Clone(witnesses), later.Witnesses)
	}
	for _, witness := range witnesses {
		if !witness.Learner && c.restart.reports[witness.Name] == nil {
			missing = append(missing, witness.Name)
		}
	}
	return append(missing, c.listMissingNodes()...)
}

// isAdmissionExpected reports whether a leader has a majority without this
// witness. Waiting for it avoids the election that a higher term would force.
func (c *Core) isAdmissionExpected() bool {
	balance := 0
	for _, witness := range c.getNewestReport().Witnesses {
		if report := c.restart.reports[witness.Name]; witness.Learner {
			continue
		} else if report != nil && !report.Running {
			balance--
		} else {
			balance++
		}
	}
	return balance > 0 && !c.hasElapsed(c.restart.leaderSeenAt, reportTimeout)
}

// isBlockedWithoutLeader reports whether the reports so far cannot admit this
// witness. An empty disk is admitted only by a leader, under a new ID.
func (c *Core) isBlockedWithoutLeader() bool {
	return c.replica == nil || len(c.listMissingProcesses()) > 0
}

func (c *Core) needsTrustDisks() bool {
	return c.restart != nil && c.hasElapsed(c.restart.since, reportTimeout) && c.isInGroup() &&
		!c.isAdmissionExpected() && c.isBlockedWithoutLeader()
}

func (c *Core) resolveWithoutLeader() {
	if !c.isInGroup() || c.isAdmissionExpected() || !c.restart.trusted && (c.isBlockedWithoutLeader() || c.awaitsLateNodes()) {
		return
	}
	name := c.findNewestReport()
	source, err := c.getReportedImage(name)
	if source != nil && err == nil {
		var term uint64
		for _, report := range c.restart.reports {
			if term = max(term, report.Term); !c.lacksCommittedEpoch(report) {
				source.Commit = new(max(source.GetCommit(), report.Commit))
			}
		}
		// A leader from before the restart remembers how long this witness's log
		// was. The higher term deposes it.
		source.Term, source.Vote = new(term+1), nil
		highest := c.restart.highest
		c.restartTerm = term + 1
		if c.restart.trusted {
			c.waivedTerm = term + 1
		}
		if err = c.joinGroup(source); err == nil {
			c.checkNodeEpoch(halt{Node: highest.Node, Epoch: highest.Epoch})
		}
	}
	if err != nil {
		c.logger.Warn("cannot use the newest witness log", "from", name, "error", err)
	}
}

// getReportedImage returns nil while it waits for the image.
func (c *Core) getReportedImage(name string) (*image, error) {
	report := c.restart.reports[name]
	if name == c.options.Self.Name {
		return c.replica.exportImage(), nil
	}
	if data := report.Image; data != nil {
		report.Image = nil
		return decodeProto(data)
	}
	if c.hasElapsed(c.restart.fetchedAt[name], imageInterval) {
		c.restart.fetchedAt[name] = c.now
		c.sendRestartQuery(report.sender, true)
	}
	return nil, nil
}
