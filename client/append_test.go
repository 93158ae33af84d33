package client

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/pki/pkitest"
	"github.com/epochlog/epochlog/internal/protocol/session"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

type outcome struct {
	offset Offset
	err    error
}

func startAppend(ctx context.Context, c *Client, data string) <-chan outcome {
	done := make(chan outcome, 1)
	go func() {
		offset, err := c.Append(ctx, []byte(data))
		done <- outcome{offset: offset, err: err}
	}()
	return done
}

func expectSaved(t *testing.T, done <-chan outcome, expected Offset) {
	t.Helper()
	if actual := receive(t, done); actual.err != nil || actual.offset != expected {
		t.Fatalf("append ended with offset %d and error %v, expected offset %d", actual.offset, actual.err, expected)
	}
}

func expectError(t *testing.T, err error, expected ...error) {
	t.Helper()
	for _, target := range expected {
		if !errors.Is(err, target) {
			t.Fatalf("error is %v, expected it to match %q", err, target)
		}
	}
}

func TestSilentPrimaryIsReplacedOnTheWatchersConnection(t *testing.T) {
	f := newFakeCluster(t)
	done := startAppend(t.Context(), f.newClient(), "a")
	original := receive(t, f.nodes[0].appends)
	require.WaitUntil(t, time.Minute, "the client watches the successor", func() bool { return f.nodes[1].connectionCount.Load() > 0 })
	f.appointSecond()
	retry := receive(t, f.nodes[1].appends)
	if retry.Producer != original.Producer || retry.Sequence != original.Sequence {
		t.Fatalf("the retry is %v, expected the identity of %v", retry.Append, original.Append)
	}
	retry.answer(wire.CodeOK, 7)
	expectSaved(t, done, 7)
	if count := f.nodes[1].connectionCount.Load(); count != 1 {
		t.Fatalf("the successor accepted %d connections, expected 1", count)
	}
}

func TestRepeatedStallsCostOneHandshakeAndNoResend(t *testing.T) {
	f := newFakeCluster(t)
	c := f.newClient()
	for offset := range Offset(3) {
		done := startAppend(t.Context(), c, "a")
		request := receive(t, f.nodes[0].appends)
		time.Sleep(fakeFailureTimeout)
		require.WaitUntil(t, time.Minute, "the client watches the successor", func() bool { return f.nodes[1].connectionCount.Load() > 0 })
		request.answer(wire.CodeOK, offset)
		expectSaved(t, done, offset)
	}
	if primary, successor := f.nodes[0].connectionCount.Load(), f.nodes[1].connectionCount.Load(); primary != 1 || successor != 1 || len(f.nodes[0].appends) > 0 {
		t.Fatalf("the primary accepted %d connections and the successor %d, expected 1 each and no resend", primary, successor)
	}
}

func TestIdleClientConnectsAheadOfASwitchover(t *testing.T) {
	f := newFakeCluster(t)
	c := f.newClient()
	done := startAppend(t.Context(), c, "a")
	request := receive(t, f.nodes[0].appends)
	request.answer(wire.CodeOK, 0)
	expectSaved(t, done, 0)

	announced := f.change(func(location *wire.Location) { location.SwitchoverTarget = "second" })
	announced.IsPrimary = true
	_ = wire.WriteMessage(request.conn, &announced)
	require.WaitUntil(t, time.Minute, "the client watches the target", func() bool { return f.nodes[1].connectionCount.Load() > 0 })
	_ = wire.WriteMessage(request.conn, new(f.appointSecond()))
	done = startAppend(t.Context(), c, "b")
	receive(t, f.nodes[1].appends).answer(wire.CodeOK, 1)
	expectSaved(t, done, 1)
	if count := f.nodes[1].connectionCount.Load(); count != 1 {
		t.Fatalf("the target accepted %d connections, expected 1", count)
	}
}

// The node that was removed still runs, and still answers under its name.
func TestMemberThatTookOverANameIsFoundAtItsOwnAddress(t *testing.T) {
	f := newFakeCluster(t)
	replacement := f.addNode("second")
	done := startAppend(t.Context(), f.newClient(), "a")
	receive(t, f.nodes[0].appends)
	require.WaitUntil(t, time.Minute, "the client watches the successor", func() bool { return f.nodes[1].connectionCount.Load() > 0 })
	f.change(func(location *wire.Location) {
		location.Term, location.Members = 2, []wire.MemberLocation{{Endpoint: replacement.endpoint}, location.Members[2]}
	})
	receive(t, replacement.appends).answer(wire.CodeOK, 7)
	expectSaved(t, done, 7)
}

func TestBrokenConnectionIsRedialed(t *testing.T) {
	f := newFakeCluster(t)
	done := startAppend(t.Context(), f.newClient(), "a")
	receive(t, f.nodes[0].appends).conn.Close()
	receive(t, f.nodes[0].appends).answer(wire.CodeOK, 3)
	expectSaved(t, done, 3)
}

