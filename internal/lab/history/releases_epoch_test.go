package history

import (
	"testing"

	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestReleaseMayFollowAnEpochThatIsNotStoredYet(t *testing.T) {
	state, status := newClusterState(), wire.NodeStatus{Name: "main-1", Readable: true}
	status.Report.Process.Member, status.Report.Epoch = 1, 14
	state.recordLogStart(nil, &status)
	status.Report.First.Position, status.Copy.Epoch = 1<<20, 15
	state.recordLogStart(nil, &status)
	if len(state.releases) != 1 || state.releases[0].before.epoch != 14 || state.releases[0].after.epoch != 15 {
		t.Fatalf("releases are %+v, expected one from epoch 14 to 15", state.releases)
	}
}
