package barrier

import (
	"cmp"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestBarrierNeedsSavedLogAndALaterConfirmation(t *testing.T) {
	for name, test := range map[string]struct {
		confirmedAfter, age       time.Duration
		savedOffset               ids.Offset
		isBlocked, needsWitnesses bool
		expected                  []wire.Code
	}{
		"saved and confirmed": {savedOffset: 5, expected: []wire.Code{wire.CodeOK}},
		"not saved":           {savedOffset: 4, age: witnessDelay},
		"confirmed too early": {savedOffset: 5, confirmedAfter: -1},
		"slow wait set":       {savedOffset: 5, confirmedAfter: -1, age: witnessDelay, needsWitnesses: true},
		"blocked wait set":    {savedOffset: 5, confirmedAfter: -1, isBlocked: true, needsWitnesses: true},
		"timeout":             {savedOffset: 4, age: timeout, expected: []wire.Code{wire.CodeUnavailable}},
	} {
		t.Run(name, func(t *testing.T) {
			var queue Queue
			var codes []wire.Code
			start := time.Unix(1, 0)
			queue.Add(start, 5, func(refusal *wire.Error) { codes = append(codes, cmp.Or(refusal, &wire.Error{Code: wire.CodeOK}).Code) })
			queue.ConfirmTerm(start.Add(test.confirmedAfter))
			queue.ConfirmTerm(time.Time{})
			queue.PassSaved(test.savedOffset)
			queue.RefuseExpired(start.Add(test.age), "main-1", 2)
			require.Equal(t, "answers", codes, test.expected)
			require.Equal(t, "NeedsWitnesses", queue.NeedsWitnesses(start.Add(test.age), test.isBlocked), test.needsWitnesses)
			queue.RefuseAll(wire.NewError(wire.CodeNotPrimary, "the term has ended"))
			require.Equal(t, "number of answers after the term", len(codes), 1)
		})
	}
}
