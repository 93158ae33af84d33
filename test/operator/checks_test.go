package operator

import (
	"errors"
	"fmt"
	"slices"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// lossFindings are the codes with which check reports lost records.
var lossFindings = []string{"history_lost", "archive_gap", "archive_log_missing", "archive_damaged"}

type checkReport struct {
	Severity string
	Findings []struct{ Code string }
}

func (c *cluster) countCheck(name string) { c.checkCounts[name]++ }

// reportViolation reports the first violation of each check. The test goes on, so that one fault hides no other.
func (c *cluster) reportViolation(check, format string, arguments ...any) {
	c.t.Helper()
	if !c.violatedChecks[check] {
		c.violatedChecks[check] = true
		c.t.Errorf("violation of %q at %s: %s", check, formatNow(), fmt.Sprintf(format, arguments...))
		c.logf("status:\n%s", c.Run("", "status", "--timeout", c.getReplyTimeout()).Stdout)
	}
}

// checkState compares a new status, and the disks, with the ledger. It may run during any fault.
func (c *cluster) checkState() {
	c.t.Helper()
	before := c.takeInventory(c.status.listMembers())
	c.refreshStatus()
	c.wiped = slices.DeleteFunc(c.wiped, func(name string) bool {
		member := c.status.findMember(name)
		return member.Name == "" || member.Reachable && member.Current && member.Readable && c.isAvailable(name)
	})
	stored := c.takeInventory(c.status.listMembers())
	if archive := c.ledger.archive; archive != nil {
		archive.unheld = archive.unheld.Subtract(stored.archived)
	}
	c.excuseForcedLosses(stored)
	c.checkRemovals(stored)
	c.checkFinishedReads()
	for _, member := range c.status.Members {
		if !member.Complete || !member.Reachable || member.Retiring {
			continue
		}
		c.countCheck("complete")
		// The status was taken between the inventories. A member that only lags is complete.
		var had offsetSet
		for _, d := range []disk{before.disks[member.Name], stored.disks[member.Name]} {
			if len(d.possible) > 0 {
				had = had.Union(d.possible).Union(newOffsetSet(int(d.possible.GetEnd().Offset), unbounded))
			}
		}
		if lacked := c.ledger.listRequiredOf(member.Name).Subtract(had); len(lacked) > 0 {
			c.reportViolation("complete", "status calls %s complete, and its disk lacks %s of its windows", member.Name, formatOffsets(lacked))
		}
	}
	absent := c.listAbsent(stored)
	for _, p := range c.ledger.listPromises() {
		if lost := c.ledger.listRequired(p).Intersect(absent); len(lost) > 0 {
			c.reportViolation("copy", "no member and no archive has %s, which are in %s", formatOffsets(lost), p.description)
		}
	}
	c.countCheck("copy")
}

// listAbsent looks twice, since a record may move from one disk to another during an inventory.
func (c *cluster) listAbsent(stored inventory) offsetSet {
	return stored.listAbsent().Intersect(c.takeInventory(c.status.listMembers()).listAbsent())
}

// excuseForcedLosses applies the stated limits: they may give up the claim of a member that lags, or the archive's under "gap".
func (c *cluster) excuseForcedLosses(stored inventory) {
	for name, started := range c.removals {
		if started.flag == allowLoss {
			c.ledger.excuse(c.listUnprotected(name), c.ledger.listPromises()...)
		}
	}
	if !c.mayForceLoss {
		return
	}
	for name, p := range c.ledger.own {
		lacked := stored.finished.Subtract(stored.disks[name].certain)
		c.ledger.excuse(lacked, append(slices.Clip(c.ledger.orphans), p)...)
	}
	if c.allowsGap {
		c.ledger.excuse(stored.finished.Subtract(stored.archived), append(slices.Clip(c.ledger.orphans), c.ledger.archive)...)
	}
}

// checkRemovals checks that a reachable member has left the policy's window with its number of copies.
func (c *cluster) checkRemovals(stored inventory) {
	c.t.Helper()
	for name, started := range c.removals {
		if member := c.status.findMember(name); member.Retiring {
			continue
		} else if delete(c.removals, name); member.Name != "" || started.copyCount == 0 {
			continue
		}
		c.countCheck("retirement")
		copyCount := min(started.copyCount, len(stored.disks))
		if few := stored.listUnderReplicated(started.stored.Intersect(c.ledger.listRequired(c.ledger.policy)), copyCount); len(few) > 0 {
			c.reportViolation("retirement", "%s has retired, and %s of the policy's window have fewer than %d copies", name, formatOffsets(few), copyCount)
		}
	}
}

// listLost returns the records that a window covers and nobody has. After checkState, all of them are excused.
func (c *cluster) listLost() (lost offsetSet) {
	absent := c.listAbsent(c.takeInventory(c.status.listMembers()))
	for _, p := range c.ledger.listMemberPromises() {
		lost = lost.Union(c.ledger.listCovered(p).Intersect(absent))
	}
	return lost
}

// checkVerdict checks that check says OK only if every member runs and nothing is lost.
func (c *cluster) checkVerdict() {
	c.t.Helper()
	lost := c.listLost()
	if c.Run("", "check", "--timeout", c.getReplyTimeout()).Status != 0 {
		return
	}
	c.countCheck("ok")
	c.refreshStatus()
	if lost = lost.Intersect(c.listLost()); len(lost) > 0 {
		c.reportViolation("ok", "check says OK, although %s are lost", formatOffsets(lost))
	}
	for _, member := range c.status.Members {
		if !c.isRunning(member.Name) {
			c.reportViolation("ok", "check says OK, although %s is %s", member.Name, c.FindProcess(member.Name).State)
		}
	}
}

func (c *cluster) expectLossShown(lost offsetSet) {
	c.t.Helper()
	c.countCheck("loss")
	clustertest.WaitUntil(c.t, func() error {
		var report checkReport
		if c.runJSON(&report, "check"); !slices.ContainsFunc(report.Findings, func(finding struct{ Code string }) bool { return slices.Contains(lossFindings, finding.Code) }) {
			return fmt.Errorf("check does not show the loss of %s: %+v", formatOffsets(lost), report)
		}
		return nil
	})
}

// findUnrecovered returns nil once the cluster accepts writes, and every holder has what it should of the records before end.
func (c *cluster) findUnrecovered(s *status, end int) error {
	var problems []error
	if !s.Writable {
		problems = append(problems, fmt.Errorf("writes are refused: %s", s.Reason))
	}
	for _, member := range s.Members {
		hasJoined := member.Role != topology.RoleJoining && member.Role != topology.RoleNeedsResync
		if !hasJoined || !member.Connected || !member.Readable || !member.Current || !member.Complete || member.Retiring {
			problems = append(problems, fmt.Errorf("a member has not recovered: %+v", member))
		}
	}
	for _, witness := range s.Witnesses {
		if !witness.Voting {
			problems = append(problems, fmt.Errorf("%s does not vote", witness.Name))
		}
	}
	if lacked := c.ledger.listRequired(c.ledger.archive).Intersect(newOffsetSet(0, end)).Subtract(c.takeInventory(nil).archived); len(lacked) > 0 {
		problems = append(problems, fmt.Errorf("the archive lacks %s", formatOffsets(lacked)))
	}
	return errors.Join(problems...)
}

// checkRecovery ends the faults of the processes. The cluster must then recover by itself, and serve every promised record.
func (c *cluster) checkRecovery() {
	c.t.Helper()
	c.logf("recovery")
	c.ResetLimits()
	for _, process := range c.ListProcesses() {
		if !process.IsWitness && process.State != devcluster.StateRunning {
			c.Must(errors.Join(c.Resume(process.Name), c.Start(process.Name)))
		}
	}
	end := c.ledger.getSavedEnd()
	c.waitUntil(func(*status) error {
		c.checkState()
		return c.findUnrecovered(c.status, end)
	})
	c.mayForceLoss = c.hasHoldLimit
	if lost := c.listLost(); len(lost) > 0 {
		c.expectLossShown(lost)
	}
	c.checkVerdict()
	for _, name := range c.status.listMembers() {
		c.expectReadable(name, func() offsetSet { return c.ledger.listRequiredOf(name).Intersect(newOffsetSet(0, end)) })
	}
	c.expectReadable("", func() offsetSet { return c.ledger.listRequired(c.ledger.archive).Intersect(newOffsetSet(0, end)) })
	clustertest.WaitUntil(c.t, func() error {
		if result := c.Run("", "verify", "--skip-archive"); result.Status != 0 {
			return fmt.Errorf("verify: %v", result)
		}
		return nil
	})
	c.countCheck("recovery")
}

// expectReadable reads through node. A window may pass records meanwhile, so listRequired is asked again after a failure.
func (c *cluster) expectReadable(node string, listRequired func() offsetSet) {
	c.t.Helper()
	clustertest.WaitUntil(c.t, func() error {
		for _, required := range listRequired() {
			first, end := getBounds(required)
			if read := c.expectRightAnswer(readRequest{node: node, first: first, count: end - first}); read.result.Status != 0 {
				return fmt.Errorf("%s: %s", read.description, read.result.Stderr)
			}
		}
		return nil
	})
}
