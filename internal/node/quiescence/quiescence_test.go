package quiescence

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

var startTime = time.Unix(1e6, 0)

const testTimeout = 4 * Interval

// testHost has a replica of every log.
type testHost struct {
	*Monitor
	periods map[ids.LogID]*Period
	// isRefusing makes its replicas refuse every offer.
	isRefusing bool
}

type testReplica struct {
	host *testHost
	log  ids.LogID
}

func (r testReplica) HandleQuiescence(now time.Time, session *Session, offered wire.Quiescence) bool {
	if !r.host.isRefusing {
		r.host.addPeriod(session.Accept(now, offered, time.Hour))
	}
	return !r.host.isRefusing
}

func (r testReplica) Wake(now time.Time) {
	r.host.periods[r.log].End(now)
	delete(r.host.periods, r.log)
}

func newTestHost() *testHost {
	h := &testHost{periods: map[ids.LogID]*Period{}}
	h.Monitor = NewMonitor(startTime, func(log ids.LogID) Replica { return testReplica{h, log} })
	return h
}

func (h *testHost) addPeriod(period *Period) *Period {
	period.HasLocalChange = func() bool { return false }
	h.periods[period.Log] = period
	return period
}

// testConnection leads from the fixture's primary to a standby.
type testConnection struct {
	standby          *testHost
	dialed, accepted *Session
}

type fixture struct {
	now     time.Time
	primary *testHost
	// first and second are in wait sets, and async is in none.
	first, second, async *testConnection
}

func newFixture() *fixture {
	f := &fixture{now: startTime, primary: newTestHost()}
	connect := func() *testConnection {
		standby := newTestHost()
		return &testConnection{standby, f.primary.NewSession(true, func(time.Time) {}), standby.NewSession(false, func(time.Time) {})}
	}
	f.first, f.second, f.async = connect(), connect(), connect()
	return f
}

func (f *fixture) startPeriod(log ids.LogID, waitSet ...*testConnection) *Period {
	peers := []Peer{{Session: f.async.dialed, HeardAt: f.now, Timeout: time.Hour}}
	for _, c := range waitSet {
		peers = append(peers, Peer{Session: c.dialed, IsAwaited: true, HeardAt: f.now, Timeout: testTimeout})
	}
	return f.primary.addPeriod(f.primary.Start(f.now, log, 1, 100, peers))
}

func deliverHeartbeat(now time.Time, heartbeat *wire.Heartbeat, to *Session) {
	parsed, err := wire.ParseHeartbeat(heartbeat.AppendFrame(nil)[wire.FrameHeaderSize:])
	if err != nil {
		panic(err)
	}
	to.HandleHeartbeat(now, parsed)
}

// exchangeHeartbeats runs one interval, in which only connections carry anything.
func (f *fixture) exchangeHeartbeats(connections ...*testConnection) {
	f.now = f.now.Add(Interval)
	f.primary.Tick(f.now)
	for _, c := range connections {
		deliverHeartbeat(f.now, c.dialed.TakeHeartbeat(f.now), c.accepted)
		deliverHeartbeat(f.now, c.accepted.TakeHeartbeat(f.now), c.dialed)
	}
}

func (f *fixture) exchangeAllHeartbeats() { f.exchangeHeartbeats(f.first, f.second, f.async) }

func (f *fixture) requireFreshTime(t *testing.T, description string, period *Period, expected time.Time) {
	t.Helper()
	require.Equal(t, "fresh time of "+description, period.GetFreshTime(f.now).Round(time.Millisecond), expected.Round(time.Millisecond))
}

func TestFreshTimeIsThatOfTheWholeWaitSet(t *testing.T) {
	f := newFixture()
	period := f.startPeriod(1, f.first, f.second)
	f.exchangeAllHeartbeats()
	f.exchangeAllHeartbeats()
	confirmedAt := period.GetFreshTime(f.now)
	require.Equal(t, "age of the confirmation", f.now.Sub(confirmedAt).Round(time.Millisecond), 0)
	f.exchangeHeartbeats(f.first, f.async)
	f.exchangeHeartbeats(f.first, f.async)
	f.requireFreshTime(t, "the primary", period, confirmedAt)
	for _, c := range []*testConnection{f.first, f.async} {
		require.Equal(t, "difference on a standby", c.standby.periods[1].GetFreshTime(f.now).Sub(confirmedAt).Round(time.Millisecond), 0)
	}
}

