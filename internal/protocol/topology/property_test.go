package topology

import (
	"encoding/json"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

func TestFailoverNeedsAMajorityOfThisEpoch(t *testing.T) {
	base := newRunningConfiguration(t)
	rapid.Check(t, func(t *rapid.T) {
		current := base.clone()
		current.Epoch = 5
		current.Witnesses = current.Witnesses[:rapid.IntRange(1, 5).Draw(t, "witnessCount")]
		for index := 1; index < len(current.Witnesses); index++ {
			current.Witnesses[index].Learner = rapid.IntRange(0, 3).Draw(t, "learner") == 0
		}
		votes := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Vote {
			return Vote{Witness: ids.WitnessID(rapid.IntRange(5, 11).Draw(t, "witness")), Epoch: rapid.SampledFrom([]ids.Epoch{5, 5, 5, 4, 6}).Draw(t, "epoch")}
		}), 0, 15).Draw(t, "votes")

		// The oracle strikes each valid voter off a list, and compares the two sides.
		silent := map[ids.WitnessID]bool{}
		for _, witness := range current.Witnesses {
			if !witness.Learner {
				silent[witness.ID] = true
			}
		}
		voterCount := len(silent)
		for _, vote := range votes {
			if vote.Epoch == 5 {
				delete(silent, vote.Witness)
			}
		}
		expected := voterCount-len(silent) > len(silent)

		_, err := Apply(current, Change{Kind: KindFailover, IfEpoch: 5, Successor: current.CommitSet[1], Evidence: &Evidence{Votes: votes}})
		if (err == nil) != expected {
			t.Fatalf("Apply returned %v; expected acceptance = %v", err, expected)
		}
	})
}

func TestRecoveryAppointsTheBestLog(t *testing.T) {
	current := newRunningConfiguration(t)
	rapid.Check(t, func(t *rapid.T) {
		evidence := &Evidence{RecordedSaved: ids.Offset(rapid.IntRange(0, 2).Draw(t, "recorded"))}
		for member := range ids.MemberID(5) {
			report := drawReport(t, Process{Member: member + 1, Boot: "restarted", Disk: ids.UpgradedDisk})
			report.Healthy = true
			evidence.Reports = append(evidence.Reports, report)
		}

		// The oracle takes the first undamaged log that no other log exceeds, apart from damaged ones without a record.
		commitSet, saved := evidence.Reports[:3], evidence.RecordedSaved
		for _, report := range evidence.Reports {
			saved = max(saved, report.Saved.Offset)
		}
		index := slices.IndexFunc(commitSet, func(candidate Report) bool {
			return !candidate.Damaged && !slices.ContainsFunc(commitSet, func(other Report) bool {
				isIgnored := other.Damaged && other.End.Offset == 0
				return !isIgnored && (other.LastTerm > candidate.LastTerm || other.LastTerm == candidate.LastTerm && other.End.Position > candidate.End.Position)
			})
		})
		isExpected := index >= 0 && commitSet[index].End.Offset >= saved && commitSet[0].Confirmed && commitSet[1].Confirmed && commitSet[2].Confirmed

		next, err := Apply(current, completeChange(current, Change{Kind: KindRecover, Evidence: evidence}))
		if (err == nil) != isExpected {
			t.Fatalf("Apply returned %v; expected acceptance = %v", err, isExpected)
		}
		if err == nil && (next.Primary() != commitSet[index].Process || next.CommitSet[1].Boot != "" || next.CommitSet[2].Boot != "") {
			t.Fatalf("the commit set is %v; expected only member %d with a boot ID", next.CommitSet, index+1)
		}
	})
}

func drawReport(t *rapid.T, process Process) Report {
	isMostlyTrue := rapid.SampledFrom([]bool{true, true, true, true, true, false})
	end := rapid.IntRange(0, 4).Draw(t, "end")
	return Report{
		Process: process, Confirmed: isMostlyTrue.Draw(t, "confirmed"), Healthy: isMostlyTrue.Draw(t, "healthy"), Damaged: !isMostlyTrue.Draw(t, "intact"),
		LastTerm: ids.Term(rapid.IntRange(0, 2).Draw(t, "lastTerm")),
		End:      ids.Point{Position: ids.Position(end), Offset: ids.Offset(end)},
		Saved:    ids.Point{Offset: ids.Offset(rapid.IntRange(0, end/2).Draw(t, "saved"))},
	}
}

