package traffic

import (
	"testing"
	"testing/synctest"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestRestOfAFrameFollowsThePriorityOfItsLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, priority := newLimiter(Network), NewPriority(ClassStandby)
		var pieceSizes []int64
		writer := limiter.NewPriorityWriter(t.Context(), priority, transferFunc(func(piece []byte) (int, error) {
			pieceSizes = append(pieceSizes, int64(len(piece)))
			priority.Set(ClassCandidate, len(pieceSizes) > 1)
			return len(piece), nil
		}))
		writtenBytes, err := writer.Write(make([]byte, 16<<20))
		require.NoError(t, err)
		require.Equal(t, "written bytes", writtenBytes, 16<<20)
		require.Equal(t, "piece count", len(pieceSizes), 3)
		require.Equal(t, "bytes granted to a standby", limiter.GetUsage(ClassStandby).GrantedBytes, pieceSizes[0])
		require.Equal(t, "bytes granted to a candidate", limiter.GetUsage(ClassCandidate).GrantedBytes, pieceSizes[1])
	})
}
