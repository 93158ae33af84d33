package admin

import (
	"cmp"
	"fmt"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/placement"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/version"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/units"
	"github.com/epochlog/epochlog/internal/witness"
)

// Outcome describes a change that was committed, was already in effect, or in a
// dry run would be committed.
type Outcome struct {
	DryRun bool `json:"dry_run"`
	// AlreadyDone is true if the goal held before the request. No epoch is spent.
	AlreadyDone   bool      `json:"already_done"`
	PreviousEpoch ids.Epoch `json:"previous_epoch"`
	Epoch         ids.Epoch `json:"epoch"`
	// Summary is the line that the history shows for the change.
	Summary string `json:"summary,omitempty"`
	// CopyBytes is the log that a joining member copies. FreeBytes is an upper
	// bound on the log that each node may release. Both are omitted if unknown.
	CopyBytes *int64 `json:"copy_bytes,omitempty"`
	FreeBytes *int64 `json:"free_bytes,omitempty"`
	// Site lists the data nodes that the changed site has afterwards.
	Site *SitePlan `json:"site,omitempty"`
	// Moves lists what a rebalance would move now.
	Moves []placement.Move `json:"moves,omitempty"`
	// PlannedCopies lists the replicas with history that a placement adds.
	PlannedCopies []PlannedCopy `json:"planned_copies,omitempty"`
	// Notes says what else follows from the change.
	Notes []string `json:"notes,omitempty"`
	// Risks says what the change destroys or weakens. The command line asks for
	// confirmation if there is any.
	Risks []string `json:"risks,omitempty"`
	// HistoryLoss lists the records whose last copy the change may remove. Unless
	// the change allows that, only a dry run succeeds.
	HistoryLoss []topology.OffsetRange `json:"history_loss,omitempty"`
	// Evidence is what a failover override appoints a primary on.
	Evidence *witness.Evidence `json:"evidence,omitempty"`
	// GivesUpEpochs is witness.Result.GivesUpEpochs.
	GivesUpEpochs bool `json:"gives_up_epochs,omitempty"`
	// Configuration is the configuration of Epoch.
	Configuration *topology.View `json:"configuration,omitempty"`
}

// SitePlan is one site after a change.
type SitePlan struct {
	Name    string       `json:"name"`
	Members []SiteMember `json:"members"`
}

// SiteMember is a data node of a SitePlan.
type SiteMember struct {
	Name string        `json:"name"`
	Role topology.Role `json:"role"`
	// Disconnected is true if the primary reports that it ships it no log.
	Disconnected bool `json:"disconnected,omitempty"`
}

// planner describes the change from previous to next under a status that may
// be partial.
type planner struct {
	*Outcome
	status         *Status
	change         topology.Change
	previous, next *topology.View
}

// buildOutcome needs no status if result.AlreadyDone.
func buildOutcome(status *Status, change topology.Change, result witness.Result) *Outcome {
	plan := planner{
		Outcome: &Outcome{
			AlreadyDone: result.AlreadyDone, PreviousEpoch: result.Previous.Epoch, Epoch: result.Current.Epoch,
			Summary: result.Summary, Evidence: result.Evidence, GivesUpEpochs: result.GivesUpEpochs, Configuration: result.Current,
		},
		status: status, change: change, previous: result.Previous, next: result.Current,
	}
	if result.AlreadyDone {
		return plan.Outcome
	}
	plan.PlannedCopies = status.plannedCopies
	plan.describeNameReuse(change.Member.Name + change.Witness.Name)
	switch change.Kind {
	case topology.KindAddStandby:
		plan.describeJoin(change.Member.Name)
	case topology.KindResyncStandby:
		plan.describeJoin(change.Name)
		plan.addRisk("%s serves no reads until it has joined again, and any of its log that differs from the primary's is quarantined", change.Name)
	case topology.KindRemoveStandby:
		plan.describeRemoval()
	case topology.KindAddWitness, topology.KindRemoveWitness:
		plan.describeWitnesses()
	case topology.KindDeleteLog:
		plan.describeDeletion()
	case topology.KindSetPlacement:
		plan.describePlacement()
	case topology.KindSetPolicy:
		plan.describePolicy()
	case topology.KindSetMember:
		plan.describeMemberHistory()
	case topology.KindTrim:
		plan.describeTrim()
	case topology.KindRequestSwitchover:
		plan.describeSwitchover()
	case topology.KindSetDatabase:
		plan.describeDatabaseChange()
	case topology.KindRevoke:
		plan.describeRevocation()
	case topology.KindGrantAccess, topology.KindRevokeAccess:
		plan.describeGrants()
	case topology.KindFinalizeUpgrade:
		plan.describeFinalization()
	case topology.KindUnfenceWriters:
		plan.addRisk("every certificate with the right append can append again, and the writer that has the token is refused")
	case topology.KindTrustOffsets:
		plan.addRisk("a writer that still has state from records that were lost can pass a conditional append that names only an offset")
	case topology.KindPauseFailover:
		if !change.Until.IsZero() {
			plan.addNote("if the primary fails before then, writes stop until 'epochlog failover resume'")
		}
	case topology.KindTrustDisks, topology.KindAllowDataLoss:
		plan.warnOfProtocolMismatch()
		plan.describeOverride()
	}
	if plan.previous.WriterFence.IsSet && plan.next.ForcedTerm != plan.previous.ForcedTerm {
		plan.addNote("the writer token becomes invalid, so the log takes no append until its application sets a new writer fence")
	}
	plan.describeConsumers()
	plan.describeReusedOffsets()
	plan.describeArchiveChange()
	plan.describeHistoryLoss()
	return plan.Outcome
}