func drawChange(t *rapid.T, current *View) Change {
	name := rapid.SampledFrom([]string{"main-1", "main-2", "main-3", "east-1", "west-1", "spare", "w1", "w2", "w6"}).Draw(t, "name")
	processes := rapid.Custom(func(t *rapid.T) Process {
		if rapid.Bool().Draw(t, "isInCommitSet") {
			return rapid.SampledFrom(current.CommitSet).Draw(t, "process")
		}
		return Process{Member: rapid.SampledFrom(current.Members).Draw(t, "member").ID, Boot: "new"}
	})
	change := Change{
		Kind: rapid.SampledFrom(listKinds()).Draw(t, "kind"), Log: current.Log, Name: name,
		HasOtherLogs: rapid.Bool().Draw(t, "hasOtherLogs"), AllowHistoryLoss: rapid.Bool().Draw(t, "allowHistoryLoss"),
		Placement: rapid.SampledFrom([]Placement{{}, {IsAll: true}, {HomeSite: "east"}, {Replicas: map[string]int{"main": 3}}}).Draw(t, "placement"),
		Member:    Member{Name: name, Site: "east", Address: name + ":7400", SyncEligible: true, Replaces: "main-3"},
		Witness:   Witness{ID: rapid.SampledFrom(current.Witnesses).Draw(t, "witness").ID, Name: name, Site: "east", Address: name + ":7400"},
		Key:       rapid.SampledFrom([]string{"sync_standbys", "sync_eligible", "history"}).Draw(t, "key"),
		Value:     rapid.SampledFrom([]string{"0", "1", "2", "3", "7d", "", CancelRebalance}).Draw(t, "value"),
		Offset:    ids.Offset(rapid.IntRange(0, 5).Draw(t, "offset")),
		Until:     rapid.SampledFrom([]time.Time{{}, {}, testTime.Add(time.Hour)}).Draw(t, "until"),
		Successor: processes.Draw(t, "successor"), Revocation: Revocation{Name: name}, Evidence: &Evidence{},
		CommitSet: append(current.CommitSet[:1:1], rapid.SliceOfN(processes, current.Policy.SyncStandbys, current.Policy.SyncStandbys).Draw(t, "standbys")...),
	}
	for _, member := range current.Members {
		change.Evidence.Reports = append(change.Evidence.Reports, drawReport(t, Process{Member: member.ID, Boot: "restarted", Disk: ids.UpgradedDisk}))
	}
	return completeChange(current, change)
}

func TestRandomChangesKeepTheInvariants(t *testing.T) {
	for _, first := range []*View{newRunningConfiguration(t), newTestLog(t)} {
		rapid.Check(t, func(t *rapid.T) {
			current := first
			for range 100 {
				// A deletion ends all changes, so it is checked and dropped.
				if next := applyAndCheck(t, current, drawChange(t, current)); next != nil && !next.IsDeleted {
					current = next
				}
			}
		})
	}
}

func FuzzApply(f *testing.F) {
	paths, _ := filepath.Glob("testdata/scenarios/*")
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			f.Fatal(err)
		}
		for line := range strings.Lines(string(text)) {
			if strings.HasPrefix(line, "{") {
				f.Add([]byte(line))
			}
		}
	}
	current := newRunningConfiguration(f)
	f.Fuzz(func(t *testing.T, data []byte) {
		var change Change
		if json.Unmarshal(data, &change) == nil && change.Kind != KindAdopt {
			applyAndCheck(t, current, completeChange(current, change))
		}
	})
}

type failureReporter interface {
	Fatalf(format string, arguments ...any)
}

// applyAndCheck returns nil if the change is not accepted.
func applyAndCheck(t failureReporter, current *View, change Change) *View {
	before, _ := json.Marshal(current)
	next, err := Apply(current, change)
	if after, _ := json.Marshal(current); string(before) != string(after) {
		t.Fatalf("%s modified its argument", change.Kind)
	}
	if _, isRefusal := errors.AsType[*RefusalError](err); isRefusal || errors.Is(err, ErrAlreadyDone) {
		return nil
	} else if err = errors.Join(err, next.Validate()); err != nil {
		t.Fatalf("%s: %v", change.Kind, err)
	}
	for invariant, holds := range evaluateInvariants(current, next, change) {
		if !holds {
			t.Fatalf("%s broke the invariant %q:\n%s%s", change.Kind, invariant, formatConfiguration(current), formatConfiguration(next))
		}
	}
	return next
}

