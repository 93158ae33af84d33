package topology

import (
	"errors"
	"fmt"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/version"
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
	// IsWriterFenced is true if a trim lacks the log's writer token.
	IsWriterFenced bool `json:"writer_fenced,omitempty"`
}

// Error implements error.
func (e *RefusalError) Error() string { return e.Reason }

// Refuse returns a *RefusalError with a formatted reason.
func Refuse(format string, arguments ...any) error {
	return &RefusalError{Reason: fmt.Sprintf(format, arguments...)}
}

// rule edits a private copy of the records, whose epochs are still the old ones.
type rule[Record any] struct {
	origin Origin
	apply  func(*Record, Change) error
}

// logRules use only the log's record.
var logRules = map[Kind]rule[Configuration]{
	KindRemoveStandby:     {OriginOperator, removeStandby},
	KindDeleteLog:         {OriginOperator, deleteLog},
	KindTrim:              {OriginOperator, trimHistory},
	KindFenceWriters:      {OriginOperator, fenceWriters},
	KindUnfenceWriters:    {OriginOperator, unfenceWriters},
	KindRequestSwitchover: {OriginOperator, requestSwitchover},
	KindDrainNode:         {OriginOperator, drainNode},
	KindSetDatabase:       {OriginOperator, setDatabase},
	KindTrustOffsets:      {OriginOperator, trustOffsets},

	KindSetCommitSet:        {OriginPrimary, setCommitSet},
	KindFinishJoin:          {OriginPrimary, finishJoin},
	KindRejoin:              {OriginPrimary, rejoinMember},
	KindSetLogKind:          {OriginPrimary, setLogKind},
	KindConfirmArchive:      {OriginPrimary, confirmArchive},
	KindReplaceArchive:      {OriginPrimary, finishArchiveChange},
	KindCancelArchiveChange: {OriginPrimary, cancelArchiveChange},
	KindFinishRemoval:       {OriginPrimary, finishRemoval},
	KindRecordLoss:          {OriginPrimary, recordLoss},
	KindRecordRestoration:   {OriginPrimary, recordRestoration},
	KindSetBaseline:         {OriginPrimary, setBaseline},
	KindSwitchover:          {OriginPrimary, completeSwitchover},
	KindCancelSwitchover:    {OriginPrimary, cancelSwitchover},

	KindSettleArchiveRelease: {OriginPrimary, settleArchiveRelease},
	KindConfirmArchivedFence: {OriginPrimary, confirmArchivedFence},
	KindSetArchiveSuspects:   {OriginPrimary, setArchiveSuspects},
	KindEndPlaintext:         {OriginPrimary, endPlaintext},

	KindEnableConsumers:   {OriginPrimary, enableConsumers},
	KindDropConsumerHolds: {OriginPrimary, dropConsumerHolds},

	KindRestoreConsumerHolds: {OriginPrimary, restoreConsumerHolds},

	KindFinishDrain:   {OriginWitness, finishDrain},
	KindCancelMove:    {OriginWitness, cancelMove},
	KindAdoptLogs:     {OriginWitness, keepRecord},
	KindAbandonEpochs: {OriginWitness, keepRecord},
}

// viewRules also read or edit the cluster's record.
var viewRules = map[Kind]rule[View]{
	KindSkipArchive:     {OriginOperator, skipArchive},
	KindDropArchiveHold: {OriginPrimary, skipArchive},

	KindCreateLog:     {OriginOperator, func(c *View, _ Change) error { return Refuse("log %s already exists", c.GetName()) }},
	KindSetPlacement:  {OriginOperator, setPlacement},
	KindRebalance:     {OriginOperator, requestRebalance},
	KindSetMember:     {OriginOperator, setMember},
	KindAddStandby:    {OriginOperator, addStandby},
	KindResyncStandby: {OriginOperator, resyncStandby},
	KindAddWitness:    {OriginOperator, addWitness},
	KindRemoveWitness: {OriginOperator, removeWitness},
	KindSetPolicy:     {OriginOperator, setPolicy},
	KindPauseFailover: {OriginOperator, pauseFailover},
	KindRevoke:        {OriginOperator, revokeCertificate},
	KindGrantAccess:   {OriginOperator, grantAccess},
	KindRevokeAccess:  {OriginOperator, revokeAccess},
	KindTrustDisks:    {OriginOperator, appointBestLog},
	KindAllowDataLoss: {OriginOperator, appointBestLog},
	KindSettleRequest: {OriginOperator, settleRequest},

	KindOfferSwitchover: {OriginPrimary, offerSwitchover},
	KindDropHold:        {OriginPrimary, dropHold},

	KindFinalizeUpgrade: {OriginOperator, finalizeUpgrade},
	KindActivateVersion: {OriginWitness, activateVersion},

	KindCancelRetirement: {OriginWitness, cancelRetirement},
	KindFinishRebalance:  {OriginWitness, finishRebalance},
	KindFailover:         {OriginWitness, failOver},
	KindRecover:          {OriginWitness, appointBestLog},
	KindAdopt:            {OriginWitness, adoptConfiguration},
	KindPromoteWitness:   {OriginWitness, promoteWitness},
	KindReadmitWitness:   {OriginWitness, readmitWitness},
}

