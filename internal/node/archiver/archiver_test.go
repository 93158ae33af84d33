package archiver

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/retention"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/archive"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// The indexes of a fixture's members.
const (
	primary = iota
	synchronous
	local
	remote
)

var storeFailure = wire.ArchiveFailure{Fault: wire.ArchiveUnreachable, Message: "connection refused"}

type fixture struct {
	*Coordinator
	Cluster
	now time.Time
}

// endedLog has only the end of a Log.
type endedLog struct {
	Log
	end ids.Point
}

func (l endedLog) GetState() wal.State { return wal.State{End: l.end} }

func newPoint(position int) ids.Point {
	return ids.Point{Position: ids.Position(position), Offset: ids.Offset(position)}
}

func newFixture() *fixture {
	f := &fixture{now: time.Unix(1e6, 0), Cluster: Cluster{Plan: new(retention.Plan), Log: endedLog{end: ids.UnboundedPoint}}}
	f.Configuration = &topology.Configuration{Epoch: 1, Archive: topology.Archive{ID: "store"}, CommitSet: []topology.Process{{Member: 1}, {Member: 2}}}
	for index, name := range []string{"primary", "synchronous", "local", "remote"} {
		f.Configuration.Members = append(f.Configuration.Members, topology.Member{ID: ids.MemberID(index + 1), Name: name, Site: fmt.Sprint(index == remote)})
	}
	for index := range f.Configuration.Members {
		f.Members = append(f.Members, Member{Member: &f.Configuration.Members[index], Report: wire.ArchiveReport{ID: "store"}, Stored: ids.NewSuffix(ids.Point{})})
	}
	f.Coordinator = NewCoordinator(f.now, NewWorker(slog.New(slog.DiscardHandler)), f.Configuration)
	return f
}

// advance returns the name of the uploader after duration.
func (f *fixture) advance(duration time.Duration) string {
	f.now = f.now.Add(duration)
	f.Update(f.now, &f.Cluster)
	return f.GetStatus(f.now, &f.Cluster).Uploader
}

// sendResult reports as the present uploader.
func (f *fixture) sendResult(extent *wire.ArchiveExtent, failure wire.ArchiveFailure) {
	report := &f.Members[f.uploader-1].Report
	order := f.MakeOrder(&f.Cluster, f.uploader)
	report.Assignment, report.Epoch, report.Extent, report.Upload = order.Assignment, order.Epoch, extent, failure
}

func TestElection(t *testing.T) {
	for name, test := range map[string]struct {
		prepare  func(members []Member)
		expected string
	}{
		"an asynchronous standby in the primary's site": {func([]Member) {}, "local"},
		"not one that lags":                             {func(m []Member) { m[local].Lag = time.Minute }, "remote"},
		"not one that lacks log":                        {func(m []Member) { m[local].Stored = ids.NewSuffix(newPoint(1)) }, "remote"},
		"not one with another store":                    {func(m []Member) { m[local].Report.ID = "other" }, "remote"},
		"not one of another generation":                 {func(m []Member) { m[local].Report.Generation++ }, "remote"},
		"a synchronous standby before the primary":      {func(m []Member) { m[local].Stored, m[remote].Report.Access = nil, storeFailure }, "synchronous"},
		"the primary if only it has the log": {func(m []Member) {
			for index := synchronous; index <= remote; index++ {
				m[index].Stored = ids.NewSuffix(newPoint(1))
			}
		}, "primary"},
	} {
		f := newFixture()
		test.prepare(f.Members)
		require.Equal(t, name, f.advance(0), test.expected)
	}
}

func TestLaggingUploaderStaysWhileItHasABacklog(t *testing.T) {
	f := newFixture()
	f.advance(0)
	f.Members[local].Lag, f.Members[local].Tail = time.Minute, 2
	for end, expected := range []string{"local", "local", "remote"} {
		f.sendResult(&wire.ArchiveExtent{End: newPoint(end)}, wire.ArchiveFailure{})
		require.Equal(t, fmt.Sprint("uploader at position ", end), f.advance(retryDelay), expected)
	}
}

func TestFailedUploaderReturnsAfterADoublingPenalty(t *testing.T) {
	f := newFixture()
	f.Members[remote].Stored = nil
	f.advance(0)
	for _, duration := range []time.Duration{2 * retryDelay, 4 * retryDelay, 8 * retryDelay} {
		f.sendResult(nil, storeFailure)
		require.Equal(t, "uploader after the failure", f.advance(retryDelay), "synchronous")
		f.sendResult(new(wire.ArchiveExtent), wire.ArchiveFailure{})
		require.Equal(t, "uploader during the penalty", f.advance(duration-1), "synchronous")
		require.Equal(t, "uploader after the penalty", f.advance(1), "local")
	}
}

func TestNodesTakeTurnsInAnOutage(t *testing.T) {
	f := newFixture()
	var uploaders []string
	for range 5 {
		uploaders = append(uploaders, f.advance(retryDelay))
		f.sendResult(nil, storeFailure)
	}
	require.Equal(t, "uploaders", uploaders, []string{"local", "remote", "synchronous", "primary", "local"})
}

func TestOnlyAnUploaderWithoutProgressIsReplaced(t *testing.T) {
	f := newFixture()
	f.advance(0)
	f.sendResult(nil, wire.ArchiveFailure{})
	f.Members[local].Report.Progress++
	require.Equal(t, "uploader with progress", f.advance(2*stallTimeout), "local")
	require.Equal(t, "uploader without", f.advance(2*stallTimeout), "remote")
}

