package hostcore

import (
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

func TestOnlyARecordThatNamesTheNodeCreatesAReplica(t *testing.T) {
	f := newFixture(t)
	elsewhere, foreign, deleted := f.newRecord(1), f.newRecord(2), f.newRecord(3)
	elsewhere.Members, foreign.Cluster, deleted.IsDeleted = elsewhere.Members[:1], "other", true
	f.pushRecords(elsewhere, foreign, deleted, nil, f.newRecord(testLog))
	stranger := wire.Peer{Endpoint: wire.Endpoint{Name: "n2"}}
	f.HandleControl(f.now, stranger, &wire.Control{Announce: &wire.Announce{Logs: []*topology.Configuration{f.newRecord(4)}}})
	f.runUntilIdle()
	require.Equal(t, "logs", f.storage.Store.ListLogIDs(), []ids.LogID{ids.DefaultLog, testLog})
}

func TestReplicaServesOnlyAfterAReadFromAfterItsOpening(t *testing.T) {
	f := newFixture(t)
	record := f.newRecord(testLog)
	early := wire.Announce{Logs: []*topology.Configuration{record}, Nonce: f.newNonce(f.now)}
	for range 2 {
		f.receive(wire.Control{Announce: &early})
	}
	require.Equal(t, "the refusal after an earlier read", f.getRefusalCode(testLog), wire.CodeUnavailable)
	f.receive(wire.Control{Announce: &wire.Announce{Logs: early.Logs, Nonce: f.takeReads(testLog)[0].Nonce}})
	require.Equal(t, "the refusal after its own read", f.getRefusalCode(testLog), wire.CodeOK)

	f.restart()
	f.confirmHost()
	require.Equal(t, "whether the host's confirmation covers it", f.getReplica(testLog).Node.IsMember(), false)
	require.Equal(t, "the polled epoch", f.takeReads(testLog)[0].Epochs[testLog], record.Epoch)
}

func TestCrashDuringACreationLeavesAReplicaWithTheHostsDiskID(t *testing.T) {
	f := newFixture(t)
	record := f.newRecord(testLog)
	f.runAtEachCall(func() { f.createLog() }, func(seed uint64) {
		restarted := f.startOnImage(seed)
		restarted.confirmHost()
		restarted.pushRecords(record)
		restarted.confirmRecords(record)
		report := restarted.probe(testLog).FindReport(testLog).Report
		require.Equal(t, "whether it is confirmed", report.Confirmed, true)
		require.Equal(t, "disk ID", report.Process.Disk, record.Primary().Disk)
	})
}

func TestReplicaThatHasLostItsFilesReportsAnotherDisk(t *testing.T) {
	f := newFixture(t)
	record := f.createLog()
	names, err := f.memory.List(getLogDirectory(testLog))
	require.NoError(t, err)
	for _, name := range names {
		require.NoError(t, f.memory.Remove(filepath.Join(getLogDirectory(testLog), name)))
	}
	require.NoError(t, f.memory.SyncDirectory(getLogDirectory(testLog)))
	requireOtherDisk := func(f *fixture) {
		f.confirmHost()
		f.pushRecords(record)
		reply := f.probe(ids.DefaultLog, testLog)
		require.Equal(t, "whether it has its old disk ID", reply.FindReport(testLog).Report.Process.Disk == record.Primary().Disk, false)
		require.Equal(t, "the disk ID of `default`", reply.FindReport(ids.DefaultLog).Report.Process.Disk, record.Primary().Disk)
	}
	f.runAtEachCall(func() {
		_, err := f.storage.Store.Maintain()
		require.NoError(t, err)
		f.runFor(time.Second)
	}, func(seed uint64) { requireOtherDisk(f.startOnImage(seed)) })
	requireOtherDisk(f)
}

func failLog(log ids.LogID) vfs.Fault {
	return func(_ vfs.Operation, path string) error {
		if strings.HasPrefix(path+"/", getLogDirectory(log)+"/") {
			return syscall.EIO
		}
		return nil
	}
}

func TestHaltStopsOneReplicaUntilItOpensAsAnotherProcess(t *testing.T) {
	f := newFixture(t)
	record, other := f.createLog(), f.newRecord(testLog+1)
	f.pushRecords(other)
	f.confirmRecords(other)
	first := f.getReplica(testLog)
	f.memory.SetFault(failLog(testLog))
	record = new(*record)
	record.Epoch, record.Term = 2, 2 // Its start needs a flush.
	f.pushRecords(record)
	f.runFor(10 * time.Second)
	require.Equal(t, "the refusal of the halted replica", first.Node.GetReadView(f.now).Refusal.Code, wire.CodeUnavailable)
	_, err := f.storage.Store.Maintain()
	require.NoError(t, err)
	reply, failures := f.probe(testLog, other.Log), f.ListFailures()
	require.Equal(t, "unfit logs", reply.UnfitLogs, []ids.LogID{testLog})
	require.Equal(t, "its report", reply.FindReport(testLog).Report, topology.Report{})
	require.Equal(t, "whether the failure names the cause", strings.Contains(failures[0].Reason, syscall.EIO.Error()), true)
	require.Equal(t, "the name in the failure", failures[0].Name, record.Name)
	require.Equal(t, "the refusal of the other log", f.getRefusalCode(other.Log), wire.CodeOK)

	f.memory.SetFault(nil)
	f.runFor(10 * time.Second)
	f.confirmRecords(record)
	second := f.getReplica(testLog)
	require.Equal(t, "failures", f.ListFailures(), nil)
	require.Equal(t, "the end of its log", second.Log.GetState().End, first.Log.GetState().Durable)
	require.Equal(t, "whether it is a member", second.Node.IsMember(), true)
	require.Equal(t, "whether it resumes the term", second.Node.GetLocation().IsPrimary, false)
	require.Equal(t, "unfit logs while the record names the first", f.probe().UnfitLogs, []ids.LogID{testLog})
}

// The witnesses take the report of a stopped replica as proof that the appointed process has ended.
func TestFirstPrimaryThatWasReportedAsStoppedNeverLeads(t *testing.T) {
	f := newFixture(t)
	record := f.newRecord(testLog)
	f.memory.SetFault(failLog(testLog))
	f.pushRecords(record)
	require.Equal(t, "its report", f.probe(testLog).FindReport(testLog).Report, topology.Report{})
	f.memory.SetFault(nil)
	f.runFor(time.Second)
	f.confirmRecords(record)
	require.Equal(t, "whether it is a member", f.getReplica(testLog).Node.IsMember(), true)
	require.Equal(t, "whether it leads", f.getReplica(testLog).Node.GetLocation().IsPrimary, false)
}

func TestFirstPrimaryThatAHungDiskKeepsFromOpeningIsReportedAsUnhealthy(t *testing.T) {
	f := newFixture(t)
	record := f.newRecord(testLog)
	f.holdsJobs = true
	f.pushRecords(record)
	require.Equal(t, "unfit logs at first", len(f.probe().UnfitLogs), 0)
	f.now = f.now.Add(2 * f.view.FailureTimeout)
	reply := f.probe(testLog)
	require.Equal(t, "unfit logs", reply.UnfitLogs, []ids.LogID{testLog})
	require.Equal(t, "its report", reply.FindReport(testLog).Report, topology.Report{Process: record.Primary()})
	f.holdsJobs = false
	f.releaseHeld()
	f.confirmRecords(record)
	require.Equal(t, "unfit logs once it is open", len(f.probe().UnfitLogs), 0)
	require.Equal(t, "whether it leads", f.getReplica(testLog).Node.GetLocation().IsPrimary, true)
}

func TestLogThatFailsToOpenIsReportedAndCanBeRemoved(t *testing.T) {
	f := newFixture(t)
	f.createLog()
	f.memory.Crash()
	f.memory.SetFault(failLog(testLog))
	f.start(f.memory)
	f.confirmHost()
	require.Equal(t, "unfit logs", f.probe().UnfitLogs, []ids.LogID{testLog})
	require.Equal(t, "the name in the failure", f.ListFailures()[0].Name, "log-7")

	f.receive(wire.Control{Announce: &wire.Announce{Removals: []wire.Removal{testRemoval}}})
	require.Equal(t, "whether it asks for a verdict", len(f.takeReads(testLog)) > 0, true)
	f.answerRead(wire.Announce{Removals: []wire.Removal{testRemoval}})
	require.Equal(t, "acknowledged removals while the deletion fails", f.takeAcknowledged(), nil)
	f.memory.SetFault(nil)
	f.runFor(2 * time.Second)
	require.Equal(t, "acknowledged removals", f.takeAcknowledged(), []wire.Removal{testRemoval})
	require.Equal(t, "whether anything remains", f.hasFiles(testLog) || len(f.ListFailures()) > 0 || len(f.probe().UnfitLogs) > 0, false)
}

var testRemoval = wire.Removal{Log: testLog, Member: 2, Epoch: 5}

func (f *fixture) pushRemoval() {
	f.receive(wire.Control{Announce: &wire.Announce{Removals: []wire.Removal{testRemoval}}})
}

func TestAbsenceIsNoDeletion(t *testing.T) {
	f := newFixture(t)
	record := f.createLog()
	without := addAgain(record, 5)
	without.Members = without.Members[:1]
	f.confirmRecords(without)
	require.Equal(t, "the refusal after a record without the node", f.getRefusalCode(testLog), wire.CodeRemoved)

	f.restart()
	f.confirmHost()
	f.answerRead(wire.Announce{UnknownLogs: []ids.LogID{testLog}})
	f.takeSent()
	f.runFor(5 * time.Second)
	require.Equal(t, "further reads of an unknown log", f.takeReads(testLog), nil)
	require.Equal(t, "whether it is a member", f.getReplica(testLog).Node.IsMember(), false)
	require.Equal(t, "whether it has its log", f.getReplica(testLog).Log.GetState().End.Position > 0, true)
	f.pushRecords(addAgain(record, 6))
	require.Equal(t, "whether a record makes it ask again", len(f.takeReads(testLog)) > 0, true)
}

func TestRemovalIsAcknowledgedOnlyOnceNoCrashBringsTheLogBack(t *testing.T) {
	f := newFixture(t)
	f.createLog()
	removed := f.getReplica(testLog)
	end := removed.Log.GetState().End
	isAcknowledged := false
	f.runAtEachCall(f.pushRemoval, func(seed uint64) {
		isAcknowledged = isAcknowledged || slices.Contains(f.takeAcknowledged(), testRemoval)
		if restarted := f.startOnImage(seed); restarted.slots[testLog] != nil {
			require.Equal(t, "whether a log that returns was acknowledged", isAcknowledged, false)
			require.Equal(t, "the end of that log", restarted.getReplica(testLog).Log.GetState().End, end)
		} else {
			require.Equal(t, "whether files remain", restarted.hasFiles(testLog), false)
		}
	})
	require.Equal(t, "whether it is acknowledged", isAcknowledged, true)
	require.Equal(t, "the refusal of the removed replica", removed.Node.GetReadView(f.now).Refusal.Code, wire.CodeNoReplica)
	f.pushRemoval()
	require.Equal(t, "the answer to a repetition", f.takeAcknowledged(), []wire.Removal{testRemoval})
}

func TestDeletionWaitsForTheReplicasDiskRequests(t *testing.T) {
	f := newFixture(t)
	next := *f.createLog()
	next.Epoch++
	f.holdsRequests = true
	f.pushRecords(&next)
	f.pushRemoval()
	require.Equal(t, "acknowledged removals while the identity is being stored", f.takeAcknowledged(), nil)
	f.releaseHeld()
	require.Equal(t, "acknowledged removals", f.takeAcknowledged(), []wire.Removal{testRemoval})
	identity, err := f.storage.Identities.GetIdentity(testLog)
	require.NoError(t, err)
	require.Equal(t, "the stored record", identity.Configuration, nil)
}

func TestDelayedRemovalDeletesNoLaterMember(t *testing.T) {
	f := newFixture(t)
	later := addAgain(f.createLog(), testRemoval.Epoch+1)
	f.restart() // As on an old disk, which has not stored later.
	f.confirmHost()
	f.pushRemoval()
	require.Equal(t, "acknowledged removals before a verdict", f.takeAcknowledged(), nil)
	f.confirmRecords(later)
	f.pushRemoval()
	require.Equal(t, "acknowledged removals", f.takeAcknowledged(), []wire.Removal{testRemoval})
	require.Equal(t, "whether it has its log", f.getReplica(testLog).Log.GetState().End.Position > 0, true)

	f.receive(wire.Control{Announce: &wire.Announce{Removals: []wire.Removal{{Log: testLog, Epoch: 1, IsDeleted: true}, {Epoch: 99}}}})
	require.Equal(t, "logs after a deletion", f.storage.Store.ListLogIDs(), []ids.LogID{ids.DefaultLog})
}

func TestLogThatReturnsAtAnyStageOfItsDeletionOpensAsAnotherProcess(t *testing.T) {
	for _, stage := range []string{"stopping", "deleting", "deleted"} {
		t.Run(stage, func(t *testing.T) {
			f := newFixture(t)
			next := *f.createLog()
			next.Epoch++
			f.holdsRequests, f.holdsJobs = stage == "stopping", stage == "deleting"
			f.pushRecords(&next)
			f.pushRemoval()
			later := addAgain(&next, testRemoval.Epoch+1)
			if f.pushRecords(later); stage != "deleted" {
				f.releaseHeld()
			}
			require.Equal(t, "whether it is a member before a read", f.getReplica(testLog).Node.IsMember(), false)
			f.confirmRecords(later)
			report := f.probe(testLog).FindReport(testLog).Report
			expected := topology.Process{Member: 9, Boot: f.boot, Incarnation: 1, Disk: next.Primary().Disk}
			require.Equal(t, "process", report.Process, expected)
			require.Equal(t, "whether it has its log", report.End.Position > 0, stage == "stopping")
		})
	}
}

func TestExcludedNodeServesNoLogAndKeepsItsFiles(t *testing.T) {
	for name, exclude := range map[string]func(*fixture){
		"removed": func(f *fixture) {
			removed := f.view
			removed.Epoch, removed.Members, removed.Nodes = removed.Epoch+1, removed.Members[:1], removed.Nodes[:1]
			f.receive(wire.Control{Announce: wire.NewAnnounce(&removed)})
		},
		"revoked": func(f *fixture) { f.HandleRejection(f.now, testWitness, &wire.Error{RevokedEpoch: f.view.Epoch + 1}) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			record := f.createLog()
			exclude(f)
			records := []*topology.Configuration{record, f.newRecord(1)}
			f.answerRead(wire.Announce{Logs: records, Removals: []wire.Removal{testRemoval, {Log: 2}}})
			require.Equal(t, "the refusal of `default`", f.getRefusalCode(ids.DefaultLog), wire.CodeRemoved)
			require.Equal(t, "the refusal of the other log", f.getRefusalCode(testLog), wire.CodeRemoved)
			require.Equal(t, "whether it leads", f.getReplica(testLog).Node.GetLocation().IsPrimary, false)
			require.Equal(t, "logs", f.storage.Store.ListLogIDs(), []ids.LogID{ids.DefaultLog, testLog})
			require.Equal(t, "acknowledged removals", f.takeAcknowledged(), nil)

			f.view.Epoch += 2
			f.confirmHost()
			require.Equal(t, "whether `default` is a member again", f.getReplica(ids.DefaultLog).Node.IsMember(), true)
			require.Equal(t, "the refusal of the other log before a verdict", f.getRefusalCode(testLog), wire.CodeUnavailable)
			f.confirmRecords(addAgain(record, 9))
			require.Equal(t, "whether the other log has a member again", f.getReplica(testLog).Node.IsMember(), true)
		})
	}
}

// The node may have been removed, and another process may have its name.
func TestUnconfirmedHostNeitherDeletesNorAcknowledges(t *testing.T) {
	f := newFixture(t)
	record := f.createLog()
	f.restart()
	f.confirmRecords(record)
	require.Equal(t, "whether the log needs no verdict on `default`", f.getReplica(testLog).Node.IsMember(), true)
	for range 2 {
		f.answerRead(wire.Announce{Removals: []wire.Removal{testRemoval, {Log: 2}}})
		require.Equal(t, "whether the removed replica is a member", f.getReplica(testLog).Node.IsMember(), false)
		require.Equal(t, "acknowledged removals", f.takeAcknowledged(), nil)
	}
	f.confirmHost()
	f.answerRead(wire.Announce{Removals: []wire.Removal{testRemoval}})
	require.Equal(t, "acknowledged removals of a confirmed host", f.takeAcknowledged(), []wire.Removal{testRemoval})
}
