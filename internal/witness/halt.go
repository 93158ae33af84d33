package witness

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// maxPlausibleEpoch keeps a corrupt number from exhausting the epochs.
const maxPlausibleEpoch = 1 << 48

// isHalted reports whether a data node knows a later record of log, or of the cluster, than the witnesses do.
func (c *Core) isHalted(log ids.LogID) bool {
	return c.replica.Halt != nil || c.replica.findHalt(log) != nil
}

// checkNodeEpoch halts a log if a node knows a higher epoch than a later linearizable read returns. A majority of the disks
// has then been rolled back, and the next change would give an epoch a second configuration. One check at a time is enough,
// since a halt starts the survey of all logs.
func (c *Core) checkNodeEpoch(cause halt) {
	if c.checkingEpoch || c.replica.mergeHalt(cause) == nil || c.getCluster().FindNode(cause.Node) == nil {
		return
	}
	c.checkingEpoch = true
	c.startRead(func(err error) {
		if c.checkingEpoch = false; err == nil && c.replica.mergeHalt(cause) != nil {
			c.sendToLeader(message{Halt: &cause})
		}
	})
}

// checkNodeEpochs is checkNodeEpoch for the first lost one of the epochs that the node name knows.
func (c *Core) checkNodeEpochs(name string, knownEpochs wire.Epochs) {
	var first *halt
	for log, epoch := range knownEpochs {
		if c.replica.mayBeForgotten(log) { // A rollback starts a survey, whose entries tell the two apart.
			continue
		}
		if cause := (halt{Log: log, Node: name, Epoch: epoch}); (first == nil || log < first.Log) && c.replica.mergeHalt(cause) != nil {
			first = new(cause)
		}
	}
	if first != nil {
		c.checkNodeEpoch(*first)
	}
}

func (c *Core) proposeHalt(cause halt) {
	if !c.isLeader() || c.isHaltInFlight() || c.replica.mergeHalt(cause) == nil ||
		!c.proposeSurveyUpdate(&surveyUpdate{Halts: []halt{cause}}) {
		return
	}
	if survey := c.leadership.survey; survey != nil && survey.cursors[cause.Node] != nil && survey.cursors[cause.Node].isDone {
		delete(survey.cursors, cause.Node) // Its pages lacked that epoch.
	}
}

// announceHalts lets a node find out whether its records of the polled logs lack the witnesses' overrides.
func (c *Core) announceHalts(to wire.Endpoint, poll *wire.Poll) {
	mayConflict := func(own *topology.Configuration, known ids.Epoch) bool {
		return c.replica.findHalt(own.Log) != nil && own.ForcedTerm != 0 && (known > own.Epoch || poll.Nonce != wire.Nonce{})
	}
	if !c.replica.hasLoss() || len(c.selectLogs(poll.Epochs, mayConflict)) == 0 {
		return
	}
	c.startRead(func(err error) {
		if err == nil {
			c.sendRecords(to, c.selectLogs(poll.Epochs, mayConflict), wire.Announce{IsHalted: true})
		}
	})
}

func (s *state) describeHalt(cause halt) string {
	subject := "changes and failover are halted"
	if cause.Log != ids.DefaultLog {
		subject = "log " + s.getHaltedName(cause) + " is halted"
	}
	switch log := s.Logs[cause.Log]; {
	case log == nil:
		return fmt.Sprintf("%s: %s knows its epoch %d, but the witnesses' disks do not have the log", subject, cause.Node, cause.Epoch)
	case cause.Epoch == log.Configuration.Epoch:
		return fmt.Sprintf("%s: %s knows an epoch %d that the witnesses' disks had lost", subject, cause.Node, cause.Epoch)
	default:
		return fmt.Sprintf("%s: %s knows epoch %d, but the witnesses' disks end at epoch %d",
			subject, cause.Node, cause.Epoch, log.Configuration.Epoch)
	}
}

func (s *state) getHaltedName(cause halt) string {
	if log := s.Logs[cause.Log]; log != nil {
		return log.Configuration.GetName()
	}
	return cmp.Or(cause.Name, fmt.Sprintf("with ID %d", cause.Log))
}

func (c *Core) recordNodeConfiguration(received *topology.View) {
	if received == nil || c.replica.Halt == nil || !c.isLostRecord(&received.Configuration) {
		return
	}
	for _, active := range c.listRounds(ids.DefaultLog) {
		if active.nodeConfiguration == nil || received.Epoch > active.nodeConfiguration.Epoch {
			active.nodeConfiguration = received
		}
	}
}

// resolveRecovery turns an operator's override of ids.DefaultLog into the step that the recovery of all logs
// waits for, if there is one. It refuses a change that the recovery holds.
func (c *Core) resolveRecovery(change *topology.Change) error {
	if change.Log == ids.DefaultLog && change.Kind.IsOverride() {
		if err := c.resolveOverride(change); err != nil {
			return err
		}
	}
	if change.Kind.IsOverride() && change.Value == topology.AppointNobody {
		return topology.Refuse("the override was planned to appoint nobody, and the cluster has changed since; repeat the command")
	}
	found := c.refineBlocker(change.Log, c.findChangeBlocker(*change))
	if found == (blocker{}) || found == surveyBlocker { // The leader proposes it after the survey.
		return nil
	}
	if change.Log != ids.DefaultLog {
		found = found.forOtherLog()
	}
	if c.replica.Halt != nil {
		return topology.Refuse("%s; run `%s` to continue from the newest configuration on a data node", found.description, found.command)
	}
	return topology.Refuse("%s", found.formatWithCommand())
}

