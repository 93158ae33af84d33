package history

import (
	"errors"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// The fence of epoch 3 ends the log at offset 0, and that of epoch 5 at offset 10.
func TestFenceCheckerFindsPlantedErrors(t *testing.T) {
	for name, test := range map[string]struct {
		append   fencedAppend
		storedAt []ids.Offset
		expected string
	}{
		"before the next fence":  {fencedAppend{token: 3, isSaved: true, offset: 9}, []ids.Offset{9}, ""},
		"refused and absent":     {fencedAppend{token: 3, isRefused: true}, nil, ""},
		"older token":            {fencedAppend{token: 3}, []ids.Offset{10}, "the fence of epoch 5 ended the log"},
		"no token":               {fencedAppend{}, []ids.Offset{0}, "the fence of epoch 3 ended the log"},
		"cursor beyond the end":  {fencedAppend{token: 5}, []ids.Offset{9}, "the fence of epoch 5 ended the log"},
		"stored twice":           {fencedAppend{token: 5}, []ids.Offset{10, 11}, "stored again"},
		"refused and stored":     {fencedAppend{token: 5, isRefused: true}, []ids.Offset{10}, "was refused"},
		"acknowledged elsewhere": {fencedAppend{token: 5, isSaved: true, offset: 11}, []ids.Offset{10}, "is stored at 10"},
		"acknowledged and lost":  {fencedAppend{token: 5, isSaved: true, offset: 10}, nil, "is not in the log"},
	} {
		t.Run(name, func(t *testing.T) {
			var checker FenceChecker
			err := errors.Join(checker.RecordFence(3, 0), checker.RecordFence(5, 10))
			number := checker.BeginAppend(test.append.token)
			checker.EndAppend(number, test.append.offset, test.append.isSaved, test.append.isRefused)
			for _, offset := range test.storedAt {
				err = errors.Join(err, checker.CheckRecord(number, offset))
			}
			if err = errors.Join(err, checker.CheckSavedAreRead(0)); test.expected == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expected)
			}
		})
	}
	require.ErrorContains(t, CheckSuccess("a trim", 3, 5), "began after the fence of epoch 5")
	require.NoError(t, CheckSuccess("a trim", 5, 5))
}
