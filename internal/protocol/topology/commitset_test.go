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
