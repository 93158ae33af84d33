package topology

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

var testTime = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// newTestGenesis returns members 1 to 3 in main, 4 in east and 5 in west, of
// which only 5 is not sync-eligible, and witnesses 6 to 10.
func newTestGenesis(t testing.TB) *View {
	t.Helper()
	var members []Member
	for _, name := range []string{"main-1", "main-2", "main-3", "east-1", "west-1"} {
		members = append(members, Member{Name: name, Site: name[:4], Address: name + ":7400", SyncEligible: name != "west-1"})
	}
	var witnesses []Witness
	for _, name := range []string{"w1", "w2", "w3", "w4", "w5"} {
		witnesses = append(witnesses, Witness{Name: name, Site: "main", Address: name + ":7400"})
	}
	genesis, err := NewGenesis("cluster", members, witnesses, NewPolicy(HistoryWindow{UntilTrim: true}))
	if err != nil {
		t.Fatal(err)
	}
	return genesis
}

// newRunningConfiguration returns term 1, whose commit set has boot IDs a, b and c.
func newRunningConfiguration(t testing.TB) *View {
	t.Helper()
	running := newTestGenesis(t)
	running.Term, running.CommitSet = 1, []Process{{Member: 1, Boot: "a"}, {Member: 2, Boot: "b"}, {Member: 3, Boot: "c"}}
	return running
}

// completeChange supplies the epoch, proposer and unanimous votes that a test left out.
func completeChange(current *View, change Change) Change {
	change.Time = testTime
	if change.IfEpoch == 0 {
		change.IfEpoch = current.Epoch
	}
	if change.Proposer == (Process{}) {
		change.Proposer = current.Primary()
	}
	if change.Evidence != nil && change.Evidence.Votes == nil {
		for _, witness := range current.Witnesses {
			change.Evidence.Votes = append(change.Evidence.Votes, Vote{Witness: witness.ID, Epoch: current.Epoch})
		}
	}
	return change
}

// TestScenarios runs the files in testdata, each from newRunningConfiguration.
// "apply" takes one change on each line, and "show" prints the configuration.
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata/scenarios", func(t *testing.T, path string) {
		current := newRunningConfiguration(t)
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			if data.Cmd == "show" {
				return formatConfiguration(current)
			}
			var output strings.Builder
			for line := range strings.Lines(data.Input) {
				var change Change
				if err := json.Unmarshal([]byte(line), &change); err != nil {
					t.Fatal(err)
				}
				next, err := Apply(current, completeChange(current, change))
				switch {
				case errors.Is(err, ErrAlreadyDone):
					output.WriteString("already done\n")
				case err != nil:
					fmt.Fprintf(&output, "refused: %v\n", err)
				default:
					fmt.Fprintf(&output, "epoch %d: %s\n", next.Epoch, NewHistoryEntry(current, next, change).Summary)
					current = next
				}
			}
			return output.String()
		})
	})
}

func formatConfiguration(c *View) string {
	var entries []string
	for _, process := range c.CommitSet {
		entries = append(entries, fmt.Sprintf("{%d %s}", process.Member, process.Boot))
	}
	text := fmt.Sprintf("term %d, forced term %d, trim offset %d, switchover target %d, commit set %v\n",
		c.Term, c.ForcedTerm, c.TrimOffset, c.SwitchoverTarget, entries)
	for _, member := range c.Members {
		text += fmt.Sprintf("%d %s %s\n", member.ID, member.Name, c.GetRole(&member))
	}
	for _, tombstone := range c.Tombstones {
		text += fmt.Sprintf("%d %s removed in epoch %d\n", tombstone.Member.ID, tombstone.Member.Name, tombstone.Removed)
	}
	return text
}

func TestGenesisPrefersThePrimarySite(t *testing.T) {
	var members []Member
	for _, name := range []string{"main-1", "east-1", "east-2", "main-2"} {
		members = append(members, Member{Name: name, Site: name[:4], Address: name + ":1", SyncEligible: true})
	}
	witnesses, policy := []Witness{{Name: "w", Site: "main", Address: "w:1"}}, NewPolicy(HistoryWindow{Bytes: 1})
	genesis, err := NewGenesis("cluster", members, witnesses, policy)
	if err != nil {
		t.Fatal(err)
	}
	if actual := strings.Join(genesis.ListCommitSetNames(), " "); actual != "main-1 main-2 east-1" || genesis.Primary().Boot != "" {
		t.Errorf("the commit set is %s: %v", actual, genesis.CommitSet)
	}
	if _, err := NewGenesis("cluster", members[:2], witnesses, policy); err == nil {
		t.Error("two members were accepted with sync_standbys = 2")
	}
	if _, err := NewGenesis("cluster", members, witnesses, NewPolicy(HistoryWindow{})); err == nil {
		t.Error("a policy without a history window was accepted")
	}
}

func TestTombstonesAreBounded(t *testing.T) {
	current := newRunningConfiguration(t)
	var name string
	for index := range MaxTombstones + 10 {
		name = fmt.Sprintf("spare-%d", index)
		for _, change := range []Change{{Kind: KindAddStandby, Member: Member{Name: name, Site: "east", Address: "spare:1"}}, {Kind: KindRemoveStandby, Name: name}} {
			var err error
			if current, err = Apply(current, change); err != nil {
				t.Fatal(err)
			}
		}
	}
	if last := current.FindTombstone(name); len(current.Tombstones) != MaxTombstones || last == nil || last.Member.ID != ids.MemberID(current.NextID-1) {
		t.Errorf("%d tombstones remain, and the latest is %v", len(current.Tombstones), last)
	}
}

func TestFormattedPolicyValuesParse(t *testing.T) {
	current := newRunningConfiguration(t)
	for _, current.Policy.History = range []HistoryWindow{{Bytes: 1<<30 + 1}, {Age: 36 * time.Hour}, {UntilTrim: true}} {
		formattedCount := 0
		for _, key := range PolicyKeys {
			if value := current.FormatPolicyValue(key); value != "" {
				formattedCount++
				if _, err := Apply(current, Change{Kind: KindSetPolicy, Key: key, Value: value}); !errors.Is(err, ErrAlreadyDone) {
					t.Errorf("setting %s to its own value %q returned %v", key, value, err)
				}
			}
		}
		if expected := len(PolicyKeys) - 2; formattedCount != expected {
			t.Errorf("%d keys have a value, expected %d", formattedCount, expected)
		}
	}
}
