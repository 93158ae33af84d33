package archiver

import (
	"log/slog"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/retention"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// newRanges takes the first position and the end of each range.
func newRanges(bounds ...int) (ranges ids.RangeSet) {
	for index := 0; index < len(bounds); index += 2 {
		ranges = append(ranges, ids.Range{First: newPoint(bounds[index]), End: newPoint(bounds[index+1])})
	}
	return ranges
}

// newHoldingFixture has an uploader, and a primary with the log from position 100 on.
func newHoldingFixture() *fixture {
	f := newFixture()
	f.Configuration.Policy.Archive.URL, f.Configuration.CommitSet[0].Boot = "s3://bucket", "boot"
	f.Plan.Assignments = []retention.Assignment{
		{Holder: retention.Holder{Account: wire.Account{Member: 1, Has: ids.NewSuffix(newPoint(100))}, Contact: retention.Confirmed}},
		{Holder: retention.Holder{Account: wire.Account{Member: topology.ArchiveHolder}}},
	}
	f.advance(0)
	return f
}

func (f *fixture) commitChange(t *testing.T, change topology.Change) {
	t.Helper()
	change.IfEpoch, change.Proposer = f.Configuration.Epoch, f.Configuration.Primary()
	next, err := topology.Apply(&topology.View{Configuration: *f.Configuration}, change)
	require.NoError(t, err)
	f.Configuration = &next.Configuration
}

// commitDueChange lets duration pass, and commits the coordinator's proposal, if it has one.
func (f *fixture) commitDueChange(t *testing.T, duration time.Duration) {
	t.Helper()
	f.advance(duration)
	if change, isFound := f.FindChange(f.now, &f.Cluster); isFound {
		f.commitChange(t, change)
		f.advance(0)
	}
}

// startTerm replaces the primary with one that knows only the configuration.
func (f *fixture) startTerm() {
	for index := range f.Members {
		f.Members[index].Report = wire.ArchiveReport{ID: "store"}
	}
	f.Coordinator = NewCoordinator(f.now, NewWorker(slog.New(slog.DiscardHandler)), f.Configuration)
}

func (f *fixture) requireHeld(t *testing.T, description string, expected ids.RangeSet) {
	t.Helper()
	require.Equal(t, "held log "+description, f.DescribeHolder(f.Configuration, nil).Stalled, expected)
}

func (f *fixture) sendRechecked(ranges ids.RangeSet, isPartial bool) {
	rechecked := wire.ArchiveRecheck{Ranges: ranges, Round: f.MakeOrder(&f.Cluster, f.uploader).Recheck.Round}
	f.sendResult(&wire.ArchiveExtent{Rechecked: rechecked, IsPartial: isPartial}, wire.ArchiveFailure{})
}

func TestLogIsHeldUntilItsCheckIfItsReporterIsGone(t *testing.T) {
	object := newRanges(100, 110)
	stall, failure := wire.ArchiveReport{Stalled: &object}, wire.ArchiveReport{Suspects: &wire.ArchiveSuspects{{Range: object[0], FoundAt: 1}}}
	restart := func(f *fixture) { f.Members[remote].Report = wire.ArchiveReport{} }
	for name, test := range map[string]struct {
		report       wire.ArchiveReport
		loseReporter func(*fixture)
	}{
		"stall of a detached member":    {stall, func(f *fixture) { f.Members[remote].IsDetached = true }},
		"stall in an earlier term":      {stall, (*fixture).startTerm},
		"failure in an earlier term":    {failure, (*fixture).startTerm},
		"failure of a restarted member": {failure, restart},
	} {
		t.Run(name, func(t *testing.T) {
			f := newHoldingFixture()
			f.Members[remote].Report = test.report
			f.commitDueChange(t, 0)
			test.loseReporter(f)
			for _, duration := range []time.Duration{0, 2 * suspectCommitInterval} {
				f.commitDueChange(t, duration)
				f.requireHeld(t, "before the check", object)
				require.Equal(t, "Suspected", f.Configuration.Archive.Suspected, object)
			}
			f.sendRechecked(object, true)
			f.commitDueChange(t, 0)
			f.requireHeld(t, "during the first listing", object)
			f.sendRechecked(object, false)
			f.commitDueChange(t, 0)
			f.requireHeld(t, "after the check", nil)
			require.Equal(t, "Suspected after the check", f.Configuration.Archive.Suspected, nil)
		})
	}
}

func TestProgressOfARecheckOutlastsThePrimary(t *testing.T) {
	f := newHoldingFixture()
	f.Configuration.Archive.Suspected = newRanges(100, 200)
	f.startTerm()
	f.requireHeld(t, "in the first plan", newRanges(100, 200))
	f.advance(0)
	f.sendRechecked(newRanges(100, 150), false)
	f.commitDueChange(t, suspectCommitInterval)
	f.startTerm()
	f.requireHeld(t, "in the next term", newRanges(150, 200))
}

func TestSuspectedLogOfAnEarlierLedgerMovesToTheConfiguration(t *testing.T) {
	f, object := newHoldingFixture(), newRanges(100, 110)
	f.InheritSuspects(f.now, &wire.Account{Member: topology.ArchiveHolder, Archive: "store", Damaged: object})
	f.requireHeld(t, "in the first plan", object)
	f.commitDueChange(t, 0)
	require.Equal(t, "Suspected", f.Configuration.Archive.Suspected, object)
}

func TestCheckThatPrecedesASuspicionDoesNotEndIt(t *testing.T) {
	f, object := newHoldingFixture(), newRanges(100, 110)
	f.addRecheck(f.now, object)
	f.sendRechecked(object, false)
	f.addRecheck(f.now, object)
	f.advance(0)
	f.requireHeld(t, "after the outdated result", object)
}

// A standby that copies its hold from the archive has no Member.Stored.
func TestStallOfAnAttachedMemberEndsWithItsRead(t *testing.T) {
	f := newHoldingFixture()
	f.Members[remote].Stored = nil
	for _, stalled := range []ids.RangeSet{newRanges(100, 110), nil} {
		f.Members[remote].Report.Stalled = &stalled
		f.advance(0)
		f.requireHeld(t, "of the read", stalled)
		order := f.MakeOrder(&f.Cluster, f.uploader)
		require.Equal(t, "count of ordered checks", len(order.Suspects.GetList())+len(order.Recheck.Get().Ranges), 0)
	}
}

func TestSlowStoreCostsFewEpochs(t *testing.T) {
	f := newHoldingFixture()
	for second := range 60 {
		f.Members[remote].Report.Stalled = new(newRanges(100+second, 101+second))
		f.commitDueChange(t, time.Second)
	}
	require.Equal(t, "epoch count in a minute", int(f.Configuration.Epoch-1), int(time.Minute/suspectCommitInterval))
}

func TestArchiveReleaseEndsOnlyAnEarlierHold(t *testing.T) {
	f, object := newHoldingFixture(), newRanges(100, 110)
	f.commitChange(t, topology.Change{Kind: topology.KindSkipArchive, Offset: 200})
	f.commitChange(t, topology.Change{Kind: topology.KindSetArchiveSuspects, Ranges: object})
	f.startTerm()
	f.commitDueChange(t, time.Second)
	f.requireHeld(t, "after an earlier release", object)

	f.commitChange(t, topology.Change{Kind: topology.KindSkipArchive, Offset: 300, Lost: f.DescribeGap(&f.Cluster, newPoint(300)).Ranges})
	f.commitDueChange(t, time.Second)
	f.requireHeld(t, "after a release that does not name it", object)

	f.commitRelease(t, 300)
	f.commitDueChange(t, time.Second)
	f.requireHeld(t, "after a later release", nil)
	f.startTerm()
	f.requireHeld(t, "in the next term", nil)
}

// exchangeReports passes one report of worker, as the member remote, and then its order.
func (f *fixture) exchangeReports(worker *Worker) {
	worker.updateSuspects(f.now)
	f.Members[remote].Report.Suspects = worker.GetReport().Suspects
	f.advance(time.Millisecond)
	worker.HandleOrder(new(f.MakeOrder(&f.Cluster, f.Members[remote].ID)))
}

func TestReaderIsAnsweredOnceItsLogIsHeld(t *testing.T) {
	f, worker := newHoldingFixture(), NewWorker(slog.New(slog.DiscardHandler))
	worker.getSuspectQueue() <- newRanges(10, 20)[0]
	f.exchangeReports(worker)
	require.Equal(t, "whether log that no member has awaits a commit", worker.HasUnheldSuspects(), false)

	worker.getSuspectQueue() <- newRanges(100, 110)[0]
	f.exchangeReports(worker)
	require.Equal(t, "whether the log of a member awaits a commit", worker.HasUnheldSuspects(), true)
	f.commitDueChange(t, 0)
	f.exchangeReports(worker)
	require.Equal(t, "whether it still does", worker.HasUnheldSuspects(), false)
	require.Equal(t, "Suspected", f.Configuration.Archive.Suspected, newRanges(100, 110))
}

// The witnesses may still commit a proposal whose answer is outstanding.
func TestLogWhoseRemovalIsProposedIsNotHeld(t *testing.T) {
	f, worker, object := newHoldingFixture(), NewWorker(slog.New(slog.DiscardHandler)), newRanges(100, 110)
	f.commitChange(t, topology.Change{Kind: topology.KindSetArchiveSuspects, Ranges: object})
	f.advance(0)
	_, isProposed := f.FindChange(f.now.Add(suspectCommitInterval), &f.Cluster)
	require.Equal(t, "whether the removal is proposed", isProposed, true)
	worker.getSuspectQueue() <- object[0]
	f.exchangeReports(worker)
	require.Equal(t, "whether the failure awaits a commit", worker.HasUnheldSuspects(), true)
	f.commitDueChange(t, 0)
	f.exchangeReports(worker)
	require.Equal(t, "whether it still does", worker.HasUnheldSuspects(), false)
}

func TestEveryOneOfManyScatteredFailuresIsHeld(t *testing.T) {
	f, worker := newHoldingFixture(), NewWorker(slog.New(slog.DiscardHandler))
	var failed ids.RangeSet
	for index := range suspectQueueLength {
		failed = append(failed, newRanges(100+20*index, 110+20*index)...)
		worker.getSuspectQueue() <- failed[index]
	}
	f.exchangeReports(worker)
	require.Equal(t, "suspects in the report", len(worker.GetReport().Suspects.GetList()), maxSuspectCount+1)
	f.commitDueChange(t, 0)
	f.exchangeReports(worker)
	require.Equal(t, "whether a failure awaits a commit", worker.HasUnheldSuspects(), false)
	f.startTerm()
	require.Equal(t, "failures without a hold", failed.Subtract(f.DescribeHolder(f.Configuration, nil).Stalled), nil)
}

func TestReleaseAfterAFailoverNamesNoLogBetweenMergedSuspects(t *testing.T) {
	for _, failureCount := range []int{topology.MaxArchiveRanges, topology.MaxArchiveRanges + 1} {
		f, worker := newHoldingFixture(), NewWorker(slog.New(slog.DiscardHandler))
		var failed ids.RangeSet
		for index := range failureCount {
			failed = append(failed, newRanges(100+20*index, 110+20*index)...)
			worker.getSuspectQueue() <- failed[index]
		}
		f.exchangeReports(worker)
		f.commitDueChange(t, 0)
		f.startTerm()
		release, _ := f.DescribeRelease(&f.Cluster, newPoint(1000))
		require.Equal(t, "named log of intact objects", release.Ranges.Subtract(failed), nil)
		require.Equal(t, "whether the failures are named", len(release.Ranges) > 0, failureCount <= topology.MaxArchiveRanges)
		require.Equal(t, "failures without a hold", failed.Subtract(f.DescribeHolder(f.Configuration, nil).Stalled), nil)
	}
}

func TestFailedReadIsVolatileUntilItIsStoredOrHeld(t *testing.T) {
	f, worker := newHoldingFixture(), NewWorker(slog.New(slog.DiscardHandler))
	worker.getSuspectQueue() <- newRanges(100, 110)[0]
	require.Equal(t, "queued", worker.HasVolatileSuspects(nil), true)
	f.exchangeReports(worker)
	require.Equal(t, "reported", worker.HasVolatileSuspects(nil), true)
	require.Equal(t, "stored", worker.HasVolatileSuspects(worker.GetReport().Suspects), false)
	f.commitDueChange(t, 0)
	f.exchangeReports(worker)
	require.Equal(t, "held", worker.HasVolatileSuspects(nil), false)
}
