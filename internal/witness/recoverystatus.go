package witness

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// A status or a plan names this many logs or nodes in each list, and this many reasons. A log's own status has the rest.
const (
	maxListedNames   = 20
	maxListedReasons = 8
)

// logWaits holds the names of the logs that wait for each reason.
type logWaits map[blocker][]string

// recoverySummary caches listLogWaits for a state at index. The leader clears it when its reasons for not adopting change.
type recoverySummary struct {
	state *state
	index uint64
	waits logWaits
}

func formatNames(names []string) string {
	switch {
	case len(names) == 0:
		return "a node that has a replica"
	case len(names) > maxListedNames:
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedNames], ", "), len(names)-maxListedNames)
	default:
		return strings.Join(names, ", ")
	}
}

func (b blocker) formatWithCommand() string {
	if b.command == "" {
		return b.description
	}
	return fmt.Sprintf("%s; if nothing else helps, run `%s`", b.description, b.command)
}

// forOtherLog keeps a command that is run for another log from adding that log's name to the override.
func (b blocker) forOtherLog() blocker {
	b.command = strings.Replace(b.command, "epochlog failover", "epochlog failover --log "+topology.DefaultLogName, 1)
	return b
}

// refineBlocker replaces found, the blocker of log, by the leader's reason for not adopting it.
func (c *Core) refineBlocker(log ids.LogID, found blocker) blocker {
	if c.leadership == nil || c.leadership.survey == nil || c.replica.Halt != nil || c.replica.findHalt(log) == nil {
		return found
	}
	return cmp.Or(c.leadership.survey.blockers[log], found)
}

// findLogBlocker returns what the recovery makes log wait for, or the zero blocker. For ids.DefaultLog it covers all logs.
func (c *Core) findLogBlocker(log ids.LogID) blocker {
	if log == ids.DefaultLog {
		return c.findRecoveryStatus()
	}
	return c.refineBlocker(log, c.replica.findRecoveryBlocker(log)).forOtherLog()
}

func (c *Core) isHeldByRecovery(log ids.LogID) bool {
	found := c.findLogBlocker(log)
	return found != blocker{} && found != surveyBlocker
}

// listLogWaits omits the logs that wait only because ids.DefaultLog is halted, and that log itself then.
func (c *Core) listLogWaits() logWaits {
	s, waits := c.replica.state, logWaits{}
	if !s.hasLoss() && len(s.listUnreportedNodes(s.Recovery.RestartIndex)) == 0 {
		return nil
	}
	for id, cause := range s.Recovery.Halts {
		if !s.isOrphan(cause) {
			found := c.refineBlocker(id, s.findHaltBlocker(cause))
			waits[found] = append(waits[found], s.getHaltedName(*cause))
		}
	}
	for id, log := range s.Logs {
		if s.Halt != nil || s.findHalt(id) != nil {
			continue
		}
		if found := s.findRecoveryBlocker(id); found != (blocker{}) && found != surveyBlocker {
			waits[found] = append(waits[found], log.Configuration.GetName())
		}
	}
	for _, names := range waits {
		slices.Sort(names)
	}
	return waits
}

// findCommand returns the override that comes next, or "".
func (w logWaits) findCommand() (command string) {
	for found := range w {
		if command != commandTrustDisks {
			command = cmp.Or(found.command, command)
		}
	}
	return command
}

func (w logWaits) format() string {
	reasons := slices.SortedFunc(maps.Keys(w), func(left, right blocker) int {
		return cmp.Or(cmp.Compare(len(w[right]), len(w[left])), cmp.Compare(left.description, right.description))
	})
	var parts []string
	for _, reason := range reasons[:min(len(reasons), maxListedReasons)] {
		parts = append(parts, fmt.Sprintf("%s (%s)", formatNames(w[reason]), reason.description))
	}
	if len(reasons) > maxListedReasons {
		parts = append(parts, fmt.Sprintf("and others, for %d more reasons", len(reasons)-maxListedReasons))
	}
	return strings.Join(parts, "; ")
}

// findRecoveryStatus returns what the recovery of all logs waits for, or the zero blocker.
func (c *Core) findRecoveryStatus() blocker {
	s, summary := c.replica.state, &c.recoverySummary
	if summary.state != s || summary.index != s.index {
		*summary = recoverySummary{s, s.index, c.listLogWaits()}
	}
	switch {
	case s.Halt != nil && len(summary.waits) > 0:
		return blocker{s.describeHalt(*s.Halt) + "; other logs: " + summary.waits.format(), commandTrustDisks}
	case s.Halt != nil:
		return blocker{s.describeHalt(*s.Halt), commandTrustDisks}
	case len(summary.waits) == 0:
		return blocker{}
	}
	found := blocker{description: "changes and failover of these logs wait: " + summary.waits.format()}
	if !c.isRecovering() {
		found.command = summary.waits.findCommand()
	}
	return found
}

// isRecovering reports whether the survey or the adoptions go on by themselves. Only the leader knows when the latter cannot.
func (c *Core) isRecovering() bool {
	s := c.replica.state
	if c.isSurveying() {
		return true
	}
	if !s.MayLackEpochs || s.Halt != nil || len(s.Recovery.Halts) == 0 {
		return false
	}
	return c.leadership == nil || c.leadership.survey == nil || len(c.leadership.survey.blockers) < len(s.Recovery.Halts)
}
