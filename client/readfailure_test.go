package client

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// answerReads calls answer for each read that the node gets, until the test ends.
func (n *fakeNode) answerReads(answer func(fakeRead)) {
	go func() {
		for {
			select {
			case read := <-n.reads:
				go answer(read)
			case <-n.cluster.t.Context().Done():
				return
			}
		}
	}()
}

// repeatMessage sends message until the connection fails or ctx ends.
func (r fakeRead) repeatMessage(ctx context.Context, message wire.Message) {
	for wire.WriteMessage(r.conn, message) == nil && ctx.Err() == nil {
		time.Sleep(20 * time.Millisecond)
	}
}

func expectRecords(t *testing.T, done <-chan readOutcome, expectedErr error, expected ...string) {
	t.Helper()
	actual := receive(t, done)
	require.ErrorIs(t, actual.err, expectedErr)
	require.Equal(t, "records", actual.records, expected)
}

func TestFollowerLeavesEveryStaleNode(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	for _, node := range f.nodes[:2] {
		node.answerReads(func(read fakeRead) { read.repeatMessage(t.Context(), &wire.ReadData{Lag: Lag{Staleness: time.Minute}}) })
	}
	f.nodes[2].answerReads(func(read fakeRead) { read.send(newReadData(0, 0, "a")) })
	expectRecords(t, startRead(t, f.newClient(), ReadOptions{Follow: true, Count: 1}), io.EOF, "a")
}

func TestUnconfirmedEndOfTheCachedPrimaryIsNotFinal(t *testing.T) {
	f := newFakeCluster(t)
	f.nodes[0].answerReads(func(read fakeRead) { read.send(wire.NewError(wire.CodeOutOfRange, "beyond the end")) })
	f.nodes[1].answerReads(func(read fakeRead) { read.send(newReadData(5, 5, "a")) })
	expectRecords(t, startRead(t, f.newClient(), ReadOptions{From: new(Offset(5)), Follow: true, Count: 1}), io.EOF, "a")
}

func TestShortDeadlinesDoNotKeepReadersOnASilentNode(t *testing.T) {
	for name, isReaderReused := range map[string]bool{"one reader": true, "a reader for each call": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFakeCluster(t)
			f.nodes[0].answerReads(func(fakeRead) {})
			f.nodes[1].answerReads(func(read fakeRead) { read.send(newReadData(0, 0, "a")) })
			c := f.newClient()
			reader := c.NewReader(ReadOptions{Follow: true})
			require.WaitUntil(t, time.Minute, "the record arrives", func() bool {
				ctx, cancel := context.WithTimeout(t.Context(), minReadTimeout*3/4)
				defer cancel()
				_, err := reader.Next(ctx)
				if !isReaderReused {
					reader.Close()
					reader = c.NewReader(ReadOptions{Follow: true})
				}
				return err == nil
			})
			reader.Close()
		})
	}
}

// startInterruptedRead starts a read of the records a and b, whose first stream breaks after a.
func startInterruptedRead(t *testing.T, f *fakeCluster, options ReadOptions) <-chan readOutcome {
	options.Node = f.nodes[0].endpoint.Name
	done := startRead(t, f.newClient(), options)
	receive(t, f.nodes[0].reads).send(&wire.ReadData{SavedOffset: 2}, newReadData(0, 0, "a"), wire.NewError(wire.CodeUnavailable, "restarting"))
	return done
}

func TestResumedReadOnANodeThatLacksItsRange(t *testing.T) {
	for name, test := range map[string]struct {
		staleness, timeout time.Duration
		expected           error
	}{
		"stale node":   {time.Hour, 3 * time.Second, ErrUnavailable},
		"current node": {0, 0, ErrDiverged},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFakeCluster(t)
			done := startInterruptedRead(t, f, ReadOptions{Timeout: test.timeout})
			f.nodes[0].answerReads(func(read fakeRead) {
				read.repeatMessage(t.Context(), &wire.ReadData{From: 1, To: 1, SavedOffset: 1, Lag: Lag{Staleness: test.staleness}})
			})
			expectRecords(t, done, test.expected, "a")
		})
	}
}