// mustAwaitRecovery reports whether change should wait, because the nodes that hold it back may be about to answer.
func (c *Core) mustAwaitRecovery(change topology.Change) bool {
	if change.Log == ids.DefaultLog && change.Kind.IsOverride() {
		return c.replica.hasLoss() && c.isSurveying() // Its plan names the logs.
	}
	return c.replica.Halt == nil && c.findChangeBlocker(change) != blocker{}
}

func (c *Core) resolveOverride(change *topology.Change) error {
	s, current := c.replica.state, c.getConfiguration()
	waits := c.listLogWaits()
	var kind topology.Kind
	switch {
	case s.Halt != nil:
		kind = topology.KindAdopt
	case s.hasLoss() && !s.MayLackEpochs:
		kind = topology.KindAdoptLogs
	case current.CountVotes(change.Evidence.Votes) >= current.GetMajority():
		return nil
	case waits.findCommand() == commandTrustDisks:
		kind = topology.KindAdoptLogs
	case change.Kind == topology.KindAllowDataLoss && (len(waits) > 0 || len(s.listPossibleCreationHolders()) > 0):
		kind = topology.KindAbandonEpochs
	default:
		return nil
	}
	if change.Name != "" {
		return topology.Refuse("%s, so an override now appoints nobody; repeat the command", c.findRecoveryStatus().description)
	}
	if kind == topology.KindAdopt {
		if err := c.checkAdoptable(change.Evidence.Configuration); err != nil {
			return err
		}
		err := chooseAdoptedRecord(current, *s.Halt, []string{s.Halt.Node}, change.Evidence, change.Kind == topology.KindAllowDataLoss)
		if err != nil {
			return topology.Refuse("%s, and %s", s.describeHalt(*s.Halt), err.formatWithCommand())
		}
	}
	change.Kind, change.Evidence.OtherLogs = kind, waits.format()
	return nil
}

// needsDataLoss reports whether topology.KindTrustDisks would not resolve to recovery on the evidence of survey.
func (c *Core) needsDataLoss(recovery topology.Kind, survey *round) bool {
	weaker := topology.Change{Kind: topology.KindTrustDisks, Evidence: c.collectEvidence(survey)}
	return c.resolveOverride(&weaker) != nil || weaker.Kind != recovery
}

// chooseAdoptedRecord sets evidence.Configuration, the newest lost record on a reachable node or nil, to the one that ends cause.
// Only mayLoseData goes on without the epoch of cause, which holders may have. It returns nil, or what the log waits for.
func chooseAdoptedRecord(current *topology.View, cause halt, holders []string, evidence *topology.Evidence, mayLoseData bool) *blocker {
	newest := *cmp.Or(evidence.Configuration, current)
	hasHaltEpoch := evidence.Configuration != nil && newest.Epoch >= cause.Epoch
	isAbandoned := mayUndoOverride(current, &newest, evidence)
	if isAbandoned {
		newest = *current
	}
	if term := findOtherOverride(&newest, evidence); term != 0 && !mayLoseData {
		return &blocker{fmt.Sprintf("separate overrides began terms %d and %d; the next continues from the first, "+
			"and quarantines the records saved after the second", newest.ForcedTerm, term), commandAllowDataLoss}
	}
	if !hasHaltEpoch && !mayLoseData {
		return &blocker{"no reachable data node has that epoch; start or reconnect " + formatNames(holders), commandAllowDataLoss}
	}
	if !hasHaltEpoch || isAbandoned {
		newest.SkipEpochs(cause.Epoch - newest.Epoch)
		evidence.Configuration, evidence.SkipsEpochs = &newest, true
	}
	return nil
}

// mayUndoOverride reports whether offered may lack the override of current. If that predates the list of
// forced terms, only the primary of current can show that offered follows it, by having left it.
func mayUndoOverride(current, offered *topology.View, evidence *topology.Evidence) bool {
	hasPrimaryLeft := slices.ContainsFunc(evidence.Reports, func(report topology.Report) bool {
		return report.Process.Member == current.Primary().Member && report.ForcedTerm > current.ForcedTerm
	})
	return !offered.ProvesForcedTerm(current.ForcedTerm) && (!offered.IncludesForcedTerm(current.ForcedTerm) || !hasPrimaryLeft)
}

// findOtherOverride returns a data node's forced term that adopted does not include, or 0.
func findOtherOverride(adopted *topology.View, evidence *topology.Evidence) ids.Term {
	if offered := evidence.Configuration; offered != nil && !adopted.IncludesForcedTerm(offered.ForcedTerm) {
		return offered.ForcedTerm
	}
	for _, report := range evidence.Reports {
		if !adopted.IncludesForcedTerm(report.ForcedTerm) {
			return report.ForcedTerm
		}
	}
	return 0
}
