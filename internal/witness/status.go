package witness

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

const (
	commandTrustDisks     = "epochlog failover --trust-disks"
	commandAllowDataLoss  = "epochlog failover --allow-data-loss"
	commandResumeFailover = "epochlog failover resume"
)

// State is a witness's part in the group.
type State string

// A witness is restarting until the restart rule admits it.
const (
	StateRestarting State = "restarting"
	StateLearner    State = "learner"
	StateFollower   State = "follower"
	StateLeader     State = "leader"
	StateNotMember  State = "not_member"
)

// Status is one witness's view of the cluster and of one log.
type Status struct {
	Name  string `json:"name"`
	State State  `json:"state"`
	// Epoch and Term are 0 while the disk is empty.
	Epoch ids.Epoch `json:"epoch"`
	Term  ids.Term  `json:"term"`
	// Leader names the witness that leads. Quorum is true if there is one: a
	// leader without a majority steps down within two seconds.
	Leader string `json:"leader,omitempty"`
	Quorum bool   `json:"quorum"`
	// PrimaryUnreachable is why this witness would vote for a failover, if it would.
	PrimaryUnreachable  string     `json:"primary_unreachable,omitempty"`
	RecordedSavedOffset ids.Offset `json:"recorded_saved_offset"`
	// Halted is true while the log waits, because the witnesses have or may have lost epochs. That of ids.DefaultLog covers all logs.
	Halted bool `json:"halted,omitempty"`
	// IsRecovering is true while the witnesses compare their records with the data nodes' or adopt those, which ends by itself.
	IsRecovering bool `json:"recovering,omitempty"`
	// MayLackLogs, in the status of ids.DefaultLog, is true while a node may have a log that the witnesses have lost.
	MayLackLogs bool `json:"may_lack_logs,omitempty"`
	// NeedsTrustDisks is true if TrustDisks would let this witness continue.
	NeedsTrustDisks bool `json:"needs_trust_disks,omitempty"`
	// UnpreparedProcesses, on the leader, are those for which the activation of a cluster version waits.
	UnpreparedProcesses []string `json:"unprepared_processes,omitempty"`
	// WaitingFor says what blocks this witness or, on the leader, the appointment
	// of a primary. Command, if set, is the command that ends the wait.
	WaitingFor string `json:"waiting_for,omitempty"`
	Command    string `json:"command,omitempty"`
}

// IsVoting reports whether the witness has a vote and is in contact with a leader.
func (s Status) IsVoting() bool {
	return s.Quorum && (s.State == StateLeader || s.State == StateFollower)
}

// GetStatus is GetLogStatus for ids.DefaultLog.
func (c *Core) GetStatus() Status { return c.GetLogStatus(ids.DefaultLog) }

// GetLogStatus returns this witness's view as of its last event. Epoch is 0 if it has no such log.
func (c *Core) GetLogStatus(id ids.LogID) Status { return c.addLogStatus(c.describeWitness(), id) }

// describeWitness returns the part of a Status that is the same for all logs. During a restart it compares all disk reports.
func (c *Core) describeWitness() Status {
	status := Status{Name: c.options.Self.Name, State: c.getState(), NeedsTrustDisks: c.needsTrustDisks() || c.needsConfiguration()}
	found := c.findOwnBlocker(status.State)
	status.WaitingFor, status.Command = found.description, found.command
	if c.group != nil && status.State != StateNotMember {
		status.IsRecovering = c.isRecovering()
		if leader := c.findLeader(); leader != nil {
			status.Leader, status.Quorum = leader.endpoint.Name, true
		}
	}
	return status
}

// addLogStatus completes status, a result of describeWitness.
func (c *Core) addLogStatus(status Status, id ids.LogID) Status {
	if status.Quorum {
		found := c.findLogBlocker(id)
		if status.State == StateLeader && c.leadership.suspects[id] != nil && c.replica.findRecoveryBlocker(id) == (blocker{}) {
			found = cmp.Or(c.leadership.suspects[id].blocker, found)
		}
		status.WaitingFor, status.Command = found.description, found.command
	}
	if c.replica != nil && c.replica.Logs[id] != nil {
		log := c.replica.Logs[id]
		status.Epoch, status.Term = log.Configuration.Epoch, log.Configuration.Term
		status.RecordedSavedOffset, status.Halted = log.RecordedSaved, c.isHeldByRecovery(id)
		if id == ids.DefaultLog {
			status.UnpreparedProcesses = c.listUnpreparedProcesses()
		}
		status.MayLackLogs = id == ids.DefaultLog && len(c.replica.listPossibleCreationHolders()) > 0
	}
	if c.group != nil && status.State != StateNotMember {
		status.PrimaryUnreachable = c.getUnreachableReason(id)
	}
	return status
}

func (c *Core) getState() State {
	if c.isKnownNonMember() {
		return StateNotMember
	}
	if c.restart != nil {
		if len(c.getNewestReport().Witnesses) > 0 && !c.isInGroup() {
			return StateNotMember
		}
		return StateRestarting
	}
	switch self := c.getCluster().FindWitness(c.group.id); {
	case self == nil:
		return StateNotMember
	case self.Learner:
		return StateLearner
	case c.isLeader():
		return StateLeader
	default:
		return StateFollower
	}
}

// findOwnBlocker returns the zero value if this witness is a member with a leader.
func (c *Core) findOwnBlocker(state State) blocker {
	self := c.options.Self
	switch {
	case state == StateNotMember:
		return blocker{fmt.Sprintf("%s at %s is not a witness of this cluster", self.Name, self.Address), "epochlog witness add " + self.Name}
	case state == StateRestarting:
		return c.describeRestart()
	case c.findLeader() == nil:
		current := c.getConfiguration()
		return blocker{description: fmt.Sprintf("changes and failover wait until %d of the %d voting witnesses are running and can reach each other",
			current.GetMajority(), current.CountVoters())}
	default:
		return blocker{}
	}
}

func (c *Core) describeRestart() blocker {
	name := c.options.Self.Name
	found := blocker{description: name + " restarted, and waits to be admitted by the other witnesses"}
	if c.isAdmissionExpected() {
		return found
	}
	if c.needsConfiguration() {
		return blocker{name + " has an empty disk, and reaches no witness in its configuration file that has a configuration", commandTrustDisks}
	}
	if c.replica == nil {
		found.description = name + " has an empty disk, and waits for a majority of the other witnesses to elect a leader"
	}
	if missing := c.listMissingProcesses(); len(missing) > 0 {
		found.description += fmt.Sprintf("; start or reconnect %s, and override only if that is impossible", strings.Join(missing, ", "))
	}
	if c.needsTrustDisks() {
		found.command = commandTrustDisks
	}
	return found
}
