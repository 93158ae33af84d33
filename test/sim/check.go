package sim

import (
	"fmt"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// check names a property. docs/internals/simulator.md defines each.
type check string

const (
	checkInvariant     check = "invariant"
	checkDurable       check = "durable when saved"
	checkSavedLog      check = "saved log"
	checkRecovery      check = "recovery"
	checkAppends       check = "appends"
	checkLinearizable  check = "linearizable"
	checkReads         check = "reads"
	checkStaleness     check = "staleness"
	checkEpochs        check = "epochs"
	checkOperators     check = "operator results"
	checkFailover      check = "failover"
	checkHolds         check = "holds"
	checkConsumers     check = "consumers"
	checkJustification check = "justification"
	checkHistory       check = "history"
	checkCopies        check = "copies"
	checkSites         check = "sites"
	checkAnswers       check = "answers"
	checkArchive       check = "archive"
	checkNonMembers    check = "non-members"
	checkIsolation     check = "isolation"
	checkDeletion      check = "deletion"
	checkAuthority     check = "authority"
	checkFlowControl   check = "flow control"
	checkVersions      check = "versions"
	checkNoHalt        check = "no halt"
	checkNoPanic       check = "no panic"
	checkProgress      check = "progress"
	checkWriterFence   check = "writer fence"
	checkScenario      check = "scenario"
)

// violation is a failed check. It ends the run, as a panic.
type violation struct {
	check   check
	at      time.Duration
	message string
}

func (v *violation) Error() string {
	return fmt.Sprintf("check %q failed at %.6fs: %s", v.check, v.at.Seconds(), v.message)
}

func (s *logSimulation) fail(failed check, format string, arguments ...any) {
	if s.id != ids.DefaultLog {
		format = "in " + s.String() + ", " + format
	}
	s.simulation.fail(failed, format, arguments...)
}

func (s *simulation) fail(failed check, format string, arguments ...any) {
	panic(&violation{failed, s.now, fmt.Sprintf(format, arguments...)})
}