func (p planner) describeHistoryLoss() {
	if p.HistoryLoss = topology.ListOffsetRanges(p.previous.FindHistoryLoss(p.change)); len(p.HistoryLoss) == 0 {
		return
	}
	p.addRisk("%s has the last reachable copy of %s, which may be lost", cmp.Or(p.change.Name, "the archive"), topology.FormatRanges(p.HistoryLoss))
	if !p.change.AllowHistoryLoss {
		p.addRisk("the change is refused without --allow-history-loss")
	}
}

func (p planner) addNote(format string, values ...any) {
	p.Notes = append(p.Notes, fmt.Sprintf(format, values...))
}

func (p planner) addRisk(format string, values ...any) {
	p.Risks = append(p.Risks, fmt.Sprintf(format, values...))
}

func getRetainedBytes(node *wire.NodeStatus) int64 {
	if node == nil {
		return 0
	}
	retainedBytes := int64(node.Report.End.Position - node.Report.First.Position)
	for _, stored := range node.Detached {
		retainedBytes += int64(stored.End.Position - stored.First.Position)
	}
	return retainedBytes
}

// describeNameReuse says what becomes of a removed process when its name is added again.
func (p planner) describeNameReuse(name string) {
	switch {
	case !p.previous.WasRemoved(name):
	case p.change.Revocation.Name == name:
		p.addNote("the earlier certificates of %s are revoked, so it must run from the new bundle", name)
	default:
		p.addNote("no new certificate is issued, so the earlier ones of %[1]s speak for the cluster again; to prevent that, run 'epochlog cert revoke %[1]s' first", name)
	}
}

func (p planner) describeJoin(name string) {
	p.describeSite(p.next.FindMemberByName(name).Site)
	if p.status.primary == nil {
		p.addNote("the copy starts once there is a primary")
		return
	}
	p.CopyBytes = new(p.status.estimateCopyBytes(p.next.FindMemberByName(name).History))
	if rate := *p.status.WriteBytesPerSecond; rate > 0 {
		p.addNote("%s must receive more than the write rate of %s to catch up", name, FormatRate(rate))
	}
}

func (p planner) describeRemoval() {
	member := p.previous.FindMemberByName(p.change.Name)
	p.describeSite(member.Site)
	switch p.previous.GetRole(member) {
	case topology.RolePrimary:
		p.addNote("%s is the primary: it switches over and is replaced in the synchronous set first", member.Name)
	case topology.RoleSync:
		p.addNote("%s is synchronous: another standby replaces it first", member.Name)
	}
	if p.previous.IsInCommitSet(member.ID) && p.countEligibleInSite(member.Site) <= p.next.Policy.SyncStandbys {
		p.addNote("site %s has no spare sync-eligible node, so writes will wait for a link between sites", member.Site)
	}
	if p.next.FindMember(member.ID) != nil && !p.previous.IsInCommitSet(member.ID) {
		p.addNote("%s stays until the policy's window has its full number of copies on other members", member.Name)
	}
	p.addRisk("%s stops serving reads, and can return only by a resync", member.Name)

	view := p.status.findStandbyView(member.ID)
	if view == nil {
		return
	}
	keptBytes := p.next.Policy.History.Bytes
	for _, other := range p.status.primary.Primary.Standbys {
		if other.Member != member.ID {
			keptBytes = max(keptBytes, other.HeldBytes)
		}
	}
	p.FreeBytes = new(max(view.HeldBytes-keptBytes, 0))
}

