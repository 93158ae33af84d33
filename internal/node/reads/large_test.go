package reads

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/node/traffic"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestNativeReaderOfLargeRecordsNeedsNoBudget(t *testing.T) {
	n := startNode(t)
	expected := [][]byte{makeRecord(10), makeRecord(5<<20 + 1), makeRecord(2 << 20), makeRecord(11), makeRecord(3 << 20)}
	for _, data := range expected {
		n.saveRecord(data)
	}
	require.NoError(t, n.limits.large.bytes.Acquire(t.Context(), largeReadBudgetBytes))
	defer n.limits.large.bytes.Release(largeReadBudgetBytes)
	for _, span := range [][2]int{{0, 5}, {1, 3}, {2, 4}} {
		var output bytes.Buffer
		request := wire.ReadRequest{From: new(ids.Offset(span[0])), Count: uint64(span[1] - span[0])}
		require.NoError(t, n.read(t.Context(), request, &stallingSink{hasStalled: true, received: &output}, true, false))
		if actual := decodeRecords(t, &output); !slices.EqualFunc(actual, expected[span[0]:span[1]], bytes.Equal) {
			t.Errorf("the %d records of offsets %v differ from those saved", len(actual), span)
		}
	}
}

type writerFunc func([]byte)

func (w writerFunc) Write(data []byte) (int, error) {
	w(data)
	return len(data), nil
}

func TestLargeBatchThatIsReleasedEndsTheStreamWithoutARefusal(t *testing.T) {
	n := startNode(t)
	n.saveRecord(makeRecord(2 << 20))
	start, err := n.log.Seek(n.saveRecord([]byte("last")))
	require.NoError(t, err)
	err = n.read(t.Context(), wire.ReadRequest{}, &stallingSink{hasStalled: true, received: writerFunc(func(piece []byte) {
		if len(piece) == sendPieceBytes {
			n.log.Release(start.Position)
		}
	})}, true, false)
	require.ErrorIs(t, err, wire.ErrIncompleteMessage)
	if refusal, isRefusal := errors.AsType[*wire.Error](err); isRefusal {
		t.Errorf("the refusal %v would follow half a message", refusal)
	}
}

func TestCreditFollowsTheWriteRateAndExpires(t *testing.T) {
	var credit readCredit
	now, saved := time.Now(), ids.Position(1<<30)
	advance := func(byteCount ids.Position) {
		now, saved = now.Add(creditInterval/2), saved+byteCount
		credit.observe(now, saved)
	}
	countSpends := func() (count int) {
		for credit.trySpend(saved, 1000) {
			count++
		}
		return count
	}
	advance(0)
	require.Equal(t, "spends of old log", countSpends(), 0)
	for range 10 {
		advance(8000)
		require.Equal(t, "spends of new log", countSpends(), 10)
	}
	require.Equal(t, "recent positions", [2]bool{credit.isRecent(saved - 2*8000), credit.isRecent(saved - 4*8000)}, [2]bool{true, false})
	for _, byteCount := range []ids.Position{8000, 0, 0, 0, 0} {
		advance(byteCount)
	}
	require.Equal(t, "spends after a pause", countSpends(), 0)
}

func TestQueueInTheNetworkSuspendsTheCredit(t *testing.T) {
	now, delay := time.Unix(1, 0), maxQueueDelay
	guard := queueGuard{measureDelay: func() time.Duration { return delay }}
	require.Equal(t, "credit without a queue", guard.isClear(now), true)
	now, delay = now.Add(maxQueueDelay), 2*maxQueueDelay
	require.Equal(t, "credit with one", guard.isClear(now), false)
	now = now.Add(queuePauses.Min)
	require.Equal(t, "credit while the queue lasts", guard.isClear(now), false)
	delay = 0
	require.Equal(t, "credit during the longer pause", guard.isClear(now.Add(queuePauses.Min)), false)
	require.Equal(t, "credit after it", guard.isClear(now.Add(2*queuePauses.Min)), true)
}

func TestReaderOfRecentLogNeedsNoGrant(t *testing.T) {
	n := startNode(t)
	n.saveRecord(makeRecord(200 << 10))
	n.credit.interval.Store(&savedInterval{startedAt: time.Now().Add(testTimeout)})
	require.NoError(t, n.read(t.Context(), wire.ReadRequest{}, &stallingSink{hasStalled: true, received: io.Discard}, true, false))
	require.Equal(t, "granted bytes", n.limits.bandwidth.Network.GetUsage(traffic.ClassRead).GrantedBytes, 0)
	require.NoError(t, n.read(t.Context(), wire.ReadRequest{}, &stallingSink{hasStalled: true, received: io.Discard}, true, false))
	require.Equal(t, "a second copy needs grants", n.limits.bandwidth.Network.GetUsage(traffic.ClassRead).GrantedBytes > 100<<10, true)
}
