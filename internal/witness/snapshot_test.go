package witness

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// delayBackgroundWork makes the witness name run such work after delay, and returns the count of pending jobs.
func (c *cluster) delayBackgroundWork(name string, delay time.Duration) (pendingCount *int) {
	witness, pendingCount := c.hosts[name], new(int)
	witness.core.options.RunInBackground = func(work func(), finish func(time.Time) error) {
		*pendingCount++
		c.schedule(delay, func() {
			*pendingCount--
			work()
			c.checkWitness(witness, finish(c.now))
		})
	}
	return pendingCount
}

func TestWitnessGoesOnWhileASnapshotIsEncoded(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithCreatedLogs(t, 6)
	leader := c.hosts[c.findLeader()]
	pendingCount := c.delayBackgroundWork(leader.Name, 10*time.Second)
	for index := 0; *pendingCount == 0; index++ {
		change := topology.Change{Kind: topology.KindSetPolicy, Key: "history_age", Value: fmt.Sprintf("%dh", index+1)}
		c.requireDone(Request{LogName: "log-0", Change: change})
	}
	capturedIndex := leader.core.replica.index
	terms, led := c.listTerms(), c.listLogsLedBy("main-2")
	c.killHost("main-2")
	c.requireFailover(terms, led, 150*time.Millisecond)
	c.requireDone(newDeletion("log-0", ""))
	c.requireDone(newCreation("later"))
	c.waitUntil("the snapshot is stored", 10*time.Second, func() bool { return *pendingCount == 0 })

	snapshot, err := leader.core.replica.log.Snapshot()
	require.NoError(t, err)
	captured, err := decodeState(snapshot)
	require.NoError(t, err)
	if captured.index > capturedIndex || captured.index < minSnapshotEntries || len(captured.DeletedLogs)+len(captured.Removals) > 0 {
		t.Errorf("the snapshot is of entry %d and has %d deletions, expected the state at entry %d", captured.index, len(captured.DeletedLogs), capturedIndex)
	}
	require.Equal(t, "the term in the snapshot", captured.findConfiguration(led[0]).Term, terms[led[0]])
	expected := string(encodeJSON(leader.core.replica.state))
	c.killHost(leader.Name)
	c.startHost(leader.Name)
	require.Equal(t, "the state on the disk", string(encodeJSON(leader.core.replica.state)), expected)
}

func TestAdmissionThatIsEncodedLateStillAdmits(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithCreatedLogs(t, 3)
	pendingCount := c.delayBackgroundWork(c.findLeader(), 3*time.Second)
	c.killHost("w3")
	c.startHost("w3")
	c.runFor(2 * time.Second)
	require.Equal(t, "the count of encodings", *pendingCount, 1)
	require.NoError(t, c.submitRequests("w1", newCreation("later"))[0].Err)
	c.waitUntil("w3 has the later log", 3*time.Second, func() bool { return c.hosts["w3"].core.FindLog("later") != nil })
}

func TestBusyLogsEvictNoHistoryOfAQuietOne(t *testing.T) {
	t.Parallel()
	c, logs := newClusterWithCreatedLogs(t, 10)
	s, reason := c.getLeaderState(), strings.Repeat("x", 4000)
	for index := range 10_000 {
		record := s.findConfiguration(logs[1+index%9])
		if index < 20 {
			record = s.findConfiguration(logs[0])
		}
		s.putLog(record, topology.HistoryEntry{Epoch: ids.Epoch(index + 2), Change: topology.Change{Kind: topology.KindSetPolicy, Reason: reason}})
	}
	require.Equal(t, "the entries of the quiet log", len(s.Logs[logs[0]].History), 21)
	totalBytes := 0
	for _, log := range logs {
		totalBytes += len(encodeJSON(s.Logs[log].History))
	}
	if totalBytes > sharedHistoryBytes || totalBytes < sharedHistoryBytes/2 {
		t.Errorf("the histories have %d bytes, and the bound is %d", totalBytes, sharedHistoryBytes)
	}
}