func (p planner) countEligibleInSite(site string) int {
	count := 0
	for _, member := range p.next.Members {
		if member.Site == site && member.CanEnterCommitSet() {
			count++
		}
	}
	return count
}

func (p planner) describeSite(site string) {
	p.Site = &SitePlan{Name: site, Members: []SiteMember{}}
	for index := range p.next.Members {
		if member := &p.next.Members[index]; member.Site == site && !member.Retiring {
			view := p.status.findStandbyView(member.ID)
			p.Site.Members = append(p.Site.Members, SiteMember{
				Name: member.Name, Role: p.next.GetRole(member), Disconnected: view != nil && !view.Connected,
			})
		}
	}
}

// describeWitnesses describes the group once every learner has a vote.
func (p planner) describeWitnesses() {
	count := len(p.next.Witnesses)
	p.addNote("the group has %d witnesses, and tolerates the loss of %d", count, (count-1)/2)
	for _, finding := range CheckWitnessPlacement(p.next) {
		p.addNote("%s", finding.Message)
	}
	if p.change.Kind == topology.KindRemoveWitness {
		p.addRisk("%s loses its vote, and can return only as a new witness", p.change.Name)
		p.addNote("update [[witnesses]] in each config.toml: a process whose disk is empty needs a current witness there, other than itself")
	}
}

func (p planner) describePolicy() {
	previous, next := p.previous.Policy, p.next.Policy
	if next.SyncStandbys < previous.SyncStandbys {
		p.addRisk("a write is saved with %d copies instead of %d", next.SyncStandbys+1, previous.SyncStandbys+1)
	}
	if next.SyncStandbys > previous.SyncStandbys {
		p.addNote("writes wait until %d standbys have caught up", next.SyncStandbys)
		if weakness := placement.FindWeakness(p.next); weakness != "" && p.next.Log != ids.DefaultLog {
			p.addNote("%s", weakness)
		}
	}
	p.describeSyncSites()
	if next.MaxHoldBytes > 0 && (previous.MaxHoldBytes == 0 || next.MaxHoldBytes < previous.MaxHoldBytes) {
		p.addRisk("a standby that falls more than %s behind needs a resync", units.FormatBytes(next.MaxHoldBytes))
	}
	if next.MaxBytes > 0 && next.MaxBytes != previous.MaxBytes {
		p.addNote("appends are refused while the history window has more than %s", units.FormatBytes(next.MaxBytes))
	}
	if !next.History.Includes(previous.History) {
		p.addRisk("records outside the new history window are deleted")
		if p.status.primary != nil && next.History.Bytes > 0 {
			p.FreeBytes = new(max(getRetainedBytes(p.status.primary)-next.History.Bytes, 0))
		}
	}
}

func (p planner) describeMemberHistory() {
	previous, next := p.previous.FindMemberByName(p.change.Name).History, p.next.FindMemberByName(p.change.Name).History
	if previous != nil && (next == nil || !next.Includes(*previous)) {
		p.addRisk("%s deletes the records outside its new history window", p.change.Name)
	}
}

func (p planner) describeTrim() {
	switch keepers := listMembersKeeping(p.next, p.change.Offset); {
	case p.next.Policy.Archive.URL != "" && p.next.ForcedTrimOffset < p.change.Offset:
		p.addRisk("the nodes release the records before offset %d that no history window covers; the archive still serves them until archive_age, "+
			"and --allow-history-loss hides them there too", p.change.Offset)
	case len(keepers) == 0:
		p.addRisk("the records before offset %d become unreadable on every node", p.change.Offset)
	default:
		p.addRisk("the records before offset %d become unreadable, except those in the history window of %s; "+
			"--allow-history-loss discards those too", p.change.Offset, formatNames(keepers))
	}
	if p.previous.IsStartOver(p.change) {
		p.addRisk("the log holds PostgreSQL WAL, so no existing base backup can be restored afterwards")
	}
	primary := p.status.primary
	if primary == nil || p.change.Offset <= primary.Report.First.Offset {
		return
	}
	// The index of another process is not available, so assume records of equal size.
	first, end := primary.Report.First.Offset, max(primary.Report.End.Offset, p.change.Offset)
	p.FreeBytes = new(int64(float64(getRetainedBytes(primary)) * float64(p.change.Offset-first) / float64(end-first)))
}

