package witness

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// scenario runs the files in testdata/scenarios. Each starts with a healthy
// cluster in epoch 3: primary main-1, synchronous standbys main-2 and main-3,
// async standbys east-1 and west-1, and witnesses w1 and w2 in main, w3 and w4
// in east, and w5 in west. w1 leads them. A "run" block has one action on each
// line, and prints the answers and every epoch that was committed.
type scenario struct {
	*cluster
	output       strings.Builder
	printedEpoch ids.Epoch
	backups      map[string]*vfs.Memory
}

func TestScenarios(t *testing.T) {
	t.Parallel()
	datadriven.Walk(t, "testdata/scenarios", func(t *testing.T, path string) {
		s := &scenario{cluster: newHealthyCluster(t, 1), backups: map[string]*vfs.Memory{}}
		s.hosts[s.findLeader()].core.group.node.TransferLeader(uint64(s.genesis.Witnesses[0].ID))
		s.runFor(time.Second)
		s.printedEpoch = s.newest.Epoch
		datadriven.RunTest(t, path, func(_ *testing.T, data *datadriven.TestData) string {
			s.output.Reset()
			for line := range strings.Lines(data.Input) {
				fields := strings.Fields(line)
				s.runAction(fields[0], fields[1:])
				s.printNewEpochs()
			}
			return s.output.String()
		})
	})
}

func (s *scenario) runAction(action string, arguments []string) {
	switch action {
	case "wait": // DURATION
		s.runFor(s.parseDuration(arguments[0]))
	case "status":
		s.output.WriteString(s.formatStatus())
	case "partition": // NAME,... [NAME,...]
		others := s.names
		if len(arguments) > 1 {
			others = strings.Split(arguments[1], ",")
		}
		s.blockLinks(strings.Split(arguments[0], ","), others)
	case "heal":
		clear(s.blocked)
	case "delay": // WITNESS DURATION
		s.hosts[arguments[0]].inboundDelay = s.parseDuration(arguments[1])
	case "log": // NODE LAST_TERM END_OFFSET SAVED_OFFSET
		s.hosts[arguments[0]].node.setLog(ids.Term(s.parseInteger(arguments[1])), ids.Offset(s.parseInteger(arguments[2])), ids.Offset(s.parseInteger(arguments[3])))
	case "provision": // WITNESS SITE
		s.addHost(arguments[0], arguments[1], true)
	case "submit", "dry-run": // WITNESS CHANGE_JSON
		s.printRequest(arguments[0], strings.Join(arguments[1:], " "), action == "dry-run")
	case "churn": // WITNESS COUNT
		s.churnStandby(arguments[0], s.parseInteger(arguments[1]))
	case "lose-epochs":
		s.expectsLostEpochs = true
	default: // NAME...
		for _, name := range arguments {
			s.runHostAction(action, s.hosts[name])
		}
	}
}

func (s *scenario) runHostAction(action string, target *host) {
	switch action {
	case "kill":
		s.killHost(target.Name)
	case "kill-when-appointed":
		s.waitUntil("it is appointed", time.Second, func() bool { return s.newest.Primary() == target.node.report.Process })
		s.killHost(target.Name)
	case "start":
		s.startHost(target.Name)
	case "freeze":
		target.frozen = true
	case "resume":
		s.resumeHost(target.Name)
	case "wipe":
		target.disk = vfs.NewMemory(1)
	case "backup":
		s.backups[target.Name] = target.disk.Clone(1)
	case "restore":
		target.disk = s.backups[target.Name].Clone(1)
	case "damage":
		target.node.report.Damaged = true
	case "hang-flush":
		target.node.report.Healthy = false
	case "recorded":
		fmt.Fprintf(&s.output, "%s: recorded saved offset %d\n", target.Name, target.core.GetStatus().RecordedSavedOffset)
	case "trust-disks":
		wasWaiting, err := target.core.TrustDisks(s.now)
		s.checkWitness(target, err)
		fmt.Fprintf(&s.output, "%s: was waiting: %v\n", target.Name, wasWaiting)
	default:
		s.t.Fatalf("unknown action %q", action)
	}
}

func (s *scenario) parseDuration(text string) time.Duration {
	duration, err := time.ParseDuration(text)
	require.NoError(s.t, err)
	return duration
}

func (s *scenario) parseInteger(text string) int {
	value, err := strconv.Atoi(text)
	require.NoError(s.t, err)
	return value
}

func (s *scenario) printRequest(witness, changeJSON string, dryRun bool) {
	request := Request{DryRun: dryRun}
	require.NoError(s.t, json.Unmarshal([]byte(changeJSON), &request.Change))
	result, err := s.submitRequest(witness, request)
	switch {
	case err != nil:
		fmt.Fprintf(&s.output, "error: %v\n", err)
	case result.AlreadyDone:
		s.output.WriteString("already done\n")
	case dryRun:
		fmt.Fprintf(&s.output, "would be epoch %d: %s\n", result.Current.Epoch, result.Summary)
	}
	if evidence := result.Evidence; evidence != nil {
		fmt.Fprintf(&s.output, "evidence: %d votes, appointee %q ends at offset %d, offset %d is known saved\n",
			len(evidence.Votes), evidence.Appointee, evidence.EndOffset, evidence.KnownSavedOffset)
	}
}

// churnStandby adds and removes an async standby in turn, and prints only the term.
func (s *scenario) churnStandby(witness string, changeCount int) {
	member := topology.Member{Name: "spare", Site: "east", Address: "spare:7400"}
	for index := range changeCount {
		change := topology.Change{Kind: topology.KindAddStandby, Member: member}
		if index%2 == 1 {
			change = topology.Change{Kind: topology.KindRemoveStandby, Name: member.Name}
		}
		_, err := s.submitRequest(witness, Request{Change: change})
		require.NoError(s.t, err)
	}
	s.printedEpoch = s.newest.Epoch
	fmt.Fprintf(&s.output, "epoch %d, term %d\n", s.newest.Epoch, s.newest.Term)
}

func (s *scenario) printNewEpochs() {
	for _, name := range s.witnesses {
		if s.hosts[name].core == nil {
			continue
		}
		for _, entry := range s.hosts[name].core.GetHistory() {
			if entry.Epoch > s.printedEpoch {
				s.printedEpoch = entry.Epoch
				fmt.Fprintf(&s.output, "epoch %d: %s\n", entry.Epoch, entry.Summary)
			}
		}
	}
}
