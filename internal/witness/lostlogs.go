package witness

import (
	"errors"
	"fmt"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// A lost epoch may have created a log. Until that is ruled out, the witnesses neither say that a log does not exist, nor create one.

// recoveryError is ErrUnavailable with another text.
type recoveryError struct{ blocker }

func (e *recoveryError) Error() string { return e.forOtherLog().formatWithCommand() }
func (e *recoveryError) Unwrap() error { return ErrUnavailable }

// toError returns nil for the zero blocker.
func (b blocker) toError() error {
	if b == (blocker{}) {
		return nil
	}
	return &recoveryError{b}
}

// finishUnlessSurveying leaves the request to be decided again if err ends by itself.
func (s *submission) finishUnlessSurveying(err error) {
	if found, isRecovery := errors.AsType[*recoveryError](err); !isRecovery || found.blocker != surveyBlocker {
		s.finish(Result{}, err)
	}
}

// hasName selects the halts of the logs that have name, or whose name is not known yet.
func hasName(name string) func(*halt) bool {
	return func(cause *halt) bool { return cause.Name == name || cause.Name == "" && !cause.IsRemoved }
}

// checkLogName returns an error that matches ErrUnavailable if the state cannot say which log has name, or that none does.
func (c *Core) checkLogName(name string) error {
	switch {
	case name == topology.DefaultLogName:
		return nil
	case c.FindLog(name) == nil:
		return c.findAbsenceBlocker(hasName(name)).toError()
	default:
		return c.replica.findLostLog(func(cause *halt) bool { return cause.Name == name }).toError()
	}
}

// checkLogID is checkLogName for an ID that the state does not have.
func (c *Core) checkLogID(id ids.LogID) error {
	return c.findAbsenceBlocker(func(cause *halt) bool { return cause.Log == id }).toError()
}

// checkLogList is checkLogName for all logs, except that an unreported node does not make it fail.
func (c *Core) checkLogList() error {
	if c.isSurveying() {
		return surveyBlocker.toError()
	}
	return c.replica.findLostLog(func(cause *halt) bool { return cause.Name != "" && !cause.MayLoseData }).toError()
}

// findAbsenceBlocker returns why a log that the witnesses do not have, and whose halt isSelected would accept, could exist.
func (c *Core) findAbsenceBlocker(isSelected func(*halt) bool) blocker {
	s := c.replica.state
	switch {
	case s.Halt != nil:
		return s.findRecoveryBlocker(ids.DefaultLog)
	case c.isSurveying():
		return surveyBlocker
	}
	unreported := s.listPossibleCreationHolders()
	if found := s.findLostLog(isSelected); found != (blocker{}) || len(unreported) == 0 {
		return found
	}
	description := "the witnesses may have lost the creation of this log; start, reconnect or remove " + formatNames(unreported)
	found := blocker{description, commandAllowDataLoss}
	if s.hasLoss() && !s.MayLackEpochs {
		found.command = commandTrustDisks
	}
	return found
}

// listPossibleCreationHolders returns the unreported nodes that may have a log whose creation is lost,
// unless an operator has given that up.
func (s *state) listPossibleCreationHolders() []string {
	switch {
	case s.Recovery.MayLackLogs:
		return s.listUnreportedNodes(s.Recovery.RestartIndex)
	case s.hasLoss() && !s.Recovery.AllowsDataLoss:
		return s.listUnreportedNodes(s.Recovery.LossIndex)
	default:
		return nil
	}
}

// findLostLog returns the blocker of a selected log that only data nodes know, or the zero blocker.
func (s *state) findLostLog(isSelected func(*halt) bool) (found blocker) {
	var first *halt
	for id, cause := range s.Recovery.Halts {
		if s.Logs[id] == nil && isSelected(cause) && (first == nil || id < first.Log) {
			first = cause
		}
	}
	if first != nil {
		found = s.findHaltBlocker(first)
		found.description = fmt.Sprintf("log %s on %s: %s", s.getHaltedName(*first), first.Node, found.description)
	}
	return found
}
