package history

import (
	"math/rand/v2"
	"testing"

	"github.com/anishathalye/porcupine"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// operation is an append of recordCount records or, with a recordCount of 0, a
// query of the saved offset. Its result is an offset in both cases.
type operation struct {
	recordCount int
	result      ids.Offset
}

var logModel = porcupine.Model{
	Init: func() any { return ids.Offset(0) },
	Step: func(end, input, _ any) (bool, any) {
		step := input.(operation)
		return step.result == end, step.result + ids.Offset(step.recordCount)
	},
}

// generateHistory returns the operations of a correct log, and a schedule that
// lists each one's index twice: for its call and for its return. A few results
// and return times are then perturbed, which may or may not break the history.
func generateHistory(random *rand.Rand) (operations []operation, schedule []int) {
	var end ids.Offset
	for index := range 6 {
		operations = append(operations, operation{recordCount: random.IntN(3), result: end})
		end += ids.Offset(operations[index].recordCount)
		schedule = append(schedule, index, index)
	}
	for range random.IntN(40) {
		index := random.IntN(len(schedule) - 1)
		schedule[index], schedule[index+1] = schedule[index+1], schedule[index]
	}
	if random.IntN(4) == 0 {
		operations[random.IntN(len(operations))].result = ids.Offset(random.IntN(int(end) + 2))
	}
	return operations, schedule
}

func isAcceptedByChecker(t *testing.T, operations []operation, schedule []int) bool {
	t.Helper()
	s := newScript(t)
	started := map[int]sentAppend{}
	for _, index := range schedule {
		step := operations[index]
		switch sent, isReturn := started[index]; {
		case !isReturn && step.recordCount == 0:
			started[index] = sentAppend{AppendCall: AppendCall{Call: s.BeginCall()}}
		case !isReturn:
			started[index] = s.sendAppend(step.recordCount)
		case step.recordCount == 0:
			s.RecordSavedOffset(sent.Call, step.result)
		default:
			s.RecordSaved(sent.AppendCall, step.result)
		}
	}
	for index, sent := range started {
		s.readAppend(sent, operations[index].result)
	}
	report, err := s.Finish(0)
	if err != nil {
		t.Fatal(err)
	}
	return report.IsPassing()
}

func isLinearizable(operations []operation, schedule []int) bool {
	var events []porcupine.Event
	started := map[int]bool{}
	for _, index := range schedule {
		events = append(events, porcupine.Event{Kind: porcupine.EventKind(started[index]), Id: index, Value: operations[index]})
		started[index] = true
	}
	return porcupine.CheckEvents(logModel, events)
}

func TestCheckerAgreesWithPorcupine(t *testing.T) {
	verdictCounts := map[bool]int{}
	for seed := range uint64(500) {
		operations, schedule := generateHistory(rand.New(rand.NewPCG(seed, 0)))
		expected, actual := isLinearizable(operations, schedule), isAcceptedByChecker(t, operations, schedule)
		if actual != expected {
			t.Fatalf("seed %d: checker accepts = %t, expected %t, for %v in order %v", seed, actual, expected, operations, schedule)
		}
		verdictCounts[expected]++
	}
	if min(verdictCounts[true], verdictCounts[false]) < 100 {
		t.Fatalf("verdict counts are %v, expected at least 100 of each", verdictCounts)
	}
}
