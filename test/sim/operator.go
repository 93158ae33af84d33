package sim

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/retention"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/witness"
)

const (
	maxNodeHosts    = 9
	maxWitnessHosts = 7
)

// operation is an operator's request, and what became of it.
type operation struct {
	change topology.Change
	// isAnswered is true once result and err are set.
	isAnswered bool
	result     witness.Result
	err        error
	// submissionCount counts the witnesses that were given the request.
	submissionCount int
	isCommitted     bool
	// disks is what the nodes stored when the request was made.
	disks diskSurvey
}

// isDenied reports whether the operator was told that nothing will come of it.
func (o *operation) isDenied() bool {
	isRefused := o.err != nil && !errors.Is(o.err, witness.ErrOutcomeUnknown)
	return o.submissionCount == 1 && (isRefused || o.result.AlreadyDone && !o.isCommitted)
}

// submitChange sends a change to a running witness.
func (s *logSimulation) submitChange(target *host, change topology.Change) *operation {
	change.Log, change.Request, change.Actor = s.id, ids.RequestID("request-"+strconv.Itoa(len(s.operations))), "operator"
	submitted := &operation{change: change, disks: s.surveyDisks()}
	s.operations[change.Request] = submitted
	s.submitOperation(target, submitted)
	return submitted
}

func (s *logSimulation) submitOperation(target *host, submitted *operation) {
	w, change := target.getWitness(), submitted.change
	submitted.submissionCount++
	s.trace(target, "is asked to %s %s%s%s %s %s (%s)", change.Kind, change.Name, change.Member.Name, change.Witness.Name, change.Key, change.Value, change.Request)
	w.runStep(func() {
		epochAtStart := s.getNewest().Epoch
		_, err := w.core.Submit(w.readClock(), witness.Request{Change: change}, func(result witness.Result, err error) {
			if !w.hasEnded {
				w.checkState()
				s.trace(target, "answers %s: already done %v, error %v", change.Request, result.AlreadyDone, err)
				submitted.isAnswered, submitted.result, submitted.err = true, result, err
				s.checkAnswer(w, submitted, epochAtStart)
			}
		})
		w.exitOnError(err)
	})
}

func (s *logSimulation) checkAnswer(w *witnessShell, answered *operation, epochAtStart ids.Epoch) {
	if current := answered.result.Current; current != nil && answered.change.Kind == topology.KindCreateLog {
		s.checkCreationAnswer(w, answered, current)
	} else if current != nil {
		s.checkConfiguration(w.process, current)
		if current.Epoch < epochAtStart {
			s.fail(checkOperators, "%s answered from epoch %d a request that was made in epoch %d", w.boot, current.Epoch, epochAtStart)
		}
	}
	switch {
	case answered.isDenied() && answered.isCommitted:
		s.fail(checkOperators, "%s is committed, and the operator was told: %v", answered.change.Request, answered.err)
	case answered.err == nil && !answered.result.AlreadyDone && !answered.isCommitted:
		s.fail(checkOperators, "%s was reported done, and is not committed", answered.change.Request)
	case errors.Is(answered.err, witness.ErrOutcomeUnknown):
		s.count("operator's outcome unknown")
	}
}

// checkOperation runs when a change is committed.
func (s *logSimulation) checkOperation(change topology.Change) {
	isOverride := change.Kind.IsRecovery() && s.operations[change.Request] != nil
	if change.Kind.GetOrigin() != topology.OriginOperator && !isOverride {
		return
	}
	requested := s.operations[change.Request]
	if requested == nil {
		s.checkMove(change)
		return
	}
	if requested.isCommitted || requested.isDenied() {
		s.fail(checkOperators, "%s (%s) was committed twice, or after a refusal", change.Request, change.Kind)
	}
	requested.isCommitted = true
}

// getRequestSurvey returns what the nodes stored when change was requested. The witnesses' own changes take the present.
func (s *logSimulation) getRequestSurvey(change topology.Change) diskSurvey {
	if requested := s.operations[change.Request]; requested != nil {
		return requested.disks
	}
	return s.surveyDisks()
}

func (s *simulation) drawRunningWitness() *host {
	return drawElement(s.random, selectElements(s.hosts, func(h *host) bool { return h.getWitness() != nil })...)
}

// submitAnywhere sends a change to a random witness, and sometimes repeats it
// at another, as a client does after a timeout.
func (s *logSimulation) submitAnywhere(change topology.Change) {
	target := s.drawRunningWitness()
	if target == nil {
		return
	}
	if change.IsClusterWide() || change.Key == "sync_eligible" {
		s = s.defaultLog
	}
	change.AllowHistoryLoss = s.drawChance(0.3)
	submitted := s.submitChange(target, s.attachCopies(change))
	if s.drawChance(0.2) {
		s.schedule(s.drawScale(time.Millisecond, 2*time.Second), func() {
			if other := s.drawRunningWitness(); other != nil && !s.isHealed && !submitted.isDenied() {
				s.submitOperation(other, submitted)
			}
		})
	}
}

