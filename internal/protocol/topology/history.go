package topology

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// otherLogsPrefix starts the last part of a summary, if that names other logs.
const otherLogsPrefix = "this concerns "

// HistoryEntry records the change that created an epoch.
type HistoryEntry struct {
	Epoch   ids.Epoch `json:"epoch"`
	Term    ids.Term  `json:"term"`
	Change  Change    `json:"change"`
	Summary string    `json:"summary"`
}

// NewHistoryEntry describes the change that turned previous into current.
// previous is nil for KindGenesis and KindCreateLog.
func NewHistoryEntry(previous, current *View, change Change) HistoryEntry {
	parts := []string{summarizeChange(previous, current, change)}
	for _, tombstone := range current.Tombstones {
		if tombstone.Removed == current.Epoch && change.Kind != KindRemoveStandby {
			parts = append(parts, "removed "+tombstone.Member.Name)
		}
	}
	if change.Kind.IsRecovery() {
		if change.Evidence != nil && change.Evidence.OtherLogs != "" {
			parts = append(parts, otherLogsPrefix+change.Evidence.OtherLogs)
		}
		change.Evidence = nil // It may be a whole configuration.
	}
	return HistoryEntry{Epoch: current.Epoch, Term: current.Term, Change: change, Summary: strings.Join(parts, "; ")}
}

// OmitOtherLogs returns what a certificate that reaches only some logs may see of entries.
func OmitOtherLogs(entries []HistoryEntry) (visible []HistoryEntry) {
	for _, entry := range entries {
		if entry.Change.Kind.IsRecovery() {
			entry.Summary, _, _ = strings.Cut(entry.Summary, "; "+otherLogsPrefix)
		}
		if entry.Change.Kind.ConcernsGrants() {
			entry.Summary, entry.Change.Grants, entry.Change.Reason = "changed the grants", nil, ""
		}
		visible = append(visible, entry)
	}
	return visible
}