func findRule(kind Kind) rule[View] {
	if found, isLogRule := logRules[kind]; isLogRule {
		return rule[View]{found.origin, func(c *View, change Change) error { return found.apply(&c.Configuration, change) }}
	}
	return viewRules[kind]
}

// Apply returns the records that follow current once change is committed. The log's epoch always rises, and the cluster's
// only if its record has changed. Apply is pure, and never modifies its arguments. It returns ErrAlreadyDone or a
// *RefusalError if there are no such records.
func Apply(current *View, change Change) (*View, error) {
	if err := checkPreconditions(&current.Configuration, change); err != nil {
		return nil, err
	}
	next := current.clone()
	if err := findRule(change.Kind).apply(next, change); err != nil {
		return nil, err
	}
	if err := current.guardHistory(next, change); err != nil {
		return nil, err
	}
	if change.WitnessKey != nil {
		next.WitnessKey = change.WitnessKey
	}
	next.dropOldTombstones()
	next.completeMoves()
	next.Epoch++
	next.IsAdoption = change.Kind == KindAdopt || change.Kind == KindAdoptLogs
	next.skipLostEpochs(&current.Configuration, change)
	next.markReusedOffsets(&current.Configuration, change)
	next.updateWriterFence(&current.Configuration, change)
	next.markChangedWindows(&current.Configuration)
	next.carryBaseline(&current.Configuration, change.Kind)
	next.markRecordVersion()
	if err := next.advanceCluster(&current.Cluster, change.Kind); err != nil {
		return nil, err
	}
	return next, nil
}

// advanceCluster gives the cluster's record a new epoch if it differs from previous.
func (c *View) advanceCluster(previous *Cluster, kind Kind) error {
	if c.Log == ids.DefaultLog {
		c.updateNodes()
	}
	if previous.Equal(&c.Cluster) {
		return nil
	}
	if c.Log != ids.DefaultLog {
		return c.refuseClusterChange(kind)
	}
	c.ClusterEpoch = ids.ClusterEpoch(c.Epoch)
	return nil
}

func (c *Configuration) refuseClusterChange(kind Kind) error {
	return Refuse("this %s change concerns the whole cluster, not log %s; repeat it without --log or EPOCHLOG_LOG", kind, c.GetName())
}

// IsClusterWide reports whether the change applies only to ids.DefaultLog, because it concerns what all logs share.
func (c *Change) IsClusterWide() bool {
	switch c.Kind {
	case KindFinalizeUpgrade, KindActivateVersion:
		return true
	case KindAddWitness, KindRemoveWitness, KindPromoteWitness, KindReadmitWitness, KindPauseFailover, KindRevoke, KindDrainNode,
		KindRebalance, KindFinishRebalance, KindFinishDrain, KindAdoptLogs, KindAbandonEpochs, KindGrantAccess, KindRevokeAccess:
		return true
	default:
		return c.Kind == KindSetPolicy && c.Key == failureTimeoutKey
	}
}

func settleRequest(c *View, change Change) error {
	if change.Request == "" {
		return ErrAlreadyDone
	}
	if !version.GateSettledRequests.IsOpen(c.GetActiveVersion()) {
		return Refuse("a %s change needs `epochlog upgrade finalize`", KindSettleRequest)
	}
	return nil
}

func checkTextLengths(change Change) error {
	switch {
	case len(change.Reason) > MaxTextBytes:
		return Refuse("reason has %d bytes; the limit is %d", len(change.Reason), MaxTextBytes)
	case max(len(change.Request), len(change.Name), len(change.Key), len(change.Value)) > MaxTextBytes:
		return Refuse("request_id, name, key and value are limited to %d bytes each", MaxTextBytes)
	}
	return nil
}

func checkPreconditions(current *Configuration, change Change) error {
	origin := change.Kind.GetOrigin()
	switch {
	case origin == OriginNone:
		return Refuse("unknown kind of change %.64q", change.Kind)
	case change.Log != current.Log:
		return Refuse("the change is for log %d, not for log %d", change.Log, current.Log)
	case current.IsDeleted && change.Kind == KindDeleteLog:
		return ErrAlreadyDone
	case current.IsDeleted:
		return Refuse("log %s was deleted", current.Name)
	case current.Log != ids.DefaultLog && change.IsClusterWide():
		return current.refuseClusterChange(change.Kind)
	case change.IfEpoch == 0 && origin != OriginOperator:
		return Refuse("a %s change must set if_epoch", change.Kind)
	case change.IfEpoch != 0 && change.IfEpoch != current.Epoch:
		reason := fmt.Sprintf("the change requires epoch %d, but the current epoch is %d", change.IfEpoch, current.Epoch)
		return &RefusalError{Reason: reason, EpochMismatch: true}
	case origin == OriginPrimary && (change.Proposer != current.Primary() || change.Proposer.Boot == ""):
		return Refuse("only the primary of term %d may propose a %s change", current.Term, change.Kind)
	}
	return checkTextLengths(change)
}

// clone copies everything that a rule may edit. Member.History is shared,
// because rules replace that pointer and never write through it.
func (c *Configuration) clone() *Configuration {
	next := *c
	next.CommitSet = slices.Clone(c.CommitSet)
	next.Members = slices.Clone(c.Members)
	next.Tombstones = slices.Clone(c.Tombstones)
	return &next
}

func (c *Configuration) allocateID() uint64 {
	c.NextID++
	return c.NextID - 1
}