// attachCopies adds the reports of the nodes that answer, as the witness's HTTP server does.
func (s *logSimulation) attachCopies(change topology.Change) topology.Change {
	newest := s.getNewest()
	_, isFound := newest.FindHistorySubject(change)
	if !isFound {
		if change.Kind == topology.KindRemoveStandby || change.Kind == topology.KindSetMember && change.Key == "history" {
			change.IfEpoch = newest.Epoch // In a later epoch it may need evidence. The server ties every change to its epoch.
		}
		return change
	}
	return s.collectReports().AttachCopies(&newest.Configuration, change)
}

// collectReports returns what an operator's command learns now.
func (s *logSimulation) collectReports() *retention.Reports {
	newest := s.getNewest()
	reports := &retention.Reports{Configuration: &newest.Configuration, Nodes: map[ids.MemberID]*wire.NodeStatus{}}
	for _, member := range newest.Members {
		if n := s.getNode(s.getMemberHost(member.ID)); n != nil && !n.isPaused {
			status := new(n.getStatus())
			if reports.Nodes[member.ID] = status; status.Primary != nil && status.Term == newest.Term {
				reports.Primary = status.Primary
			}
		}
	}
	return reports
}

// operatorActions are the actions that an operator may take. Each seed enables some.
var operatorActions = []action{
	{"add standby", runOnDefaultLog((*logSimulation).addStandby)},
	{"remove member", func(s *logSimulation) { s.changeMember(topology.KindRemoveStandby, s.drawNode()) }},
	{"resync member", func(s *logSimulation) { s.changeMember(topology.KindResyncStandby, s.drawNode()) }},
	{"retire primary", func(s *logSimulation) { s.changeMember(topology.KindRemoveStandby, s.getPrimaryHost()) }},
	{"switchover", func(s *logSimulation) { s.changeMember(topology.KindRequestSwitchover, s.drawNode()) }},
	{"drain", runOnDefaultLog((*logSimulation).drainRandomNode)},
	{"change member with its own window", (*logSimulation).changeHistoryKeeper},
	{"set member", (*logSimulation).setMember},
	{"set sync_standbys", (*logSimulation).setSyncStandbys},
	{"set policy", (*logSimulation).setPolicy},
	{"trim", (*logSimulation).trimLog},
	{"pause failover", (*logSimulation).pauseFailover},
	{"add witness", runOnDefaultLog((*logSimulation).addWitness)},
	{"remove witness", runOnDefaultLog((*logSimulation).removeWitness)},
}

func (s *logSimulation) changeMember(kind topology.Kind, target *host) {
	s.submitAnywhere(topology.Change{Kind: kind, Name: target.Name})
}

func (h *host) describeMember(isSyncEligible bool) topology.Member {
	return topology.Member{Name: h.Name, Site: formatSite(h.site), Address: h.Address, SyncEligible: isSyncEligible}
}

func (h *host) describeWitness() topology.Witness {
	return topology.Witness{Name: h.Name, Site: formatSite(h.site), Address: h.Address}
}

// addStandby adds a new node, a removed one with its old disk, or a new machine
// under the name of a removed one that may still be running.
func (s *logSimulation) addStandby() {
	nodes := s.listHosts(kindNode)
	added := drawElement(s.random, selectElements(nodes, func(h *host) bool { return s.getNewest().FindMemberByName(h.Name) == nil })...)
	if len(nodes) < maxNodeHosts && (added == nil || s.drawChance(0.5)) {
		name := fmt.Sprintf("n%d", len(nodes)+1)
		if added != nil && s.drawChance(0.7) {
			name = added.Name
			s.count("name of a removed node was reused")
		}
		added = s.addHost(kindNode, name, s.random.IntN(s.siteCount))
		s.scheduleRestart(added)
	}
	if added != nil {
		member := added.describeMember(s.drawChance(0.8))
		if s.drawChance(0.3) {
			member.History = new(drawOwnWindow(s.random))
		}
		s.submitAnywhere(topology.Change{Kind: topology.KindAddStandby, Member: member})
	}
}

func (s *logSimulation) setMember() {
	change := topology.Change{Kind: topology.KindSetMember, Name: s.drawNode().Name, Key: "sync_eligible", Value: drawElement(s.random, "true", "true", "false")}
	if s.drawChance(0.4) {
		change.Key, change.Value = "history", drawElement(s.random, "default", "default", "8KiB", "64KiB", "until_trim", "5s", "1h")
	}
	s.submitAnywhere(change)
}

