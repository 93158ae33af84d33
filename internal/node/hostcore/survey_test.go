package hostcore

import (
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// survey returns the entries of all pages.
func (f *fixture) survey(includesRecords bool) (entries []wire.SurveyEntry, pageCount int) {
	for request := (wire.Survey{IncludesRecords: includesRecords}); pageCount == 0 || request.From != 0; pageCount++ {
		f.takeSent()
		f.receive(wire.Control{Survey: &request})
		page := f.takeSent()[0].Message.SurveyPage
		require.Equal(f.t, "the disk", page.Disk, f.storage.Identities.GetDiskID())
		entries, request.From = append(entries, page.Entries...), page.Next
	}
	return entries, pageCount
}

func TestSurveyListsEveryStoredRecordInPages(t *testing.T) {
	f := newFixture(t)
	records := f.createStandbys(2 * wire.MaxSurveyRecords)
	f.restart()
	for includesRecords, expectedPageCount := range map[bool]int{false: 1, true: 3} {
		entries, pageCount := f.survey(includesRecords)
		require.Equal(t, "the counts of entries and pages", []int{len(entries), pageCount}, []int{len(records) + 1, expectedPageCount})
		for _, entry := range entries[1:] {
			require.Equal(t, "the name", entry.Name, records[entry.Log].Name)
			require.Equal(t, "whether it has the record", entry.Record != nil, includesRecords)
		}
	}
}

func TestRemovedReplicaIsRememberedAndNoOlderRecordCreatesIt(t *testing.T) {
	f := newFixture(t)
	record := f.createLog()
	f.pushRemoval()
	f.restart()
	f.confirmHost()
	f.pushRecords(record, addAgain(record, testRemoval.Epoch))
	require.Equal(t, "whether an old record has created files", f.hasFiles(testLog), false)
	entries, _ := f.survey(true)
	require.Equal(t, "the entry", entries[1], wire.SurveyEntry{Log: testLog, Epoch: testRemoval.Epoch, IsRemoved: true})

	later := addAgain(record, testRemoval.Epoch+1)
	f.pushRecords(later)
	entries, _ = f.survey(true)
	require.Equal(t, "the entry after the node was added again", entries[1], wire.NewSurveyEntry(later))
}

func TestPastRemovalsAreBoundedAndLoadAsTheyWereStored(t *testing.T) {
	f := newFixture(t)
	changes := wal.MetadataValues{}
	for log := range ids.LogID(maxPastRemovals + 2) {
		f.pastRemovals.add(wire.Removal{Log: log + 1, Epoch: 2}, changes)
	}
	f.pastRemovals.add(wire.Removal{Log: 9, Epoch: 5, IsDeleted: true}, changes)
	require.NoError(t, f.storage.Store.GetMetadata().Commit(changes))
	expected := f.pastRemovals
	require.Equal(t, "the counts of keys and logs", []int{len(changes), len(expected.byLog)}, []int{maxPastRemovals, maxPastRemovals - 1})
	f.restart()
	require.Equal(t, "the loaded removals", f.pastRemovals, expected)
}

func TestOnlyACurrentWitnessIsAnsweredASurvey(t *testing.T) {
	f := newFixture(t)
	f.takeSent()
	f.HandleControl(f.now, wire.Peer{Endpoint: wire.Endpoint{Name: "removed"}, IsWitness: true}, &wire.Control{Survey: &wire.Survey{}})
	f.runUntilIdle()
	require.Equal(t, "the answers", f.takeSent(), nil)
}