func TestResumedFollowerWaitsForANodeThatTrails(t *testing.T) {
	f := newFakeCluster(t)
	done := startInterruptedRead(t, f, ReadOptions{Follow: true, Count: 2})
	receive(t, f.nodes[0].reads).send(wire.NewError(wire.CodeLagging, "it has not reached offset 1"))
	f.nodes[0].answerReads(func(read fakeRead) { read.send(newReadData(1, 1, "b")) })
	expectRecords(t, done, io.EOF, "a", "b")
}

func TestOneNodesRefusalIsNotTheResultOfACanceledRead(t *testing.T) {
	f := newFakeCluster(t)
	ctx, cancel := context.WithCancel(t.Context())
	f.nodes[0].answerReads(func(read fakeRead) { read.send(wire.NewError(wire.CodeReleased, "released")) })
	f.nodes[1].answerReads(func(fakeRead) { cancel() })
	reader := f.newClient().NewReader(ReadOptions{From: new(Offset(0)), Follow: true})
	defer reader.Close()
	if _, err := reader.Next(ctx); !errors.Is(err, context.Canceled) || errors.Is(err, ErrReleased) {
		t.Fatalf("error is %v, expected it to match context.Canceled and not ErrReleased", err)
	}
}

func TestKeepalivesSuspendTheTimeoutsOfARead(t *testing.T) {
	t.Parallel()
	const timeout = 3 * time.Second
	f := newFakeCluster(t)
	f.nodes[0].answerReads(func(read fakeRead) {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		read.repeatMessage(ctx, wire.Signal(wire.TypeKeepalive))
		read.send(newReadData(0, 0, "a"))
	})
	expectRecords(t, startRead(t, f.newClient(), ReadOptions{Node: "first", Timeout: timeout}), io.EOF, "a")
}

func TestNodeThatFailsAfterKeepalivesLeavesTimeForTheNext(t *testing.T) {
	t.Parallel()
	const timeout = 5 * time.Second
	f := newFakeCluster(t)
	f.nodes[0].answerReads(func(read fakeRead) {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		read.repeatMessage(ctx, wire.Signal(wire.TypeKeepalive))
		read.send(wire.NewError(wire.CodeUnavailable, "cut off"))
	})
	f.nodes[1].answerReads(func(read fakeRead) { read.send(newReadData(0, 0, "a")) })
	expectRecords(t, startRead(t, f.newClient(), ReadOptions{Follow: true, Count: 1, Timeout: timeout}), io.EOF, "a")
}

// The node's keepalives stop while its store has not answered, and a new request would start that wait again.
func TestSecondRoundWaitsForANodeWithASlowStore(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	var requestCount atomic.Int64
	f.nodes[0].answerReads(func(read fakeRead) {
		read.send(wire.Signal(wire.TypeKeepalive))
		if requestCount.Add(1) == 2 {
			time.Sleep(4 * minReadTimeout)
			read.send(newReadData(0, 0, "a"))
		} else if requestCount.Load() > 2 {
			read.send(wire.NewError(wire.CodeMalformed, "the second request was abandoned"))
		}
	})
	expectRecords(t, startRead(t, f.newClient(), ReadOptions{Node: "first", Timeout: time.Minute}), io.EOF, "a")
}

func TestSecondRoundGivesASlowStoreTheFullTimeout(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	const timeout = 5 * time.Second
	var requestCount atomic.Int64
	f.nodes[0].answerReads(func(read fakeRead) {
		read.send(wire.Signal(wire.TypeKeepalive))
		if requestCount.Add(1) == 1 {
			return
		}
		// Keepalives continue past the deadline, as while an earlier object arrives. Then the store is slow again.
		for started := time.Now(); time.Since(started) < timeout; time.Sleep(100 * time.Millisecond) {
			_ = wire.WriteMessage(read.conn, wire.Signal(wire.TypeKeepalive))
		}
		time.Sleep(3 * minReadTimeout)
		_ = wire.WriteMessage(read.conn, newReadData(0, 0, "a"))
	})
	expectRecords(t, startRead(t, f.newClient(), ReadOptions{Node: "first", Timeout: timeout}), io.EOF, "a")
}