func (p planner) describeSwitchover() {
	target := p.next.FindMember(p.next.SwitchoverTarget)
	if target == nil {
		return
	}
	if !p.next.IsInCommitSet(target.ID) {
		p.addNote("%s is not synchronous: it catches up and enters the synchronous set first", target.Name)
	}
	if site := p.next.FindMember(p.next.Primary().Member).Site; site != target.Site {
		p.addNote("the primary moves from site %s to site %s", site, target.Site)
	}
}

func (p planner) describeOverride() {
	// Halted witnesses turn the override into an adoption, which appoints nobody.
	if p.Evidence == nil {
		p.addRisk("the witnesses continue from a data node's configuration; any later epoch that no reachable node knows is lost, and so may be the records saved in it")
		if p.GivesUpEpochs {
			p.addRisk("this gives up epochs that a data node has or may have, which --trust-disks refuses to do")
		} else if p.change.Kind == topology.KindAllowDataLoss {
			p.addNote("--trust-disks does the same now, and is refused if a data node with the lost epochs stops answering")
		}
		if p.next.ForcedTerm != p.previous.ForcedTerm && p.next.Primary() != p.previous.Primary() {
			p.addRisk("that configuration follows an override, which gave up any record that %s has saved since", p.previous.FindMember(p.previous.Primary().Member).Name)
		}
		if diverged := listMembersOfOtherOverrides(p.status, p.next); len(diverged) > 0 {
			p.addRisk(otherOverrideRisk, formatNames(diverged))
		}
		return
	}
	evidence := p.Evidence
	if evidence.KnownSavedOffset > evidence.EndOffset {
		p.addRisk("at least %d saved records are lost: offset %d was saved, and the log of %s ends at offset %d",
			evidence.KnownSavedOffset-evidence.EndOffset, evidence.KnownSavedOffset, evidence.Appointee, evidence.EndOffset)
	}
	switch {
	case p.change.Kind == topology.KindTrustDisks && p.next.ForcedEnd.Position > 0:
		p.addRisk("the log of %s is cut at its damage; if the other disks were restored from older images, records saved from offset %d on are lost", evidence.Appointee, evidence.EndOffset)
	case p.change.Kind == topology.KindTrustDisks:
		p.addRisk("if the disk of %s was restored from an older image, records saved from offset %d on are lost", evidence.Appointee, evidence.EndOffset)
	default:
		p.addRisk("any record saved from offset %d on is lost, and its offset is used again", evidence.EndOffset)
	}
	if warning := cmp.Or(describeLivePrimary(p.status), describeSilentPrimary(p.status)); warning != "" {
		p.addRisk("%s", warning)
	}
	if appointee := p.status.FindMember(evidence.Appointee); appointee != nil && appointee.node != nil && appointee.node.Report.Damaged {
		p.addRisk("the log of %s is damaged; only its damaged batches, which 'epochlog verify' lists, need another node", evidence.Appointee)
	}
	if reverted := p.next.TrimOffset; reverted < min(p.previous.TrimOffset, evidence.EndOffset) {
		p.addNote("the trim before offset %d is undone, because %s may lack the records that preceded it; the log is trimmed before offset %d again",
			p.previous.TrimOffset, evidence.Appointee, reverted)
	} else if reverted > p.next.ForcedTrimOffset && !version.GateAppliedOffsets.IsOpen(p.previous.GetActiveVersion()) &&
		(evidence.EndOffset < evidence.KnownSavedOffset || evidence.EndOffset <= p.previous.TrimOffset) {
		p.addRisk("the upgrade is not finalized, so the trim stays and deletes the records before offset %d, although %s may lack the snapshot that preceded it; "+
			"to keep them, copy its data_directory first", reverted, evidence.Appointee)
	}
	p.describeSurvivingHistory(evidence.EndOffset)
	p.addNote("a node that returns quarantines the log that diverges from the new term")
	if countSpareMembers(p.status, p.next) < 0 {
		p.addNote("writes resume once %d sync-eligible members are available; now: %s",
			p.next.Policy.SyncStandbys+1, formatNames(listUsableMembers(p.status, p.next)))
		p.addNote("with the pattern '*' as --log, this command also lowers sync_standbys to what they can meet")
	}
	if countMissingSites(p.status, p.next) > 0 {
		p.addNote("sync_sites stays %d, so writes wait until standbys run in that many sites, or until you lower it", p.next.Policy.SyncSites)
	}
}
