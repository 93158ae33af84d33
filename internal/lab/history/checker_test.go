package history

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// script writes a history by hand. Its cluster has the commit set a, b, c and
// the async standby d, with the IDs 1 to 4.
type script struct {
	*Checker
	configuration *topology.View
}

type sentAppend struct {
	AppendCall
	records [][]byte
}

func newScript(t testing.TB) *script {
	t.Helper()
	checker, err := NewChecker(Options{Directory: t.TempDir(), MaxPause: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	configuration := &topology.View{Configuration: topology.Configuration{Epoch: 2, Term: 2, NextID: 9, Policy: topology.Policy{SyncStandbys: 2}}}
	configuration.Policy.SyncSites = 2
	for index, name := range []string{"a", "b", "c", "d"} {
		member := topology.Member{ID: ids.MemberID(index + 1), Name: name, Site: "main", State: topology.StateActive}
		configuration.Members = append(configuration.Members, member)
		configuration.CommitSet = append(configuration.CommitSet, topology.Process{Member: member.ID, Boot: "boot"})
		configuration.Witnesses = append(configuration.Witnesses, topology.Witness{ID: ids.WitnessID(index + 5), Learner: index == 3})
	}
	configuration.CommitSet, configuration.Members[2].Site = configuration.CommitSet[:3], "east"
	return &script{Checker: checker, configuration: configuration}
}

func (s *script) sendAppend(recordCount int) sentAppend {
	records := make([][]byte, recordCount)
	for index := range records {
		records[index] = make([]byte, MinRecordBytes+index)
	}
	return sentAppend{s.BeginAppend(records...), records}
}

func (s *script) readAppend(sent sentAppend, offset ids.Offset) {
	for index, data := range sent.records {
		s.RecordRead("d", offset+ids.Offset(index), offset+ids.Offset(index), data)
	}
}

// saveAppend appends one record at the end of the log and reads it back.
func (s *script) saveAppend() sentAppend {
	sent := s.sendAppend(1)
	s.RecordSaved(sent.AppendCall, sent.floor)
	s.readAppend(sent, sent.floor)
	return sent
}

func (s *script) commitChange(change topology.Change, update func(*topology.View)) {
	next := *s.configuration
	next.Epoch++
	next.Members, next.CommitSet = slices.Clone(next.Members), slices.Clone(next.CommitSet)
	update(&next)
	change.Time = time.Now()
	s.RecordEpoch(Epoch{Change: change, Previous: s.configuration, Current: &next})
	s.configuration = &next
}

func (s *script) startTerm(change topology.Change, successor ids.MemberID) {
	s.commitChange(change, func(c *topology.View) {
		c.Term = ids.Term(c.Epoch)
		c.CommitSet[0], c.CommitSet[1] = topology.Process{Member: successor, Boot: "boot"}, c.CommitSet[0]
	})
}

func (s *script) failOver(successor ids.MemberID, votes ...topology.Vote) {
	s.startTerm(topology.Change{Kind: topology.KindFailover, Evidence: &topology.Evidence{Votes: votes}}, successor)
}

func (s *script) removeAsyncStandby() {
	s.commitChange(topology.Change{Kind: topology.KindRemoveStandby}, func(c *topology.View) {
		c.Tombstones = []topology.Tombstone{{Member: c.Members[3], Removed: c.Epoch}}
		c.Members = c.Members[:3]
	})
}

func (s *script) dropHold() {
	s.commitChange(topology.Change{Kind: topology.KindDropHold}, func(c *topology.View) {
		c.Members[3].State = topology.StateNeedsResync
	})
}

// sampleNode records a sample of one node that is right until update changes it.
func (s *script) sampleNode(member ids.MemberID, update func(*Sample, *wire.NodeStatus)) {
	sample := s.BeginSample(s.configuration)
	sample.Stable = true
	end := ids.Point{Offset: sample.floor}
	status := wire.NodeStatus{Name: string(rune('a' + member - 1)), Readable: true, Durable: end, Report: topology.Report{
		Process: topology.Process{Member: member, Boot: "boot"}, Epoch: s.configuration.Epoch, End: end, Saved: end,
	}}
	update(sample, &status)
	sample.Nodes = []wire.NodeStatus{status}
	s.CloseSample(sample)
	s.RecordSample(sample)
}

func (s *script) setWindow(byteCount int64) {
	s.commitChange(topology.Change{Kind: topology.KindSetPolicy}, func(c *topology.View) { c.Policy.History.Bytes = byteCount })
}

func (s *script) sampleLogRange(first, saved ids.Position) {
	s.sampleNode(4, func(_ *Sample, status *wire.NodeStatus) {
		status.Report.First, status.Report.Saved.Position = ids.Point{Offset: ids.Offset(first), Position: first}, saved
	})
}

func keepStatus(*Sample, *wire.NodeStatus) {}

func leadTerm(_ *Sample, status *wire.NodeStatus) { status.Primary = &wire.PrimaryStatus{} }

var majority = []topology.Vote{{Witness: 5, Epoch: 2}, {Witness: 6, Epoch: 2}}

func TestCorrectHistoryPassesAndExercisesEveryPromise(t *testing.T) {
	s := newScript(t)
	s.saveAppend()
	s.RecordAsyncChange("add", Interval{Start: time.Now(), End: time.Now()})
	s.RecordAsyncSlowdown("slow disk", Interval{Start: time.Now(), End: time.Now()})
	s.setWindow(100)
	s.sampleLogRange(0, 140)
	s.setWindow(200)
	s.sampleLogRange(50, 150)
	unknown, refused, atomic := s.sendAppend(1), s.sendAppend(1), s.sendAppend(3)
	s.RecordUnknown(unknown.AppendCall)
	s.RecordRefused(refused.AppendCall)
	s.options.Faults.RecordFault("a", EffectStopped)
	s.sampleNode(2, func(sample *Sample, _ *wire.NodeStatus) { sample.HaltedNodes = []string{"a"} })
	s.failOver(2, topology.Vote{Witness: 5, Epoch: 4}, topology.Vote{Witness: 6, Epoch: 4})
	s.readAppend(atomic, 2)
	s.readAppend(unknown, 1)
	s.RecordSaved(atomic.AppendCall, 2)
	s.RecordSavedOffset(s.BeginCall(), 5)
	s.RecordUnknown(s.BeginAppend([]byte("short")))
	s.RecordRead("d", 5, 5, []byte("short"))
	s.RecordSaved(s.BeginAppend(nil), 6)
	s.RecordRead("d", 6, 6, nil)
	s.RecordResumption("billing", 3, 2, 4)
	s.options.Faults.RecordFault("d", EffectDiskReplaced)
	s.dropHold()
	s.removeAsyncStandby()
	s.sampleNode(2, leadTerm)
	s.sampleNode(4, func(_ *Sample, status *wire.NodeStatus) { status.Readable = false })
	s.RecordCheck(PromiseWriterFenced, CheckSuccess("a trim", 5, 5))

	report, err := s.Finish(0)
	if err != nil {
		t.Fatal(err)
	}
	for _, verdict := range report.Verdicts {
		if verdict.CheckCount == 0 || verdict.ViolationCount > 0 {
			t.Errorf("verdict is %+v, expected checks and no violations", verdict)
		}
	}
}

var violations = []struct {
	name     string
	promise  Promise
	expected string
	write    func(*script)
}{
	{"early acknowledgement", 1, "durable to offset 0", func(s *script) {
		s.saveAppend()
		s.sampleNode(2, func(_ *Sample, status *wire.NodeStatus) { status.Durable.Offset = 0 })
	}},
	{"saved record replaced", 2, "which held append 1", func(s *script) {
		s.saveAppend()
		s.readAppend(s.sendAppend(1), 0)
	}},
	{"saved record missing", 2, "no node returned it", func(s *script) { s.RecordSaved(s.sendAppend(1).AppendCall, 0) }},
	{"half of an atomic append", 2, "offset 1 was saved, but no node", func(s *script) { s.RecordRead("d", 0, 0, s.sendAppend(2).records[0]) }},
	{"async standby promoted", 2, "outside the commit set", func(s *script) { s.failOver(4, majority...) }},
	{"vote of an old epoch", 3, "1 of 3 votes", func(s *script) { s.failOver(2, majority[0], topology.Vote{Witness: 6, Epoch: 1}) }},
	{"vote repeated", 3, "1 of 3 votes", func(s *script) { s.failOver(2, majority[0], majority[0]) }},
	{"vote of a learner", 3, "1 of 3 votes", func(s *script) { s.failOver(2, majority[0], topology.Vote{Witness: 8, Epoch: 2}) }},
	{"false failover", 3, "had no fault", func(s *script) {
		s.options.Faults.RecordFault("d", EffectStopped)
		s.failOver(2, majority...)
	}},
	{"switchover without consent", 3, "consent", func(s *script) { s.startTerm(topology.Change{Kind: topology.KindSwitchover}, 2) }},
	{"slow append during a change", 4, "waited over", func(s *script) {
		s.RecordAsyncChange("remove", Interval{Start: time.Now()})
		sent := s.sendAppend(1)
		sent.start = sent.start.Add(-time.Hour)
		s.RecordSaved(sent.AppendCall, 0)
	}},
	{"refusal during a change", 4, "appends failed", func(s *script) {
		s.RecordAsyncChange("remove", Interval{Start: time.Now()})
		s.RecordRefused(s.sendAppend(1).AppendCall)
	}},
	{"failover during a change", 4, "new term", func(s *script) {
		s.RecordAsyncChange("remove", Interval{Start: time.Now()})
		s.failOver(2, majority...)
	}},
	{"slow append during a move", 4, "waited over", func(s *script) {
		s.RecordMove("place", Interval{Start: time.Now()})
		sent := s.sendAppend(1)
		sent.start = sent.start.Add(-time.Hour)
		s.RecordSaved(sent.AppendCall, 0)
	}},
	{"failover during a move", 4, "new term", func(s *script) {
		s.RecordMove("place", Interval{Start: time.Now()})
		s.failOver(2, majority...)
	}},
	{"refusal during the deletion of another log", 15, "appends failed", func(s *script) {
		s.RecordOtherLogsChange("delete", Interval{Start: time.Now()})
		s.RecordRefused(s.sendAppend(1).AppendCall)
	}},
	{"record of another log", 15, "not sent to this log", func(s *script) {
		sent := s.sendAppend(1)
		recordIdentity{runID: s.runID + 1, number: sent.number, count: 1}.encode(sent.records[0])
		s.readAppend(sent, 0)
	}},
	{"append to a deleted log", 15, "an append succeeded", func(s *script) {
		s.RecordDeletion()
		s.saveAppend()
	}},
	{"query of a deleted log", 15, "a query succeeded", func(s *script) {
		s.RecordDeletion()
		s.RecordSavedOffset(s.BeginCall(), 0)
	}},
	{"commit set in one site", 16, "in 1 sites", func(s *script) {
		s.commitChange(topology.Change{Kind: topology.KindSetCommitSet}, func(c *topology.View) { c.CommitSet[2].Member = 4 })
	}},
	{"gap in a failed pipeline", 11, "append 1 is not before it", func(s *script) {
		lost := s.sendAppend(1)
		s.RecordFailedPipeline([]AppendCall{lost.AppendCall, s.saveAppend().AppendCall})
	}},
	{"retention leak", 5, "holds log for d", func(s *script) {
		s.removeAsyncStandby()
		s.sampleNode(1, func(_ *Sample, status *wire.NodeStatus) {
			status.Primary = &wire.PrimaryStatus{Standbys: []wire.StandbyStatus{{Member: 4}}}
		})
	}},
	{"removed node serves reads", 6, "knows of its removal", func(s *script) {
		s.removeAsyncStandby()
		s.sampleNode(4, keepStatus)
	}},
	{"removed node receives log", 6, "was removed before offset 1", func(s *script) {
		s.saveAppend()
		s.removeAsyncStandby()
		s.sampleNode(1, leadTerm)
		s.cluster.removals[4] = removal{dropped: time.Now().Add(-time.Hour)}
		s.sampleNode(1, leadTerm)
		s.saveAppend()
		s.sampleNode(4, func(_ *Sample, status *wire.NodeStatus) { status.Report.Epoch = 2 })
	}},
	{"tombstone readmitted", 6, "readmits d", func(s *script) {
		members := s.configuration.Members
		s.removeAsyncStandby()
		s.commitChange(topology.Change{}, func(c *topology.View) { c.Members = members })
	}},
	{"gap in a stream", 7, "expected offset 0", func(s *script) { s.RecordRead("d", 0, 1, s.sendAppend(1).records[0]) }},
	{"damaged record", 12, "do not match their checksum", func(s *script) {
		data := s.sendAppend(1).records[0]
		data[5]++
		s.RecordRead("d", 0, 0, data)
	}},
	{"short record changed", 12, "which held 1 bytes", func(s *script) {
		s.RecordSaved(s.BeginAppend([]byte("a")), 0)
		s.RecordRead("d", 0, 0, []byte("b"))
	}},
	{"record emptied before its acknowledgement", 12, "which held 0 bytes", func(s *script) {
		sent := s.sendAppend(1)
		s.RecordRead("d", 0, 0, nil)
		s.RecordSaved(sent.AppendCall, 0)
	}},
	{"refused short record appears", 10, "1 short records that were not acknowledged", func(s *script) {
		s.RecordRefused(s.BeginAppend(nil))
		s.RecordRead("d", 0, 0, nil)
	}},
	{"refusal beside a slow async standby", 13, "appends failed", func(s *script) {
		s.RecordAsyncSlowdown("slow disk", Interval{Start: time.Now()})
		s.RecordRefused(s.sendAppend(1).AppendCall)
	}},
	{"release inside the window", 14, "keeps 99 bytes", func(s *script) {
		s.setWindow(100)
		s.sampleLogRange(0, 140)
		s.sampleLogRange(51, 150)
	}},
	{"unsaved record served", 7, "which held append 1", func(s *script) {
		s.readAppend(s.sendAppend(1), 0)
		s.readAppend(s.sendAppend(1), 0)
	}},
	{"lag understated", 7, "reports a lag of 0s", func(s *script) {
		s.saveAppend()
		s.sampleNode(4, func(_ *Sample, status *wire.NodeStatus) { status.Report.Saved.Offset = 0 })
	}},
	{"min_offset ignored", 7, "expected at least 1", func(s *script) {
		s.saveAppend()
		s.RecordFreshRead(s.BeginCall(), "d", 0, 0)
	}},
	{"max_lag ignored", 7, "max_lag 1ms", func(s *script) {
		s.saveAppend()
		s.sampleNode(1, keepStatus)
		time.Sleep(2 * time.Millisecond)
		s.RecordFreshRead(s.BeginCall(), "d", time.Millisecond, 0)
	}},
	{"saved without a synchronous standby", 8, "was not running", func(s *script) {
		s.sampleNode(1, func(sample *Sample, _ *wire.NodeStatus) {
			sample.HaltedNodes = []string{"b"}
			s.saveAppend()
		})
	}},
	{"commit set shrinks", 8, "has 2 members", func(s *script) {
		s.commitChange(topology.Change{}, func(c *topology.View) { c.CommitSet = c.CommitSet[:2] })
	}},
	{"policy weakened by the primary", 8, "sync_standbys = 1", func(s *script) {
		s.commitChange(topology.Change{Kind: topology.KindSetCommitSet}, func(c *topology.View) { c.Policy.SyncStandbys = 1 })
	}},
	{"paused standby needs a resync", 9, "disk is intact", func(s *script) {
		s.options.Faults.RecordFault("d", EffectDiskReplaced)()
		s.options.Faults.RecordFault("d", EffectPaused)
		s.dropHold()
	}},
	{"retry stored twice", 10, "is at offset 0", func(s *script) { s.readAppend(s.saveAppend(), 1) }},
	{"refused append appears later", 10, "refused (true)", func(s *script) {
		sent := s.sendAppend(1)
		s.RecordRefused(sent.AppendCall)
		s.readAppend(sent, 0)
	}},
	{"stored append is refused", 10, "was refused, but", func(s *script) {
		sent := s.sendAppend(1)
		s.readAppend(sent, 0)
		s.RecordRefused(sent.AppendCall)
	}},
	{"append ordered before an earlier one", 11, "received offset 0", func(s *script) {
		s.RecordSaved(s.sendAppend(1).AppendCall, 1)
		s.RecordSaved(s.sendAppend(1).AppendCall, 0)
	}},
	{"stale saved offset", 11, "a query returned", func(s *script) {
		s.saveAppend()
		s.RecordSavedOffset(s.BeginCall(), 0)
	}},
	{"invented saved offset", 11, "after only 0 appends", func(s *script) { s.RecordSavedOffset(s.BeginCall(), 1<<50) }},
	{"condition ignored", 11, "expected 7", func(s *script) {
		sent := s.sendAppend(1)
		sent.ExpectedOffset = new(ids.Offset(7))
		s.RecordSaved(sent.AppendCall, 0)
	}},
	{"false conflict", 11, "met its condition", func(s *script) {
		sent := s.sendAppend(1)
		sent.ExpectedOffset = new(ids.Offset(0))
		s.RecordConflict(sent.AppendCall, 0)
	}},
	{"old disk answers", 11, "before it restarted", func(s *script) {
		s.saveAppend()
		s.sampleNode(4, keepStatus)
		s.sampleNode(4, func(_ *Sample, status *wire.NodeStatus) {
			status.Report.Process.Boot, status.Report.Saved.Offset = "next", 0
		})
	}},
	{"failure that the caller found", 11, "crashed", func(s *script) { s.RecordCheck(PromiseRightAnswers, errors.New("crashed")) }},
}

func TestEveryCheckDetectsItsViolation(t *testing.T) {
	for _, violation := range violations {
		t.Run(violation.name, func(t *testing.T) {
			s := newScript(t)
			violation.write(s)
			report, err := s.Finish(0)
			if err != nil {
				t.Fatal(err)
			}
			actual := strings.Join(report.Verdicts[violation.promise-1].Examples, "\n")
			if report.IsPassing() || !strings.Contains(actual, violation.expected) {
				t.Fatalf("violations of promise %d are %q, expected %q", violation.promise, actual, violation.expected)
			}
		})
	}
}

func TestEvictedHistoryIsStillChecked(t *testing.T) {
	s := newScript(t)
	first := s.saveAppend()
	for chunk := range uint64(2 * maxResidentChunks) {
		s.offsets.getSlot((chunk + 1) * slotsPerChunk)
		s.appends.getSlot((chunk + 1) * slotsPerChunk)
	}
	if len(s.offsets.chunks) != maxResidentChunks || s.appends.chunks[0] != nil {
		t.Fatalf("%d chunks are resident, expected the last %d", len(s.offsets.chunks), maxResidentChunks)
	}
	s.readAppend(first, 1)
	if report, err := s.Finish(0); err != nil || report.Verdicts[PromiseStoredOnce-1].ViolationCount != 1 {
		t.Fatalf("report is %+v with error %v, expected one duplicate", report, err)
	}
}

// BenchmarkAppendAndRead is the checker's cost for one record of 1 KiB.
func BenchmarkAppendAndRead(b *testing.B) {
	s, data := newScript(b), make([]byte, 1024)
	for offset := ids.Offset(0); b.Loop(); offset++ {
		s.RecordSaved(s.BeginAppend(data), offset)
		s.RecordRead("d", offset, offset, data)
	}
	if report, err := s.Finish(0); err != nil || !report.IsPassing() {
		b.Fatalf("report is %+v with error %v, expected a pass", report, err)
	}
}

func TestConsumerThatResumesOutsideItsCommitsIsAViolation(t *testing.T) {
	for _, next := range []ids.Offset{1, 5} {
		s := newScript(t)
		if s.RecordResumption("billing", next, 2, 4); s.IsPassing() {
			t.Errorf("a resumption at offset %d passed, expected only 2 to 4", next)
		}
	}
}