func TestHolderIsACopyOnlyAfterAWholeListing(t *testing.T) {
	missing, all := ids.NewRangeSet(ids.Range{First: newPoint(2), End: newPoint(3)}), ids.NewSuffix(ids.Point{})
	for name, test := range map[string]struct {
		extent  *wire.ArchiveExtent
		failure wire.ArchiveFailure
		contact retention.Contact
		holes   ids.RangeSet
	}{
		"no report":       {nil, wire.ArchiveFailure{}, retention.Unknown, all},
		"partial listing": {&wire.ArchiveExtent{Expired: newPoint(1), IsPartial: true}, wire.ArchiveFailure{}, retention.Silent, ids.NewSuffix(newPoint(1))},
		"whole listing":   {&wire.ArchiveExtent{Missing: missing}, wire.ArchiveFailure{}, retention.Confirmed, missing},
		"outage":          {&wire.ArchiveExtent{Missing: missing}, storeFailure, retention.Silent, missing},
	} {
		f := newFixture()
		f.advance(0)
		f.sendResult(test.extent, test.failure)
		f.advance(0)
		holder := f.DescribeHolder(f.Configuration, nil)
		require.Equal(t, name+": contact", holder.Contact, test.contact)
		require.Equal(t, name+": holes", holder.Holes, test.holes)
	}
}

func TestMostNodesChooseTheStore(t *testing.T) {
	f := newFixture()
	f.Members[primary].Report.ID, f.Members[remote].Report.ID = "own directory", ""
	for delay, expected := range map[time.Duration]string{0: " 0", retryDelay: "store 2"} {
		id, nodeCount := f.chooseStore(f.now.Add(delay), &f.Cluster)
		require.Equal(t, fmt.Sprint("choice after ", delay), fmt.Sprint(id, " ", nodeCount), expected)
	}
}

func TestWorkerKeepsItsArchiveUnlessTheStoreIsWrong(t *testing.T) {
	for name, test := range map[string]struct {
		err    error
		fault  wire.ArchiveFault
		isKept bool
	}{
		"outage":    {errors.New("connection refused"), wire.ArchiveUnreachable, true},
		"full":      {archive.ErrFull, wire.ArchiveFull, true},
		"unmounted": {archive.ErrWrongStore, wire.ArchiveNoAccess, false},
	} {
		store, worker, now := new(archive.MemoryStore), NewWorker(slog.New(slog.DiscardHandler)), time.Unix(1e6, 0)
		access := &archive.Access{Lifetime: context.Background(), GenerateID: rand.Text, OpenStore: func(string) (archive.Store, error) { return store, nil }}
		configuration := &topology.Configuration{Cluster: "cluster"}
		runJobs := func(delay time.Duration) int {
			now = now.Add(delay)
			jobs := worker.TakeJobs(now, &Local{Configuration: configuration})
			for _, job := range jobs {
				job.Complete(now, job.Run(access))
			}
			return len(jobs)
		}
		runJobs(0)
		configuration.Archive.ID = worker.GetReport().ID
		store.Intercept = func(string, string) error { return test.err }
		require.Equal(t, name+": job counts", []int{runJobs(checkInterval - 1), runJobs(1), runJobs(retryDelay)}, []int{0, 1, 1})
		require.Equal(t, name+": fault", worker.GetReport().Access.Fault, test.fault)
		require.Equal(t, name+": whether the archive is kept", worker.getArchive(configuration) != nil, test.isKept)
	}
}

func TestSegmentAgeIsAnUpperBound(t *testing.T) {
	var age segmentAge
	for second, test := range []struct{ checkpoint, end, expectedSeconds int }{{5, 5, 0}, {5, 6, 1}, {5, 7, 2}, {7, 9, 1}, {9, 9, 0}} {
		now := time.Unix(int64(second), 0)
		age.observe(now, newPoint(test.checkpoint), ids.Offset(test.end))
		require.Equal(t, fmt.Sprint("age at second ", second), now.Sub(age.emptyAt), time.Duration(test.expectedSeconds)*time.Second)
	}
}

func TestUploaderWaitsForTheEpochOfItsElection(t *testing.T) {
	store, worker, now := new(archive.MemoryStore), NewWorker(slog.New(slog.DiscardHandler)), time.Unix(1e6, 0)
	access := &archive.Access{Lifetime: t.Context(), GenerateID: rand.Text, OpenStore: func(string) (archive.Store, error) { return store, nil }}
	configuration := &topology.Configuration{Cluster: "cluster", LogKind: topology.LogKindRecords}
	for _, job := range worker.TakeJobs(now, &Local{Configuration: configuration}) {
		job.Complete(now, job.Run(access))
	}
	configuration.Archive.ID = worker.GetReport().ID
	worker.Follow(record.TermHistory{{Term: 1}})
	worker.HandleOrder(&wire.ArchiveOrder{Assignment: 1, Epoch: 5})
	worker.HandleOrder(&wire.ArchiveOrder{Assignment: 1, Epoch: 9}) // A later epoch must not stop an uploader that reaches no witness.
	for _, configuration.Epoch = range []ids.Epoch{4, 5} {
		worker.TakeJobs(now, &Local{Configuration: configuration})
		require.Equal(t, fmt.Sprint("whether it uploads in epoch ", configuration.Epoch), worker.uploader != nil, configuration.Epoch == 5)
	}
}

func TestArchiveThatEndsBeyondThePrimaryIsNoCopy(t *testing.T) {
	f := newFixture()
	f.Log = endedLog{end: newPoint(5)}
	f.advance(0)
	f.sendResult(&wire.ArchiveExtent{End: newPoint(9), Ranges: ids.RangeSet{{End: newPoint(9)}}}, wire.ArchiveFailure{})
	f.advance(0)
	require.Equal(t, "archived ranges", len(f.DescribeHolder(f.Configuration, nil).Has), 0)
	require.Equal(t, "fault", f.GetStatus(f.now, &f.Cluster).Failure.Fault, wire.ArchiveNoAccess)
}
