package topology

import (
	"time"

	"github.com/epochlog/epochlog/internal/ids"
)

// Kind names a kind of change.
type Kind string

// Changes that an operator proposes.
const (
	// KindAddStandby adds Member as joining, under a new ID.
	KindAddStandby Kind = "add_standby"
	// KindRemoveStandby removes Name, or marks it retiring if it is in the
	// commit set.
	KindRemoveStandby Kind = "remove_standby"
	// KindResyncStandby makes Name, a member or a tombstone, join again under
	// a new ID.
	KindResyncStandby Kind = "resync_standby"
	// KindAddWitness adds Witness as a learner.
	KindAddWitness Kind = "add_witness"
	// KindRemoveWitness removes the witness Name.
	KindRemoveWitness Kind = "remove_witness"
	// KindSetPolicy sets the policy's Key to Value.
	KindSetPolicy Kind = "set_policy"
	// KindSetMember sets Key (sync_eligible or history) of member Name to Value.
	KindSetMember Kind = "set_member"
	// KindTrim lets go of the history before Offset.
	KindTrim Kind = "trim"
	// KindRequestSwitchover asks the primary to hand over to Name, or to its
	// first synchronous standby if Name is empty.
	KindRequestSwitchover Kind = "request_switchover"
	// KindPauseFailover suspends failover until Until. The zero time resumes it.
	KindPauseFailover Kind = "pause_failover"
	// KindRevoke adds Revocation.
	KindRevoke Kind = "revoke"
	// KindTrustDisks appoints the best log among the commit set members that
	// report, without waiting for the others.
	KindTrustDisks Kind = "trust_disks"
	// KindAllowDataLoss appoints the best log among all members that report.
	KindAllowDataLoss Kind = "allow_data_loss"
)

// Changes that only the primary, named in Proposer, proposes.
const (
	// KindSetCommitSet replaces the commit set with CommitSet.
	KindSetCommitSet Kind = "set_commit_set"
	// KindFinishJoin makes the joining member Name active.
	KindFinishJoin Kind = "finish_join"
	// KindDropHold makes member Name need a resync.
	KindDropHold Kind = "drop_hold"
	// KindRejoin makes member Name, which needs a resync, joining.
	KindRejoin Kind = "rejoin"
	// KindSwitchover starts a new term under Successor.
	KindSwitchover Kind = "switchover"
	// KindCancelSwitchover clears a switchover target that is not healthy.
	KindCancelSwitchover Kind = "cancel_switchover"
)

// Change is a request to move to the next epoch. Kind selects the fields that
// apply.
type Change struct {
	Kind    Kind          `json:"kind"`
	Request ids.RequestID `json:"request_id,omitempty"`
	// IfEpoch is the epoch that the change was computed against. Only an
	// operator may leave it 0, which applies the change to the newest epoch.
	IfEpoch ids.Epoch `json:"if_epoch,omitempty"`
	// Actor, Certificate and Time are set by the witness that accepts the
	// change, from the authenticated connection and its own clock.
	Actor       string    `json:"actor,omitempty"`
	Certificate string    `json:"certificate,omitempty"`
	Time        time.Time `json:"time,omitzero"`
	Reason      string    `json:"reason,omitempty"`

	Name       string     `json:"name,omitempty"`
	Member     Member     `json:"member,omitzero"`
	Witness    Witness    `json:"witness,omitzero"`
	Key        string     `json:"key,omitempty"`
	Value      string     `json:"value,omitempty"`
	Offset     ids.Offset `json:"offset,omitempty"`
	Until      time.Time  `json:"until,omitzero"`
	Revocation Revocation `json:"revocation,omitzero"`
	Proposer   Process    `json:"proposer,omitzero"`
	CommitSet  []Process  `json:"commit_set,omitempty"`
	Successor  Process    `json:"successor,omitzero"`
}

// Report is a data node's account of itself, in reply to a witness's probe.
type Report struct {
	Process Process `json:"process"`
	// Epoch is the newest configuration that the node knows.
	Epoch ids.Epoch `json:"epoch"`
	// Confirmed is true once the witnesses have confirmed its membership
	// since it started. Until then Process.Member is not to be trusted.
	Confirmed bool `json:"confirmed"`
	// Healthy is false while a flush has lasted longer than failure_timeout.
	Healthy bool `json:"healthy"`
	// Damaged is true while the node knows of unrepaired damage in its log.
	Damaged bool `json:"damaged,omitempty"`
	// LastTerm, First and End describe its log.
	LastTerm ids.Term  `json:"last_term"`
	First    ids.Point `json:"first"`
	End      ids.Point `json:"end"`
	// Saved is the end of the prefix that it knows to be saved.
	Saved ids.Point `json:"saved"`
}
