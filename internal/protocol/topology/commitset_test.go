package topology

import (
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
)

func TestAppointmentRecordsOnlyTheDisksThatHaveHeldEverySavedRecord(t *testing.T) {
	current := newTestGenesis(t)
	for _, step := range []struct{ reported, replaced, expected [3]ids.DiskID }{
		{reported: [3]ids.DiskID{"a", "b", "c"}, expected: [3]ids.DiskID{"a", "b", "c"}},
		{reported: [3]ids.DiskID{"a", "b2", "c2"}, replaced: [3]ids.DiskID{2: "c"}, expected: [3]ids.DiskID{"a", "b", "c2"}},
		{reported: [3]ids.DiskID{"a", "b2", "c3"}, replaced: [3]ids.DiskID{2: "c"}, expected: [3]ids.DiskID{"a", "b", "c2"}},
	} {
		evidence := &Evidence{}
		for index, disk := range step.reported {
			report := makeReport(ids.MemberID(index+1), ids.Offset(10-index))
			report.Process.Boot, report.Process.Disk, report.ReplacedDisk = ids.NewBootID(), disk, step.replaced[index]
			evidence.Reports = append(evidence.Reports, report)
		}
		next, err := Apply(current, completeChange(current, Change{Kind: KindRecover, Evidence: evidence}))
		require.NoError(t, err)
		current = next
		actual := [3]ids.DiskID{next.FindCommitSetDisk(1), next.FindCommitSetDisk(2), next.FindCommitSetDisk(3)}
		require.Equal(t, "the recorded disks", actual, step.expected)
	}
}

// An entry without a boot ID lets nothing be saved, so any disk of that member has every saved record.
func TestMemberThatMissedTheFirstAppointmentCountsWithAnyDisk(t *testing.T) {
	genesis, first, other := newTestGenesis(t), makeReport(1, 0), makeReport(2, 0)
	first.Process.Disk, other.Process.Disk = "a", "b"
	forced, err := Apply(genesis, completeChange(genesis, Change{Kind: KindTrustDisks, Evidence: &Evidence{Reports: []Report{first}}}))
	require.NoError(t, err)
	evidence := &Evidence{Reports: []Report{other}}
	_, err = forced.ChooseBestLog(KindTrustDisks, evidence)
	require.NoError(t, err)
	forced.Archive.Ancestors = []Ancestor{{End: makePoint(50)}}
	_, err = forced.ChooseBestLog(KindTrustDisks, evidence)
	require.ErrorContains(t, err, "empty data_directory")
}

// Members 2 and 3 started without the data of their bundles, and member 1 is emptied before they have copied it.
func TestFirstAppointmentRecordsNoDiskThatLacksTheInheritedLog(t *testing.T) {
	genesis := newTestGenesis(t)
	genesis.Archive.Ancestors = []Ancestor{{Cluster: "ancestor", End: makePoint(50)}}
	evidence := &Evidence{Reports: []Report{makeReport(1, 50), makeReport(2, 0), makeReport(3, 0)}}
	first, err := Apply(genesis, completeChange(genesis, Change{Kind: KindRecover, Evidence: evidence}))
	require.NoError(t, err)
	evidence.Reports[0] = makeReport(1, 0)
	evidence.Reports[0].Process.Disk = "emptied"
	_, err = first.ChooseBestLog(KindRecover, evidence)
	require.ErrorContains(t, err, "empty data_directory")
	evidence.Reports[1] = makeReport(2, 50)
	_, err = first.ChooseBestLog(KindRecover, evidence)
	require.NoError(t, err)
}
