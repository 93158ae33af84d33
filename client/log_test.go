package client

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// expectSavedIn appends a record, and requires that it reaches the log with that ID.
func expectSavedIn(t *testing.T, c *Client, expected LogID) {
	t.Helper()
	expectSaved(t, startAppend(t.Context(), c, "a"), Offset(expected))
}

func expectRefused(t *testing.T, c *Client, cause error) {
	t.Helper()
	expectError(t, receive(t, startAppend(t.Context(), c, "a")).err, ErrRefused, cause)
}

func TestHandlesShareOneConnectionAndNoGoroutine(t *testing.T) {
	const logCount = 300
	f := newFakeLogs(t)
	c := f.newClient(1)
	handles := make([]*Client, logCount)
	for index := range handles {
		name := fmt.Sprint("log-", index)
		f.commit(f.newRecord(name, LogID(index+1), 1, index%2))
		handles[index] = c.Log(name)
	}
	goroutineCount := runtime.NumGoroutine()
	var appending sync.WaitGroup
	for index, handle := range handles {
		appending.Go(func() {
			if offset, err := handle.Append(t.Context(), nil); err != nil || offset != Offset(index+1) {
				t.Errorf("the append of log ID %d ended with offset %d and error %v", index+1, offset, err)
			}
		})
	}
	appending.Wait()
	for _, h := range f.hosts[:2] {
		require.Equal(t, "connections of "+h.endpoint.Name, h.connectionCount.Load(), 1)
	}
	require.WaitUntil(t, time.Minute, "the handles have no goroutines", func() bool { return runtime.NumGoroutine() < goroutineCount+logCount/10 })
	handles[0].Close()
	expectRefused(t, handles[0], ErrClosed)
	expectSavedIn(t, handles[2], 3)
	c.Close()
	expectRefused(t, handles[2], ErrClosed)
	expectRefused(t, c.Log("log-1"), ErrClosed)
}

func TestLogThatDoesNotAnswerStaysWithinItsLinksLimit(t *testing.T) {
	const recordBytes = 3 << 20
	f := newFakeLogs(t)
	f.commit(f.newRecord("slow", 1, 1, 0))
	f.commit(f.newRecord("fast", 2, 1, 0))
	f.heldLog.Store(1)
	c := f.newClient(1)
	slow, fast := c.Log("slow"), c.Log("fast")
	expectSavedIn(t, fast, 2)
	require.NoError(t, slow.Connect(t.Context()))
	pipeline := slow.NewPipeline(t.Context())
	for range DefaultBufferBytes / recordBytes {
		require.NoError(t, pipeline.Append(func(Offset, error) {}, make([]byte, recordBytes)))
	}
	var held []linkAppend
	for range wire.MaxLinkBytes/recordBytes + 1 {
		held = append(held, receive(t, f.held))
	}
	for range 3 { // Each would follow another request of the slow log, which takes turns with it.
		expectSavedIn(t, fast, 2)
	}
	require.Equal(t, "requests beyond the limit", len(f.held), 0)
	f.heldLog.Store(0)
	for _, request := range held {
		request.answer(wire.CodeOK, 0)
	}
	require.NoError(t, pipeline.Close())
}

func TestCommitsOfALogThatDoesNotAnswerDelayNoOther(t *testing.T) {
	f := newFakeLogs(t)
	f.commit(f.newRecord("slow", 1, 1, 0))
	f.commit(f.newRecord("fast", 2, 1, 0))
	f.heldLog.Store(1)
	c := f.newClient(1)
	commit := func(ctx context.Context, log *Client) error {
		attempt := consumerAttempt{client: log, primary: log.log.GetView().Candidates[0]}
		return attempt.exchangeCommit(ctx, time.Minute, wire.Commit{Name: "billing"})
	}
	slow, fast := c.Log("slow"), c.Log("fast")
	require.NoError(t, errors.Join(slow.Connect(t.Context()), fast.Connect(t.Context())))
	abandoned, cancel := context.WithCancel(t.Context())
	cancel()
	for range 3 * wire.MaxLinkCommits {
		expectError(t, commit(abandoned, slow), context.Canceled)
	}
	require.NoError(t, commit(t.Context(), fast))
}

func TestResultForAClosedHandleReachesNoOther(t *testing.T) {
	f := newFakeLogs(t)
	f.commit(f.newRecord("orders", 1, 1, 0))
	f.heldLog.Store(1)
	c := f.newClient(1)
	require.NoError(t, c.Log("orders").Connect(t.Context())) // It keeps the connection open.
	closed := c.Log("orders")
	abandoned := startAppend(t.Context(), closed, "a")
	late := receive(t, f.held)
	closed.Close()
	expectError(t, receive(t, abandoned).err, ErrUnknown, ErrClosed)
	done := startAppend(t.Context(), c.Log("orders"), "b")
	request := receive(t, f.held)
	late.answer(wire.CodeOK, 5)
	request.answer(wire.CodeOK, 6)
	expectSaved(t, done, 6)
}

