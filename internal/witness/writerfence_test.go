package witness

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func TestLateCopyOfAWriterFenceKeepsTheCurrentToken(t *testing.T) {
	t.Parallel()
	const firstFence = `{"kind": "fence_writers", "request_id": "first"}`
	c := newHealthyCluster(t, 1)
	c.commitJSON("w1", firstFence)
	expected := c.commitJSON("w1", `{"kind": "fence_writers", "request_id": "second"}`).WriterFence.Token
	resubmitFirstFence := func() error {
		_, _ = c.submitJSON("w1", firstFence) // A refusal is a correct result too.
		c.runFor(time.Second)
		if actual := c.getLeaderState().getDefaultLog().Configuration.WriterFence.Token; actual != expected {
			return fmt.Errorf("the writer token is %s, expected %s", actual, expected)
		}
		return nil
	}
	require.NoError(t, resubmitFirstFence())
	class := classifyEntry(&topology.HistoryEntry{Change: topology.Change{Kind: topology.KindFenceWriters}})
	for _, name := range []string{"w1", "w2", "w3", "w4", "w5"} {
		c.hosts[name].core.replica.getDefaultLog().evictClass(class, 0) // As evictLargestHistories does among many logs.
	}
	knownbug.ExpectFailure(t, "A very late copy of a writer fence can fence again", "the writer token is", resubmitFirstFence())
}
