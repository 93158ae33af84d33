package topology

import (
	"fmt"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/version"
)

func TestOverrideRevertsToTheOffsetsThatItsAppointeeHasApplied(t *testing.T) {
	revert := func(active version.Cluster, forced ids.Offset) *View {
		view := &View{Cluster: Cluster{ActiveVersion: active}, Configuration: Configuration{TrimOffset: 90, ForcedTrimOffset: forced, ConsumerFloor: 80}}
		view.revertReleaseOffsets(&Report{End: makePoint(70), Applied: ReleaseOffsets{IsKnown: true, Trim: 30, ConsumerFloor: 20}})
		return view
	}
	require.Equal(t, "the offsets", revert(2, 0).GetReleaseOffsets(), ReleaseOffsets{IsKnown: true, Trim: 30, ConsumerFloor: 20})
	require.Equal(t, "the trim beside a forced one", revert(2, 50).TrimOffset, 50)

	var err error
	if trim := revert(version.First, 0).TrimOffset; trim != 30 {
		err = fmt.Errorf("the override keeps the trim before offset %d, expected 30", trim)
	}
	knownbug.ExpectFailure(t, "Until `upgrade finalize`, an override keeps a trim whose snapshot is lost", "the override keeps the trim", err)
}