func TestUnansweredConnectionIsReplaced(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	done := startAppend(t.Context(), f.newClient(), "a")
	lost, retry := receive(t, f.nodes[0].appends), receive(t, f.nodes[0].appends)
	if lost.conn == retry.conn {
		t.Fatal("the request was resent on the silent connection")
	}
	retry.answer(wire.CodeOK, 3)
	expectSaved(t, done, 3)
}

func TestCanceledAppend(t *testing.T) {
	f := newFakeCluster(t)
	c := f.newClient()

	ctx, cancel := context.WithCancel(t.Context())
	done := startAppend(ctx, c, "unanswered")
	receive(t, f.nodes[0].appends)
	cancel()
	expectError(t, receive(t, done).err, ErrUnknown, context.Canceled)
	expectError(t, receive(t, startAppend(ctx, c, "never sent")).err, ErrRefused, context.Canceled)

	// The answer to the resend arrives after the cancellation, and still counts.
	ctx, cancel = context.WithCancel(t.Context())
	done = startAppend(ctx, c, "refused")
	receive(t, f.nodes[0].appends).answer(wire.CodeUnavailable, 0)
	resend := receive(t, f.nodes[0].appends)
	cancel()
	require.WaitUntil(t, time.Minute, "the append is stopping", func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return c.session.Producer.IsStopping()
	})
	resend.answer(wire.CodeUnavailable, 0)
	expectError(t, receive(t, done).err, ErrRefused, ErrUnavailable, context.Canceled)
}

func TestCloseEndsEveryCall(t *testing.T) {
	f := newFakeCluster(t)
	c := f.newClient()
	done := startAppend(t.Context(), c, "a")
	receive(t, f.nodes[0].appends)
	c.Close()
	expectError(t, receive(t, done).err, ErrUnknown, ErrClosed)
	expectError(t, receive(t, startAppend(t.Context(), c, "b")).err, ErrRefused, ErrClosed)
	_, err := c.GetBounds(t.Context())
	expectError(t, err, ErrClosed)
}

func TestFullBufferBlocksTheCaller(t *testing.T) {
	f := newFakeCluster(t)
	options := f.newOptions(f.authority)
	options.BufferBytes = 100
	c := f.openClient(options)
	first := startAppend(t.Context(), c, string(make([]byte, 200)))
	request := receive(t, f.nodes[0].appends)

	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	second := startAppend(t.Context(), c, "b")
	expectError(t, receive(t, startAppend(ctx, c, "c")).err, ErrRefused, context.DeadlineExceeded)
	if len(f.nodes[0].appends) > 0 {
		t.Fatal("an append was sent although the buffer was full")
	}
	request.answer(wire.CodeOK, 0)
	receive(t, f.nodes[0].appends).answer(wire.CodeOK, 1)
	expectSaved(t, first, 0)
	expectSaved(t, second, 1)
}

func TestCallbacksNeverRunInsideAppend(t *testing.T) {
	f := newFakeCluster(t)
	go func() {
		for {
			select {
			case request := <-f.nodes[0].appends:
				request.answer(wire.CodeOK, 0)
			case <-t.Context().Done():
				return
			}
		}
	}()
	const appendCount = 20_000
	var mutex sync.Mutex
	completedCount, pipeline := 0, f.newClient().NewPipeline(t.Context())
	for index := range appendCount {
		mutex.Lock()
		err := pipeline.Append(func(_ Offset, err error) {
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil && completedCount == index {
				completedCount++
			}
		}, nil)
		mutex.Unlock()
		if err != nil {
			t.Fatal(err)
		}
	}
	if err := pipeline.Close(); err != nil || completedCount != appendCount {
		t.Fatalf("%d appends completed in order with error %v, expected %d", completedCount, err, appendCount)
	}
}

func TestAnotherClustersCertificateFailsWithoutADeadline(t *testing.T) {
	f := newFakeCluster(t)
	c := f.openClient(f.newOptions(pkitest.NewAuthority(t)))
	expectError(t, receive(t, startAppend(t.Context(), c, "a")).err, ErrRefused)
	if err := c.Connect(t.Context()); !isRejection(err) {
		t.Fatalf("Connect returned %v, expected a rejection", err)
	}
}

func TestAppendsWithShortTimeoutsStillFindTheSuccessor(t *testing.T) {
	f := newFakeCluster(t)
	f.change(func(location *wire.Location) { location.FailureTimeout = time.Second })
	c := f.newClient()
	f.appointSecond()
	require.WaitUntil(t, time.Minute, "an append reaches the successor", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		defer cancel()
		_, _ = c.Append(ctx, []byte("a")) // No node answers.
		return len(f.nodes[1].appends) > 0
	})
}

