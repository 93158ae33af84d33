package topology

import (
	"errors"
	"fmt"
	"slices"
)

// Limits on a configuration and on a change. They bound the size of an
// announcement and of the witnesses' history.
const (
	MaxMembers     = 256
	MaxWitnesses   = 9
	MaxTombstones  = 128
	MaxRevocations = 1024
	MaxTextBytes   = 1024
)

// ErrAlreadyDone is returned by Apply when the goal of an operator's change
// already holds. No epoch is spent on it.
var ErrAlreadyDone = errors.New("the change is already in effect")

// RefusalError is returned by Apply for a change that is not allowed.
type RefusalError struct {
	Reason string `json:"reason"`
	// EpochMismatch is true if the only known fault is a stale Change.IfEpoch.
	EpochMismatch bool `json:"epoch_mismatch,omitempty"`
}

// Error implements error.
func (e *RefusalError) Error() string { return e.Reason }

// Refuse returns a *RefusalError with a formatted reason.
func Refuse(format string, arguments ...any) error {
	return &RefusalError{Reason: fmt.Sprintf(format, arguments...)}
}

// rule edits a private copy of the configuration whose Epoch is still the old one.
type rule struct {
	origin Origin
	apply  func(*Configuration, Change) error
}

var rules = map[Kind]rule{
	KindAddStandby:        {OriginOperator, addStandby},
	KindRemoveStandby:     {OriginOperator, removeStandby},
	KindResyncStandby:     {OriginOperator, resyncStandby},
	KindAddWitness:        {OriginOperator, addWitness},
	KindRemoveWitness:     {OriginOperator, removeWitness},
	KindSetPolicy:         {OriginOperator, setPolicy},
	KindSetMember:         {OriginOperator, setMember},
	KindTrim:              {OriginOperator, trimHistory},
	KindRequestSwitchover: {OriginOperator, requestSwitchover},
	KindPauseFailover:     {OriginOperator, pauseFailover},
	KindSetDatabase:       {OriginOperator, setDatabase},
	KindSkipArchive:       {OriginOperator, skipArchive},
	KindRevoke:            {OriginOperator, revokeCertificate},
	KindTrustDisks:        {OriginOperator, appointBestLog},
	KindAllowDataLoss:     {OriginOperator, appointBestLog},
	KindTrustOffsets:      {OriginOperator, trustOffsets},

	KindSetCommitSet:        {OriginPrimary, setCommitSet},
	KindFinishJoin:          {OriginPrimary, finishJoin},
	KindDropHold:            {OriginPrimary, dropHold},
	KindRejoin:              {OriginPrimary, rejoinMember},
	KindSetLogKind:          {OriginPrimary, setLogKind},
	KindConfirmArchive:      {OriginPrimary, confirmArchive},
	KindDropArchiveHold:     {OriginPrimary, skipArchive},
	KindReplaceArchive:      {OriginPrimary, finishArchiveChange},
	KindCancelArchiveChange: {OriginPrimary, cancelArchiveChange},
	KindFinishRemoval:       {OriginPrimary, finishRemoval},
	KindRecordLoss:          {OriginPrimary, recordLoss},
	KindRecordRestoration:   {OriginPrimary, recordRestoration},
	KindSetBaseline:         {OriginPrimary, setBaseline},
	KindSwitchover:          {OriginPrimary, appointSuccessor},
	KindCancelSwitchover:    {OriginPrimary, cancelSwitchover},

	KindSettleArchiveRelease: {OriginPrimary, settleArchiveRelease},
	KindSetArchiveSuspects:   {OriginPrimary, setArchiveSuspects},

	KindFailover:       {OriginWitness, failOver},
	KindRecover:        {OriginWitness, appointBestLog},
	KindAdopt:          {OriginWitness, adoptConfiguration},
	KindPromoteWitness: {OriginWitness, promoteWitness},
	KindReadmitWitness: {OriginWitness, readmitWitness},
}

// Apply returns the configuration that follows current once change is
// committed. It is pure, and never modifies its arguments. It returns
// ErrAlreadyDone or a *RefusalError if there is no such configuration.
func Apply(current *Configuration, change Change) (*Configuration, error) {
	if err := checkPreconditions(current, change); err != nil {
		return nil, err
	}
	next := current.clone()
	if err := rules[change.Kind].apply(next, change); err != nil {
		return nil, err
	}
	if err := current.guardHistory(next, change); err != nil {
		return nil, err
	}
	if change.WitnessKey != nil {
		next.WitnessKey = change.WitnessKey
	}
	next.Epoch++
	next.IsAdoption = change.Kind == KindAdopt
	next.skipLostEpochs(current, change)
	next.markReusedOffsets(current, change)
	next.markChangedWindows(current)
	next.carryBaseline(current, change.Kind)
	return next, nil
}

func checkPreconditions(current *Configuration, change Change) error {
	origin := change.Kind.GetOrigin()
	switch {
	case origin == OriginNone:
		return Refuse("unknown kind of change %.64q", change.Kind)
	case len(change.Reason) > MaxTextBytes:
		return Refuse("reason has %d bytes; the limit is %d", len(change.Reason), MaxTextBytes)
	case max(len(change.Request), len(change.Name), len(change.Key), len(change.Value)) > MaxTextBytes:
		return Refuse("request_id, name, key and value are limited to %d bytes each", MaxTextBytes)
	case change.IfEpoch == 0 && origin != OriginOperator:
		return Refuse("a %s change must set if_epoch", change.Kind)
	case change.IfEpoch != 0 && change.IfEpoch != current.Epoch:
		reason := fmt.Sprintf("the change requires epoch %d, but the current epoch is %d", change.IfEpoch, current.Epoch)
		return &RefusalError{Reason: reason, EpochMismatch: true}
	case origin == OriginPrimary && (change.Proposer != current.Primary() || change.Proposer.Boot == ""):
		return Refuse("only the primary of term %d may propose a %s change", current.Term, change.Kind)
	}
	return nil
}

// clone copies everything that a rule may edit. Member.History is shared,
// because rules replace that pointer and never write through it.
func (c *Configuration) clone() *Configuration {
	next := *c
	next.CommitSet = slices.Clone(c.CommitSet)
	next.Members = slices.Clone(c.Members)
	next.Witnesses = slices.Clone(c.Witnesses)
	next.Tombstones = slices.Clone(c.Tombstones)
	next.Revocations = slices.Clone(c.Revocations)
	next.RemovedWitnesses = slices.Clone(c.RemovedWitnesses)
	return &next
}

func (c *Configuration) allocateID() uint64 {
	c.NextID++
	return c.NextID - 1
}