func summarizeChange(previous, current *View, change Change) string {
	switch change.Kind {
	case KindGenesis:
		return fmt.Sprintf("created the cluster with %d data nodes and %d witnesses", len(current.Members), len(current.Witnesses))
	case KindCreateLog:
		return fmt.Sprintf("created log %s with %d replicas and the commit set %s",
			current.Name, len(current.Members), strings.Join(current.ListCommitSetNames(), ", "))
	case KindDeleteLog:
		return "deleted log " + current.Name
	case KindSetPlacement:
		return fmt.Sprintf("set the replicas to %s and the home site to %s", current.Placement, current.Placement.HomeSite)
	case KindRebalance:
		if !current.IsRebalancing {
			return "canceled the rebalance"
		}
		return "started to rebalance the logs"
	case KindFinishRebalance:
		return "finished the rebalance"
	case KindCancelMove:
		return fmt.Sprintf("kept both %s and %s", change.Name, previous.FindMemberByName(change.Name).Replaces)
	case KindCancelRetirement:
		return "canceled the retirement of " + change.Name
	case KindFinishDrain:
		return "no other log has a replica on " + change.Name
	case KindAddStandby:
		return fmt.Sprintf("added standby %s in site %s", change.Member.Name, current.FindMemberByName(change.Member.Name).Site)
	case KindRemoveStandby:
		if current.FindMemberByName(change.Name) != nil {
			return "started to retire " + change.Name
		}
		return "removed standby " + change.Name
	case KindResyncStandby:
		return "started a resync of " + change.Name
	case KindAddWitness:
		return fmt.Sprintf("added witness %s in site %s as a learner", change.Witness.Name, change.Witness.Site)
	case KindRemoveWitness:
		return "removed witness " + change.Name
	case KindPromoteWitness:
		return fmt.Sprintf("witness %s caught up and votes", previous.FindWitness(change.Witness.ID).Name)
	case KindReadmitWitness:
		return fmt.Sprintf("witness %s lost its disk and is a learner", previous.FindWitness(change.Witness.ID).Name)
	case KindAdoptLogs:
		return "let each log continue from the newest record on a data node"
	case KindAbandonEpochs:
		return "gave up the lost epochs that no reachable data node has"
	case KindAdopt:
		return fmt.Sprintf("continued from epoch %d; the witnesses had lost everything after epoch %d", current.Epoch-1, previous.Epoch)
	case KindReplaceArchive:
		return "set archive_url to " + cmp.Or(current.Policy.Archive.URL, "none")
	case KindCancelArchiveChange:
		return "canceled the change of archive_url to " + cmp.Or(previous.Archive.NextURL, "none")
	case KindSetPolicy:
		if current.Archive.RetiringEpoch > previous.Epoch {
			return "started to set archive_url to " + cmp.Or(current.Archive.NextURL, "none")
		}
		return fmt.Sprintf("set %s to %s", change.Key, strings.TrimSpace(change.Value))
	case KindSetMember:
		return fmt.Sprintf("set %s of %s to %s", change.Key, change.Name, strings.TrimSpace(change.Value))
	case KindTrim:
		return fmt.Sprintf("trimmed history before offset %d", change.Offset)
	case KindFenceWriters:
		return "set a writer fence with token " + current.WriterFence.Token.String()
	case KindConfirmArchivedFence:
		return "the archive has recorded the writer fence"
	case KindUnfenceWriters:
		return "lifted the writer fence"
	case KindSetLogKind:
		return fmt.Sprintf("set the log's kind to %s", change.LogKind)
	case KindFinalizeUpgrade:
		summary := fmt.Sprintf("raised the minimum cluster version to %d", current.MinVersion)
		if len(current.SkippedProcesses) > 0 {
			summary += ", without waiting for " + strings.Join(current.SkippedProcesses, ", ")
		}
		return summary
	case KindActivateVersion:
		return fmt.Sprintf("activated cluster version %d", current.ActiveVersion)
	case KindTrustOffsets:
		return "trusted bare offsets in conditional appends again"
	case KindPauseFailover:
		if change.Until.IsZero() {
			return "resumed failover"
		}
		return "paused failover until " + current.FailoverPausedUntil.Format(time.RFC3339)
	case KindSetDatabase:
		if change.Database == nil {
			return "detached the database"
		}
		return "attached the database at " + strings.Join(change.Database.Hosts, ", ")
	case KindRevoke:
		return fmt.Sprintf("revoked certificate %q", cmp.Or(change.Revocation.Serial, change.Revocation.Name))
	case KindGrantAccess:
		return summarizeGrants("granted %s on %s to %s", change.Grants)
	case KindRevokeAccess:
		return summarizeGrants("revoked %s on %s from %s", change.Grants)
	case KindSetCommitSet:
		return "set the commit set to " + strings.Join(current.ListCommitSetNames(), ", ")
	case KindConfirmArchive:
		summary := fmt.Sprintf("started the archive at offset %d", current.Archive.StartOffset)
		if end := current.Archive.PlaintextEnd; end != nil {
			summary += fmt.Sprintf("; it is encrypted from offset %d", *end)
		}
		return summary
	case KindSkipArchive, KindDropArchiveHold:
		return fmt.Sprintf("released the archive's hold before offset %d", change.Offset)
	case KindEndPlaintext:
		return fmt.Sprintf("the archive is encrypted from offset %d", *current.Archive.PlaintextEnd)
	case KindSettleArchiveRelease:
		return "the store has the released log, or a record of its gap"
	case KindSetArchiveSuspects:
		if suspected := ListOffsetRanges(change.Ranges); len(suspected) > 0 {
			return "the nodes keep " + FormatRanges(suspected) + " until their archived objects are intact"
		}
		return "no archived object awaits a check or a repair"
	case KindFinishRemoval:
		if change.AllowHistoryLoss {
			return "completed the removal of " + change.Name
		}
		return "other members have the log of " + change.Name
	case KindRecordLoss:
		return "recorded the loss of " + FormatRanges(ListOffsetRanges(change.Lost))
	case KindRecordRestoration:
		return "recorded the return of " + FormatRanges(append(ListOffsetRanges(change.Restored), change.RestoredHidden...))
	case KindSetBaseline:
		return "recorded which log the history windows must keep"
	case KindFinishJoin:
		return change.Name + " finished joining"
	case KindDropHold:
		return change.Name + " needs a resync; no log is held for it"
	case KindEnableConsumers:
		return "prepared the log for its first consumer"
	case KindDropConsumerHolds:
		return fmt.Sprintf("dropped the holds of the consumers before offset %d", change.Offset)
	case KindRestoreConsumerHolds:
		return fmt.Sprintf("restored the holds of the consumers from offset %d on", change.Offset)
	case KindSettleRequest:
		return "recorded a repeated request, whose change was already in effect"
	case KindRejoin:
		return change.Name + " started to join again"
	case KindDrainNode:
		if change.Value == CancelDrain {
			return "canceled the drain of " + change.Name
		}
		return "started to drain " + change.Name
	case KindRequestSwitchover, KindOfferSwitchover, KindCancelSwitchover:
		if current.SwitchoverTarget == 0 {
			return "canceled the switchover"
		}
		return "requested a switchover to " + current.getMemberName(current.SwitchoverTarget)
	default:
		return summarizeAppointment(previous, current, change)
	}
}

func summarizeAppointment(previous, current *View, change Change) string {
	from, to := previous.getMemberName(previous.Primary().Member), current.getMemberName(current.Primary().Member)
	switch {
	case change.Kind == KindSwitchover:
		return fmt.Sprintf("switched over from %s to %s", from, to)
	case change.Kind == KindFailover:
		return fmt.Sprintf("failed over from %s to %s with %d of %d votes", from, to, previous.CountVotes(change.Evidence.Votes), previous.CountVoters())
	case change.Kind.IsOverride():
		return fmt.Sprintf("forced the appointment of %s (%s)", to, change.Kind)
	case previous.Term == 0:
		return fmt.Sprintf("appointed %s as the first primary", to)
	default:
		return fmt.Sprintf("appointed %s, which has the best log in the commit set", to)
	}
}

// ListCommitSetNames returns the names of the commit set's members, in order.
func (c *Configuration) ListCommitSetNames() []string {
	names := make([]string, len(c.CommitSet))
	for index, process := range c.CommitSet {
		names[index] = c.getMemberName(process.Member)
	}
	return names
}

func (c *Configuration) getMemberName(id ids.MemberID) string { return c.FindMember(id).Name }