func TestFailoverOfManyClientsNeedsNoHandshake(t *testing.T) {
	const clientCount = 20
	f := newFakeCluster(t)
	f.change(func(location *wire.Location) {
		location.FailureTimeout = time.Minute
		location.Members[1].Role, location.Members[2].Role = topology.RoleSync, topology.RoleSync
	})
	root := f.openClient(f.newOptions(f.authority))
	var outcomes []<-chan outcome
	var requests []fakeAppend
	for range clientCount {
		c := root.Clone()
		t.Cleanup(c.Close)
		if err := c.Connect(t.Context()); err != nil {
			t.Fatal(err)
		}
		outcomes, requests = append(outcomes, startAppend(t.Context(), c, "a")), append(requests, receive(t, f.nodes[0].appends))
	}
	require.WaitUntil(t, time.Minute, "every client has a spare", func() bool { return f.nodes[1].connectionCount.Load() == clientCount })

	location := f.change(func(location *wire.Location) {
		members := location.Members
		location.Term, location.Members = 3, []wire.MemberLocation{{Endpoint: members[1].Endpoint}, members[2], members[0]}
	})
	for _, request := range requests {
		_ = wire.WriteMessage(request.conn, &location)
	}
	for range clientCount {
		receive(t, f.nodes[1].appends).answer(wire.CodeOK, 0)
	}
	for _, done := range outcomes {
		expectSaved(t, done, 0)
	}
	if successor, other := f.nodes[1].connectionCount.Load(), f.nodes[2].connectionCount.Load(); successor != clientCount || other != 0 {
		t.Fatalf("the successor accepted %d connections and the third node %d, expected %d and 0", successor, other, clientCount)
	}
}

func TestCloseReleasesOnlyAProducerWithEveryResult(t *testing.T) {
	f := newFakeCluster(t)
	retrying, answered := f.newClient(), f.newClient()
	done := startAppend(t.Context(), retrying, "a")
	receive(t, f.nodes[0].appends).conn.Close()
	receive(t, f.nodes[0].appends).answer(wire.CodeOK, 0)
	expectSaved(t, done, 0)
	retrying.Close()

	done = startAppend(t.Context(), answered, "b")
	request := receive(t, f.nodes[0].appends)
	request.answer(wire.CodeOK, 1)
	expectSaved(t, done, 1)
	answered.Close()
	require.Equal(t, "released producer", receive(t, f.nodes[0].releases).Producer, request.Producer)
	require.Equal(t, "further releases", len(f.nodes[0].releases), 0)
}

func (c *Client) countLinks() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.session.CountLinks()
}

// The search widens to the third node after two failure timeouts.
func TestClonesShareALimitOnLinksAndAllFindThePrimary(t *testing.T) {
	const clientCount, extraLinkLimit = 12, 3
	f := newFakeCluster(t)
	root := f.openClient(f.newOptions(f.authority))
	root.cluster.ExtraLinkLimit = extraLinkLimit
	var clones []*Client
	var outcomes []<-chan outcome
	for range clientCount {
		c := root.Clone()
		t.Cleanup(c.Close)
		clones, outcomes = append(clones, c), append(outcomes, startAppend(t.Context(), c, "a"))
		receive(t, f.nodes[0].appends)
	}
	require.WaitUntil(t, time.Minute, "the extra links are in use", func() bool { return f.nodes[2].connectionCount.Load() >= extraLinkLimit })
	time.Sleep(5 * fakeFailureTimeout)
	linkCount := 0
	for _, c := range clones {
		linkCount += c.countLinks()
	}
	if expected := session.OwnLinkCount*clientCount + extraLinkLimit; linkCount > expected {
		t.Fatalf("the clones have %d links, expected at most %d", linkCount, expected)
	}

	f.change(func(location *wire.Location) {
		members := location.Members
		location.Term, location.Members = 2, []wire.MemberLocation{members[2], members[1], members[0]}
	})
	for range clientCount {
		receive(t, f.nodes[2].appends).answer(wire.CodeOK, 0)
	}
	for index, done := range outcomes {
		expectSaved(t, done, 0)
		clones[index].Close()
	}
	require.Equal(t, "extra links after Close", root.cluster.CountExtraLinks(), 0)
	require.WaitUntil(t, time.Minute, "every descriptor is returned", func() bool { return root.cluster.descriptors.getBalance() == session.OwnLinkCount })
}

func (b *descriptorBudget) getBalance() int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.balance
}

func TestDialWaitsUntilAClosingConnectionReturnsItsDescriptor(t *testing.T) {
	f := newFakeCluster(t)
	c := f.openClient(f.newOptions(f.authority))
	closingCount := session.OwnLinkCount + c.cluster.ExtraLinkLimit
	c.cluster.descriptors.add(-closingCount)
	done := startAppend(t.Context(), c, "a")
	time.Sleep(100 * time.Millisecond)
	require.Equal(t, "connections without a free descriptor", f.nodes[0].connectionCount.Load(), 0)
	c.cluster.descriptors.add(closingCount)
	receive(t, f.nodes[0].appends).answer(wire.CodeOK, 0)
	expectSaved(t, done, 0)
}
