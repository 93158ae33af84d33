package session

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/producer"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const testLog ids.LogID = 7

// newLogFixture returns a Session of testLog, whose only member is testEndpoint, that is dialing on behalf of one append.
func newLogFixture(t *testing.T, seeds ...wire.Endpoint) *fixture {
	f, log := &fixture{now: newFixture(t).now}, NewCluster(seeds, nil).NewLog("orders")
	log.LearnLocation(f.now, newLogLocation(testLog, 1))
	f.Session = New(log, producer.New(ids.ProducerID{1}, 1<<20), f, 0.5)
	require.NoError(t, f.Producer.Submit(new(producer.Stream), wire.NoCondition(), [][]byte{nil}, nil))
	f.BeginDemand()
	return f
}

func newLogLocation(log ids.LogID, epoch ids.Epoch) *wire.Location {
	return &wire.Location{
		Log: log, Epoch: epoch, Term: 1, IsPrimary: true, MaxRecordBytes: 1 << 20, Members: []wire.MemberLocation{{Endpoint: testEndpoint}},
	}
}

func TestSessionAdoptsNoLocationOfAnotherLog(t *testing.T) {
	f := newLogFixture(t, testEndpoint)
	f.HandleConnected(f.opened[0])
	for _, log := range []ids.LogID{ids.DefaultLog, testLog + 1} {
		f.HandleLocation(f.opened[0], newLogLocation(log, 9))
	}
	require.Equal(t, "active link", f.GetActiveLink(), nil)
	require.Equal(t, "epoch of the log", f.cluster.GetView().Epoch, 1)
	require.Equal(t, "epoch of `default`", f.cluster.root.GetView().Epoch, 9)
}

func TestIdleSessionHasNoTimer(t *testing.T) {
	f := newLogFixture(t, testEndpoint)
	link := f.opened[0]
	f.HandleConnected(link)
	f.HandleLocation(link, newLogLocation(testLog, 1))
	request, _ := f.NextRequest(link)
	require.Equal(t, "log of the append", request.Log, testLog)
	f.HandleResult(link, request.NewResult(wire.CodeOK, ""))
	f.advanceClock(2 * minSilenceTimeout)
	require.Equal(t, "deadline", f.deadline, time.Time{})
}

func TestRejectionByASeedFailsNoAppendWhileANodeLacksTheLog(t *testing.T) {
	f := newLogFixture(t, wire.Endpoint{Name: "retired"})
	f.HandleConnected(f.opened[0])
	f.HandleLocation(f.opened[0], &wire.Location{Log: testLog, Refusal: wire.NewError(wire.CodeNoReplica, "not opened yet")})
	f.HandleLinkError(f.opened[1], wire.NewError(wire.CodeWrongCluster, "another cluster"), true)
	f.advanceClock(2 * rejectionGrace)
	require.Equal(t, "whether the append has ended", f.Producer.IsIdle(), false)
}