func TestHandleNeverReachesANewLogOfItsName(t *testing.T) {
	f := newFakeLogs(t)
	f.commit(f.newRecord("orders", 1, 1, 0, 1))
	c := f.newClient(1)
	handle, idle := c.Log("orders"), c.Log("orders")
	expectSavedIn(t, idle, 1)
	cursor, err := handle.AppendWithCursor(t.Context(), nil)
	require.NoError(t, err)
	reader := c.Log("orders").NewReader(ReadOptions{Follow: true, Node: "node-1"})
	defer reader.Close()
	_, err = reader.Next(t.Context())
	require.NoError(t, err)
	f.heldLog.Store(1)
	pending := startAppend(t.Context(), handle, "a")
	request := receive(t, f.held)

	f.commit(f.newRecord("orders", 2, 1, 0, 1))
	request.link.send(f.hosts[0].getLocation(1))
	expectError(t, receive(t, pending).err, ErrUnknown, ErrLogDeleted)
	for _, bound := range []*Client{handle, handle.Clone(), idle} {
		expectRefused(t, bound, ErrLogDeleted)
		expectError(t, bound.Trim(t.Context(), 1), ErrRefused, ErrLogDeleted)
		_, err = bound.GetBounds(t.Context())
		expectError(t, err, ErrLogDeleted)
	}
	_, err = reader.Next(t.Context())
	expectError(t, err, ErrLogDeleted)
	require.Equal(t, "saved appends", f.hosts[0].appendCount.Load(), 2)

	_, err = c.Log("orders").AppendAfter(t.Context(), cursor, nil)
	expectError(t, err, ErrRefused, ErrWrongLog)
	require.Equal(t, "whether the error names the cause", strings.Contains(err.Error(), "deleted and created again"), true)
	expectSavedIn(t, c.Log("orders"), 2)
}

func TestCursorOfAnotherLogIsRefused(t *testing.T) {
	f := newFakeLogs(t)
	f.commit(f.newRecord("orders", 1, 1, 0))
	f.commit(f.newRecord("audit", 2, 1, 0))
	c := f.newClient(1)
	own, err := c.Log("orders").AppendWithCursor(t.Context(), nil)
	require.NoError(t, err)
	require.Equal(t, "cursor", own.String(), fmt.Sprintf("1:1:%s:orders:1", f.authority.Cluster))
	for name, cursor := range map[string]Cursor{"audit": own, DefaultLog: own, "orders": {Offset: 1, Term: 1, Cluster: own.Cluster}} {
		_, err = c.Log(name).AppendAfter(t.Context(), cursor, nil)
		expectError(t, err, ErrRefused, ErrWrongLog)
		pipeline := c.Log(name).NewPipeline(t.Context())
		pipeline.StartAfter(cursor)
		expectError(t, pipeline.Append(func(Offset, error) {}, nil), ErrRefused, ErrWrongLog)
		expectError(t, pipeline.Close(), ErrRefused, ErrWrongLog)
		expectRecords(t, startRead(t, c.Log(name), ReadOptions{After: cursor}), ErrWrongLog)
	}
	_, err = c.Log("orders").AppendAfter(t.Context(), own, nil)
	require.NoError(t, err)
}

func TestUnknownAndInvalidNamesFailAtOnce(t *testing.T) {
	f := newFakeLogs(t)
	c := f.newClient(1)
	for name, cause := range map[string]error{"orders": ErrUnknownLog, "": ErrInvalidLogName, "../trim": ErrInvalidLogName} {
		handle := c.Log(name)
		expectRefused(t, handle, cause)
		expectError(t, handle.Connect(t.Context()), cause)
		expectError(t, handle.Trim(t.Context(), 1), ErrRefused, cause)
		expectRecords(t, startRead(t, handle, ReadOptions{Node: "node-0"}), cause)
	}
	options := f.newOptions(f.authority)
	options.Log = "Orders"
	_, err := New(options)
	expectError(t, err, ErrInvalidLogName)

	handle := c.Log("orders")
	expectRefused(t, handle, ErrUnknownLog)
	f.commit(f.newRecord("orders", 1, 1, 0))
	expectSavedIn(t, handle, 1)
}