func evaluateInvariants(current, next *View, change Change) map[string]bool {
	kind := change.Kind
	isAppointment := kind == KindFailover || kind == KindSwitchover || kind == KindRecover || kind.IsOverride()
	repeated := change
	repeated.IfEpoch = 0
	_, repeatError := Apply(next, repeated)
	commitSetNames := slices.Compact(slices.Sorted(slices.Values(next.ListCommitSetNames())))
	return map[string]bool{
		"the epoch grows by one":                         next.Epoch-next.SkippedEpochCount == current.Epoch-current.SkippedEpochCount+1,
		"only an override skips epochs":                  kind.IsOverride() && next.Epoch > current.Epoch+1 || !kind.IsOverride() && next.Epoch == current.Epoch+1,
		"only an appointment starts a term":              isAppointment && next.Term == ids.Term(next.Epoch) || !isAppointment && next.Term == current.Term && next.Primary() == current.Primary(),
		"only the primary changes the commit set":        isAppointment || kind == KindSetCommitSet || slices.Equal(next.CommitSet, current.CommitSet),
		"the commit set never shrinks by itself":         len(next.CommitSet) == len(current.CommitSet) || len(next.CommitSet) == next.Policy.SyncStandbys+1,
		"commit set members are distinct":                len(commitSetNames) == len(next.CommitSet),
		"only data loss promotes outside the commit set": kind == KindAllowDataLoss || current.IsInCommitSet(next.Primary().Member),
		"a failover promotes a named process":            kind != KindFailover && kind != KindSwitchover || slices.Contains(current.CommitSet[1:], next.Primary()),
		"one voter changes at a time":                    max(next.CountVoters()-current.CountVoters(), current.CountVoters()-next.CountVoters()) <= 1,
		"an operator's repeat is already done":           kind.GetOrigin() != OriginOperator || isAppointment || errors.Is(repeatError, ErrAlreadyDone),
		"the change has a summary":                       NewHistoryEntry(current, next, change).Summary != "",
		"an operator keeps the set satisfiable":          kind.GetOrigin() != OriginOperator || isAppointment || next.countCommitSetCandidates() >= min(current.countCommitSetCandidates(), next.Policy.SyncStandbys+1),
		"no member ID is reused": !slices.ContainsFunc(next.Members, func(member Member) bool {
			return current.FindMember(member.ID) == nil && uint64(member.ID) < current.NextID || uint64(member.ID) >= next.NextID
		}),
		"the commit set is active, and holds every retiring member": !slices.ContainsFunc(next.Members, func(member Member) bool {
			return next.IsInCommitSet(member.ID) && member.State != StateActive
		}),
		"only `default` changes the cluster": current.Log == ids.DefaultLog || next.Equal(&current.Cluster),
		"a log keeps its ID and name":        next.Log == current.Log && next.Name == current.Name,
		"every member is a node": !slices.ContainsFunc(next.Members, func(member Member) bool {
			node := next.FindNode(member.Name)
			return node == nil || node.Site != member.Site || node.Address != member.Address
		}),
		"a member leaves only for a tombstone, and not while it drains": !slices.ContainsFunc(current.Members, func(member Member) bool {
			return next.FindMemberByName(member.Name) == nil && (next.FindTombstone(member.Name) == nil || member.IsDraining)
		}),
		"a move names two members": !slices.ContainsFunc(next.Members, func(member Member) bool {
			return member.Replaces != "" && (next.FindMemberByName(member.Replaces) == nil || member.Replaces == member.Name)
		}),
		"no member has a tombstone": !slices.ContainsFunc(next.Members, func(member Member) bool { return next.FindTombstone(member.Name) != nil }),
	}
}

func listKinds() []Kind {
	return slices.Concat(slices.Sorted(maps.Keys(logRules)), slices.Sorted(maps.Keys(viewRules)))
}
