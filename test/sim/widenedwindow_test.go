package sim

import (
	"testing"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
)

// In this seed, history_until_trim is set while three members are cut off. A change of the schedule can need another seed.
func TestWindowThatGrowsWhileMembersAreCutOffRecordsNoLoss(t *testing.T) {
	t.Parallel()
	s := newSimulation(71021093, newFlagTracer())
	var err error
	if failure := s.catchViolation(s.runSeed); failure != nil {
		err = failure
	}
	knownbug.ExpectFailure(t, "A window that grows while members are cut off can be followed by a recorded loss", "is recorded as lost, without a disk fault", err)
}