func TestStaleServersMakeNoNewLogLookUnknownOrDeleted(t *testing.T) {
	f := newFakeLogs(t)
	deleted, created := f.newRecord("orders", 1, 1, 0), f.newRecord("orders", 2, 1, 1)
	f.commit(deleted)
	f.committed.Store("orders", created)
	var failureCount atomic.Int64
	handle := f.newClient(1).LogWithHooks("orders", Hooks{OnConnectionError: func(node string, _ error) {
		if node == "node-1" && failureCount.Add(1) == 4 { // The witness has been asked meanwhile.
			f.hosts[1].records.Store("orders", created)
		}
	}})
	expectSavedIn(t, handle, 2)
}

func TestWithoutAQuorumTheNewestLogOfTheNameIsUsed(t *testing.T) {
	f := newFakeLogs(t)
	f.lacksQuorum.Store(true)
	f.hosts[0].records.Store("orders", f.newRecord("orders", 1, 9, 0))
	f.hosts[3].records.Store("orders", f.newRecord("orders", 2, 1, 3))
	c := f.newClient(len(f.hosts))
	expectSavedIn(t, c.Log("orders"), 2)

	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	_, err := c.Log("audit").Append(ctx, nil)
	expectError(t, err, ErrRefused, context.DeadlineExceeded)
	require.Equal(t, "whether the name is called unknown", errors.Is(err, ErrUnknownLog), false)
}

func TestWithoutAQuorumOneStaleNodeDoesNotForbidALog(t *testing.T) {
	f := newFakeLogs(t)
	f.lacksQuorum.Store(true)
	f.hosts[0].lacksGrant.Store(true)
	c := f.newClient(len(f.hosts))
	isFinal, err := c.cluster.lookUpLog(c.cluster.openLog("orders"))
	if isFinal || errors.Is(err, ErrForbidden) {
		t.Errorf("the lookup returned isFinal = %t and %v, expected a retry", isFinal, err)
	}
	for _, h := range f.hosts {
		h.lacksGrant.Store(true)
	}
	expectRefused(t, c.Log("orders"), ErrForbidden)
}

func TestHandleFollowsAMoveToUnknownNodesWithoutTheWitnesses(t *testing.T) {
	f := newFakeLogs(t)
	f.commit(f.newRecord("orders", 1, 1, 0, 1))
	handle := f.newClient(1).Log("orders")
	expectSavedIn(t, handle, 1)
	f.lacksQuorum.Store(true)
	f.commit(f.newRecord("orders", 1, 2, 3, 2))
	f.witness.records.Clear()
	expectSavedIn(t, handle, 1)
	require.Equal(t, "appends on the new primary", f.hosts[3].appendCount.Load(), 1)
}

func TestSilenceReplacesTheConnectionOnlyIfNoLogIsAnswered(t *testing.T) {
	t.Parallel()
	for expectedCount, usesOtherLog := range map[int64]bool{1: true, 2: false} {
		t.Run(fmt.Sprint("uses other log: ", usesOtherLog), func(t *testing.T) {
			t.Parallel()
			f := newFakeLogs(t)
			f.commit(f.newRecord("slow", 1, 1, 0))
			f.commit(f.newRecord("fast", 2, 1, 0))
			f.heldLog.Store(1)
			c := f.newClient(1)
			fast := c.Log("fast")
			expectSavedIn(t, fast, 2)
			done := startAppend(t.Context(), c.Log("slow"), "a")
			first := receive(t, f.held)
			if usesOtherLog {
				expectSavedIn(t, fast, 2)
			}
			retry := receive(t, f.held)
			first.answer(wire.CodeOverloaded, 0) // Its link has closed.
			retry.answer(wire.CodeOK, 3)
			expectSaved(t, done, 3)
			expectSavedIn(t, fast, 2)
			require.Equal(t, "connections", f.hosts[0].connectionCount.Load(), expectedCount)
		})
	}
}

func TestClosingAPipelineRefusesTheAppendThatWaitsForItsLog(t *testing.T) {
	f := newFakeLogs(t)
	f.lacksQuorum.Store(true)
	handle := f.newClient(1).Log("orders")
	pipeline, submitted := handle.NewPipeline(t.Context()), make(chan error)
	go func() { submitted <- pipeline.Append(func(Offset, error) {}, nil) }()
	require.WaitUntil(t, time.Minute, "a lookup has failed", func() bool {
		return strings.Contains(handle.log.explainLookupDelay().Error(), "witness witness: no quorum")
	})
	expectError(t, pipeline.Close(), ErrRefused, ErrClosed)
	expectError(t, receive(t, submitted), ErrRefused, ErrClosed)
}

func TestRefusalOfAConnectionReachesItsHandles(t *testing.T) {
	f := newFakeLogs(t)
	f.commit(f.newRecord("orders", 1, 1, 0))
	f.hosts[0].isRefusing.Store(true)
	expectRefused(t, f.newClient(1).Log("orders"), ErrForbidden)
}