// The standby has closed the link for a new term, and the heartbeats have overtaken that frame.
func TestHeartbeatConfirmsNoTermThatAStandbyHasLeft(t *testing.T) {
	f := newFixture()
	deposed, other := f.startPeriod(1, f.first), f.startPeriod(2, f.first)
	f.exchangeAllHeartbeats()
	f.exchangeAllHeartbeats()
	reader := f.async.standby.periods[1]
	confirmedAt, freshAt := deposed.GetFreshTime(f.now), reader.GetFreshTime(f.now)
	f.first.standby.periods[1].End(f.now)
	f.exchangeAllHeartbeats()
	f.exchangeAllHeartbeats()
	f.requireFreshTime(t, "the deposed primary", deposed, confirmedAt)
	f.requireFreshTime(t, "its asynchronous standby", reader, freshAt)
	require.Equal(t, "age of the other log's confirmation", f.now.Sub(other.GetFreshTime(f.now)).Round(time.Millisecond), 0)
	require.Equal(t, "periods of the primary", len(f.primary.periods), 1)
}

// The primary has saved an append, and the heartbeats have overtaken its Ship.
func TestHeartbeatMakesNoWokenLogFresh(t *testing.T) {
	f := newFixture()
	woken := f.startPeriod(1, f.first)
	f.startPeriod(2, f.first)
	f.exchangeAllHeartbeats()
	f.exchangeAllHeartbeats()
	reader := f.async.standby.periods[1]
	freshAt := reader.GetFreshTime(f.now)
	woken.End(f.now)
	f.exchangeAllHeartbeats()
	f.exchangeAllHeartbeats()
	f.requireFreshTime(t, "the standby", reader, freshAt)
}

func TestEchoFromBeforeTheStartConfirmsNothing(t *testing.T) {
	f := newFixture()
	f.startPeriod(1, f.first)
	f.exchangeAllHeartbeats()
	deliverHeartbeat(f.now, f.first.dialed.TakeHeartbeat(f.now.Add(time.Millisecond)), f.first.accepted)
	echo := f.first.accepted.TakeHeartbeat(f.now)
	late := f.startPeriod(2, f.first) // Its event has an earlier time than that heartbeat.
	deliverHeartbeat(f.now, echo, f.first.dialed)
	f.exchangeHeartbeats(f.async)
	f.requireFreshTime(t, "the primary", late, time.Time{})
	f.requireFreshTime(t, "the standby", f.async.standby.periods[2], time.Time{})
}

func TestRefusedOfferConfirmsNothing(t *testing.T) {
	f := newFixture()
	f.first.standby.isRefusing = true
	period := f.startPeriod(1, f.first)
	f.exchangeAllHeartbeats()
	f.requireFreshTime(t, "the primary", period, time.Time{})
	require.Equal(t, "periods of the primary", f.primary.CountPeriods(), 0)
}

func TestSilentPeerWakesOnlyTheLogsThatWaitForIt(t *testing.T) {
	f := newFixture()
	f.startPeriod(1, f.first)
	f.startPeriod(2, f.second)
	f.exchangeAllHeartbeats()
	for range testTimeout / Interval {
		require.Equal(t, "periods before the timeout", f.primary.CountPeriods(), 2)
		f.exchangeHeartbeats(f.second)
	}
	require.Equal(t, "logs that are quiescent", []bool{f.primary.periods[1] != nil, f.primary.periods[2] != nil}, []bool{false, true})
}

func TestPauseOfTheHostIsNoSilence(t *testing.T) {
	f := newFixture()
	f.startPeriod(1, f.first)
	f.exchangeAllHeartbeats()
	f.now = f.now.Add(time.Minute)
	f.exchangeAllHeartbeats()
	require.Equal(t, "periods", f.primary.CountPeriods(), 1)
}

func TestHeartbeatWithWrongCountsIsRefused(t *testing.T) {
	frame := (&wire.Heartbeat{Ended: make([]wire.QuiescenceID, 2)}).AppendFrame(nil)
	_, err := wire.ParseHeartbeat(frame[wire.FrameHeaderSize : len(frame)-1])
	expected := wire.NewError(wire.CodeMalformed, "heartbeat frame has 31 bytes of data for 2 ends and 0 starts")
	require.Equal(t, "error", err.Error(), expected.Error())
}