// drawHistoryKeeper returns a member that has its own window, or else any node.
func (s *logSimulation) drawHistoryKeeper() *host {
	if keepers := selectElements(s.getNewest().Members, func(member topology.Member) bool { return member.History != nil }); len(keepers) > 0 {
		return s.getMemberHost(drawElement(s.random, keepers...).ID)
	}
	return s.drawNode()
}

func (s *logSimulation) changeHistoryKeeper() {
	change := topology.Change{Kind: drawElement(s.random, topology.KindRemoveStandby, topology.KindResyncStandby, topology.KindSetMember), Name: s.drawHistoryKeeper().Name}
	if change.Kind == topology.KindSetMember {
		change.Key, change.Value = "history", drawElement(s.random, "default", "4KiB", "2s")
	}
	s.submitAnywhere(change)
}

func (s *logSimulation) setSyncStandbys() {
	count := s.random.IntN(4)
	s.mayHaveSingleCopy = s.mayHaveSingleCopy || count == 0 && !s.hasLostDisk
	if count > 0 || s.mayHaveSingleCopy {
		s.submitAnywhere(topology.Change{Kind: topology.KindSetPolicy, Key: "sync_standbys", Value: strconv.Itoa(count)})
	}
}

func (s *logSimulation) setPolicy() {
	setting := drawElement(s.random, [][2]string{
		{"sync_timeout", "200ms"}, {"sync_timeout", "1s"}, {"failure_timeout", "300ms"}, {"failure_timeout", "2s"},
		{"history_bytes", "1B"}, {"history_bytes", "16KiB"}, {"history_age", "2s"}, {"history_until_trim", "true"},
		{"max_hold_bytes", "0"}, {"max_hold_bytes", "2KiB"}, {"max_hold_bytes", "8KiB"}, {"max_record_bytes", "100"}, {"max_record_bytes", "1MiB"},
		{"segment_bytes", "1KiB"}, {"segment_bytes", "32KiB"},
		{"wan_compression", "true"}, {"wan_compression", "false"}, {"site_relay", "true"}, {"site_relay", "false"},
	}...)
	s.submitAnywhere(topology.Change{Kind: topology.KindSetPolicy, Key: setting[0], Value: setting[1]})
}

func (s *logSimulation) trimLog() {
	offset := s.getNewestTimeline().getSavedOffset() + 2
	s.submitAnywhere(topology.Change{Kind: topology.KindTrim, Offset: offset - min(offset, ids.Offset(s.random.IntN(50)))})
}

func (s *logSimulation) pauseFailover() {
	until := startTime.Add(s.now + s.drawDuration(0, 5*time.Second))
	s.submitAnywhere(topology.Change{Kind: topology.KindPauseFailover, Until: until})
}

func (s *logSimulation) addWitness() {
	witnesses := s.listHosts(kindWitness)
	added := drawElement(s.random, selectElements(witnesses, func(h *host) bool { return s.getNewest().FindWitnessByName(h.Name) == nil })...)
	if len(witnesses) < maxWitnessHosts && (added == nil || s.drawChance(0.5)) {
		added = s.addHost(kindWitness, fmt.Sprintf("w%d", len(witnesses)+1), s.random.IntN(s.siteCount))
		s.scheduleRestart(added)
	}
	if added != nil {
		added.issueCertificate()
		s.submitAnywhere(topology.Change{Kind: topology.KindAddWitness, Witness: added.describeWitness()})
	}
}

// removeWitness is tied to an epoch, so that the fault model can tell when it
// can no longer take effect.
func (s *logSimulation) removeWitness() {
	newest := s.getNewest()
	hasRegressed := func(listed topology.Witness) bool { return s.hostsByAddress[listed.Address].disk.hasWitnessRegressed }
	if !slices.ContainsFunc(newest.Witnesses, hasRegressed) {
		s.witnessRemovalEpoch = newest.Epoch
		s.submitAnywhere(topology.Change{Kind: topology.KindRemoveWitness, Name: drawElement(s.random, newest.Witnesses...).Name, IfEpoch: newest.Epoch})
	}
}

// overrideFailover keeps trying for a while, since the witnesses refuse it
// unless a majority finds the primary unreachable.
func (s *logSimulation) overrideFailover(kind topology.Kind) {
	term := s.getNewest().Term
	for attempt := range 4 {
		s.schedule(time.Duration(attempt)*s.getNewest().FailureTimeout/2, func() {
			if s.getNewest().Term == term && !s.isHealed {
				s.submitAnywhere(topology.Change{Kind: kind})
			}
		})
	}
}