func TestLongTimeoutCoversTheWaitOfANodeForAnObject(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	var requestCount atomic.Int64
	f.nodes[0].answerReads(func(read fakeRead) {
		read.send(wire.Signal(wire.TypeKeepalive))
		if requestCount.Add(1) == 2 {
			time.Sleep(maxReadTimeout + time.Second)
			_ = wire.WriteMessage(read.conn, newReadData(0, 0, "a"))
		} else if requestCount.Load() > 2 {
			read.send(newReadData(0, 0, "from a repeated request"))
		}
	})
	expectRecords(t, startRead(t, f.newClient(), ReadOptions{Node: "first", Timeout: time.Minute}), io.EOF, "a")
}

func TestStreamFromASlowStoreKeepsItsStallTimeout(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	var hasServed atomic.Bool
	var requestCount atomic.Int64
	f.nodes[0].answerReads(func(read fakeRead) {
		read.send(wire.Signal(wire.TypeKeepalive))
		if requestCount.Add(1) == 1 {
			return
		}
		time.Sleep(3 * minReadTimeout / 2)
		if hasServed.Swap(true) {
			read.send(newReadData(1, 1, "from a repeated request"))
			return
		}
		first := newReadData(0, 0, "a")
		first.SavedOffset = 2
		read.send(first, &wire.ReadData{From: 1, To: 1, SavedOffset: 2}) // After its first message, a node sends heartbeats.
		time.Sleep(wire.ReadHeartbeatInterval + 2*minReadTimeout)
		read.send(newReadData(1, 1, "b"))
	})
	expectRecords(t, startRead(t, f.newClient(), ReadOptions{Node: "first", Timeout: time.Minute}), io.EOF, "a", "b")
}

func TestLaggingNodeLeavesTimeForTheOthersToServeMinOffset(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	f.nodes[0].answerReads(func(read fakeRead) { read.send(wire.NewError(wire.CodeLagging, "it lacks the offset")) })
	f.nodes[1].answerReads(func(fakeRead) {})
	f.nodes[2].answerReads(func(read fakeRead) { read.send(newReadData(0, 0, "a")) })
	expectRecords(t, startRead(t, f.newClient(), ReadOptions{Follow: true, Count: 1, MinOffset: new(Offset(0)), Timeout: minOffsetWait + minReadTimeout}), io.EOF, "a")
}

func TestShortTimeoutReachesTheNodeThatHasMinOffset(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	var isFirstAsked atomic.Bool
	f.nodes[0].answerReads(func(fakeRead) { isFirstAsked.Store(true) })
	f.nodes[1].answerReads(func(read fakeRead) { read.send(newReadData(0, 0, "a")) })
	err := (<-startRead(t, f.newClient(), ReadOptions{Follow: true, Count: 1, MinOffset: new(Offset(0)), Timeout: 3 * time.Second})).err
	if errors.Is(err, io.EOF) {
		err = nil
	}
	if err != nil || isFirstAsked.Load() { // A stalled host can make the first dial time out.
		knownbug.ExpectFailure(t, "One lagging node can use up a short timeout of a read", "no node served the read", err)
	}
}

func TestMinOffsetThatNoNodeHasIsLaggingAtTheTimeout(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	const timeout = minOffsetWait + minReadTimeout
	for _, node := range f.nodes {
		node.answerReads(func(read fakeRead) {
			time.Sleep(timeout * 2 / 5) // More than an equal share.
			_ = wire.WriteMessage(read.conn, wire.NewError(wire.CodeLagging, "it lacks the offset"))
		})
	}
	expectRecords(t, startRead(t, f.newClient(), ReadOptions{Follow: true, MinOffset: new(Offset(0)), Timeout: timeout}), ErrLagging)
}

func TestReadNamesTheLatestOverrideUnlessItAsksForOneNodesLog(t *testing.T) {
	f := newFakeCluster(t)
	f.change(func(location *wire.Location) { location.ForcedTerms = []Term{0, location.Term} })
	c, node := f.newClient(), f.nodes[0].endpoint.Name
	for _, test := range []struct {
		options  ReadOptions
		expected Term
	}{{ReadOptions{}, f.location.Term}, {ReadOptions{Node: node, MinOffset: new(Offset(1))}, f.location.Term}, {ReadOptions{Node: node}, 0}} {
		reader := c.NewReader(test.options)
		require.Equal(t, "ForcedTerm", reader.buildRequest().ForcedTerm, test.expected)
		reader.Close()
	}
}
