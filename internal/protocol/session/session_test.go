package session

import (
	"errors"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/producer"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// fixture is a Session of one node, with a manual clock.
type fixture struct {
	*Session
	now, deadline time.Time
	opened        []*Link
	boundsCount   int
	// watched holds the names of the nodes that were asked for the next term.
	watched []string
}

func (f *fixture) ReadClock() time.Time        { return f.now }
func (f *fixture) SetTimer(deadline time.Time) { f.deadline = deadline }
func (f *fixture) OpenLink(link *Link)         { f.opened = append(f.opened, link) }

func (f *fixture) SendMessage(link *Link, message wire.Message) {
	if locate, isLocate := message.(*wire.Locate); isLocate && locate.MinTerm > 0 {
		f.watched = append(f.watched, link.Endpoint.Name)
	}
	if _, isBounds := message.(*wire.GetBounds); isBounds {
		f.boundsCount++
	}
}

func (*fixture) CloseLink(*Link, wire.Message)    {}
func (*fixture) FetchConfiguration(wire.Endpoint) {}
func (*fixture) ReportConnect(string)             {}
func (*fixture) ReportLinkError(string, error)    {}
func (*fixture) ReportRetry(error, time.Duration) {}
func (*fixture) ReportUploadProgress()            {}

var testEndpoint = wire.Endpoint{Name: "node", Address: "node:7000"}

// newFixture returns a Session that is dialing on behalf of one append.
func newFixture(t *testing.T) *fixture {
	f := &fixture{now: time.Unix(1e9, 0)}
	f.Session = New(NewCluster([]wire.Endpoint{testEndpoint}, nil), producer.New(ids.ProducerID{1}, 1<<20), f, 0.5)
	require.Equal(t, "error", f.Producer.Submit(new(producer.Stream), wire.NoCondition(), [][]byte{nil}, nil), nil)
	f.BeginDemand()
	return f
}

func (f *fixture) advanceClock(duration time.Duration) {
	end := f.now.Add(duration)
	for !f.deadline.IsZero() && !f.deadline.After(end) {
		f.now, f.deadline = f.deadline, time.Time{}
		f.HandleTimer()
	}
	f.now = end
}

func (f *fixture) announce(link *Link, term ids.Term, isPrimary bool) {
	f.HandleLocation(link, &wire.Location{
		Epoch: ids.Epoch(term), Term: term, IsPrimary: isPrimary, MaxRecordBytes: 1 << 20, Members: []wire.MemberLocation{{Endpoint: testEndpoint}},
	})
}

// sendAppend completes the first dial, and transmits the append.
func (f *fixture) sendAppend(t *testing.T) *Link {
	link := f.opened[0]
	f.HandleConnected(link)
	f.announce(link, 1, true)
	_, isSent := f.NextRequest(link)
	require.Equal(t, "the append is sent", isSent, true)
	return link
}

func TestOnlySilenceCountsTowardATimeout(t *testing.T) {
	f := newFixture(t)
	f.advanceClock(3 * minSilenceTimeout) // The dial has timeouts of its own.
	link := f.sendAppend(t)
	for range 100 {
		f.advanceClock(minSilenceTimeout - time.Millisecond)
		f.HandleKeepalive(link, true)
	}
	require.Equal(t, "dials during the upload", len(f.opened), 1)
	f.advanceClock(minSilenceTimeout + redialBackoff.Max)
	require.Equal(t, "dials after the silence", len(f.opened), 2)
}

// The result that the link owes could be taken for that of the resend.
func TestLinkThatOwesAResultIsNotReusedInALaterTerm(t *testing.T) {
	f := newFixture(t)
	link := f.sendAppend(t)
	f.announce(link, 2, false)
	f.announce(link, 3, true)
	require.Equal(t, "active link", f.GetActiveLink(), nil)
	require.Equal(t, "dials", len(f.opened), 2)
}

func TestBoundsQueriesShareOnlyARequestThatFollowsThem(t *testing.T) {
	f := newFixture(t)
	link := f.sendAppend(t)
	answerCounts := map[ids.Offset]int{}
	for range 1000 {
		f.StartQuery(&Query{Kind: QueryBounds, Done: func(bounds wire.Bounds, _ error) { answerCounts[bounds.SavedOffset]++ }})
	}
	for _, savedOffset := range []ids.Offset{1, 2} {
		require.Equal(t, "error", f.HandleBounds(link, wire.Bounds{SavedOffset: savedOffset}, nil), nil)
	}
	require.Equal(t, "requests, and queries for each answer", [3]int{f.boundsCount, answerCounts[1], answerCounts[2]}, [3]int{2, 1, 999})
}

// addStandbys announces the members second and third on link, which leads.
func (f *fixture) addStandbys(link *Link, epoch ids.Epoch, switchoverTarget string) {
	f.HandleLocation(link, &wire.Location{
		Epoch: epoch, Term: 1, IsPrimary: link == f.opened[0], MaxRecordBytes: 1 << 20, SwitchoverTarget: switchoverTarget,
		Members: []wire.MemberLocation{{Endpoint: testEndpoint}, {Endpoint: wire.Endpoint{Name: "second"}}, {Endpoint: wire.Endpoint{Name: "third"}}},
	})
}

func TestPrimaryThatAnswersOtherSessionsIsNotSuspected(t *testing.T) {
	f := newFixture(t)
	f.addStandbys(f.sendAppend(t), 2, "")
	for range 30 {
		f.advanceClock(100 * time.Millisecond)
		f.cluster.recordProgress(f.now)
	}
	require.Equal(t, "dials while others are answered", len(f.opened), 1)
	f.advanceClock(f.cluster.GetView().getFailureTimeout() * 3 / 4)
	require.Equal(t, "dials once none is", len(f.opened), 2)
}

func TestOnlyTheTargetOfASwitchoverIsWatched(t *testing.T) {
	f := newFixture(t)
	primary := f.sendAppend(t)
	f.Cancel(nil, errors.New("the caller has left"))
	for index, target := range []string{"second", "third"} {
		f.watched = nil
		f.addStandbys(primary, ids.Epoch(index+2), target)
		f.advanceClock(switchoverSpread)
		f.HandleConnected(f.opened[index+1])
		for _, link := range f.opened[1:] {
			f.addStandbys(link, ids.Epoch(index+2), target)
		}
		require.Equal(t, "watched nodes", f.watched, []string{target})
	}
}

func TestSessionLeavesAnAbandonedTermForALowerOne(t *testing.T) {
	f, current := newFixture(t), wire.Endpoint{Name: "current"}
	f.HandleConnected(f.opened[0])
	f.HandleLocation(f.opened[0], &wire.Location{Epoch: 90, Term: 90, Members: []wire.MemberLocation{{Endpoint: testEndpoint}, {Endpoint: current}}})
	f.HandleLocation(f.opened[0], &wire.Location{Term: 90, IsAbandoned: true})
	f.advanceClock(time.Second)
	link := f.findLink(current.Name)
	f.HandleConnected(link)
	f.HandleLocation(link, &wire.Location{Epoch: 50, Term: 50, IsPrimary: true, MaxRecordBytes: 1 << 20, Members: []wire.MemberLocation{{Endpoint: current}}})
	require.Equal(t, "whether appends go to the primary of term 50", f.active == link, true)
}

// The node that reported term 90 never answers again, so it cannot report that term as abandoned.
func TestSessionLeavesAnAbandonedTermWhoseNodesAreUnreachable(t *testing.T) {
	current := wire.Endpoint{Name: "current"}
	newConfiguration := func(forcedTerm ids.Term) *topology.View {
		return &topology.View{Configuration: topology.Configuration{Epoch: 50, Term: 50, ForcedTerm: forcedTerm, CommitSet: []topology.Process{{Member: 1}}, Members: []topology.Member{{ID: 1, Name: current.Name}}}}
	}
	separate, rolledBack, forcedTerms := newConfiguration(50), newConfiguration(20), []ids.Term{0, 20, 90}
	for name, test := range map[string]struct {
		forcedTerms []ids.Term
		results     []*topology.View
		isAbandoned bool
	}{
		"a majority follows another override": {forcedTerms, []*topology.View{separate, nil, separate, separate}, true},
		"half follow another override":        {forcedTerms, []*topology.View{separate, nil, separate, rolledBack}, false},
		"the witnesses were rolled back":      {forcedTerms, []*topology.View{rolledBack, rolledBack, rolledBack}, false},
		"the node is of an earlier release":   {nil, []*topology.View{separate, separate, separate}, false},
	} {
		f := newFixture(t)
		f.HandleConnected(f.opened[0])
		f.HandleLocation(f.opened[0], &wire.Location{
			Epoch: 90, Term: 90, ForcedTerms: test.forcedTerms, Witnesses: make([]wire.Endpoint, len(test.results)),
			Members: []wire.MemberLocation{{Endpoint: testEndpoint}, {Endpoint: current}},
		})
		f.advanceClock(time.Second)
		link := f.findLink(current.Name)
		f.HandleConnected(link)
		f.HandleConfiguration(separate)
		f.HandleLinearizableReads(f.cluster.GetView(), test.results)
		f.HandleLocation(link, &wire.Location{Epoch: 50, Term: 50, IsPrimary: true, MaxRecordBytes: 1 << 20, Members: []wire.MemberLocation{{Endpoint: current}}})
		require.Equal(t, "whether appends go to the primary of term 50 if "+name, f.active == link, test.isAbandoned)
	}
}

// A cut-off primary of the abandoned override still leads, with the higher term.
func TestSessionReturnsToAnAbandonedOverrideOnlyIfTheWitnessesDo(t *testing.T) {
	newConfiguration := func(term ids.Term, primary string) *topology.View {
		return &topology.View{Configuration: topology.Configuration{
			Epoch: ids.Epoch(term), Term: term, ForcedTerm: term, EarlierForcedTerms: []ids.Term{0},
			CommitSet: []topology.Process{{Member: 1}}, Members: []topology.Member{{ID: 1, Name: primary}},
		}}
	}
	abandoned, current := newConfiguration(90, testEndpoint.Name), newConfiguration(50, "current")
	location := wire.NewLocation(abandoned)
	location.IsPrimary, location.MaxRecordBytes, location.Witnesses = true, 1<<20, make([]wire.Endpoint, 1)
	for name, abandon := range map[string]func(*fixture){
		"the witnesses": func(f *fixture) { f.HandleLinearizableReads(f.cluster.GetView(), []*topology.View{current}) },
		"a node":        func(f *fixture) { f.HandleLocation(f.opened[0], &wire.Location{Term: 90, IsAbandoned: true}) },
	} {
		f := newFixture(t)
		f.HandleConnected(f.opened[0])
		f.HandleLocation(f.opened[0], &location)
		abandon(f)
		require.Equal(t, "whether appends still go out after the proof by "+name, f.active != nil, false)
		f.HandleConfiguration(current)
		f.advanceClock(time.Second)
		link := f.findLink(testEndpoint.Name)
		f.HandleConnected(link)
		f.HandleConfiguration(abandoned)
		f.HandleLocation(link, &location)
		require.Equal(t, "term after the proof by "+name, f.cluster.GetView().Term, 50)
		require.Equal(t, "whether appends go to the primary of term 90 after the proof by "+name, f.active == link, false)

		f.HandleLinearizableReads(f.cluster.GetView(), []*topology.View{abandoned})
		f.advanceClock(time.Second)
		link = f.findLink(testEndpoint.Name)
		f.HandleConnected(link)
		f.HandleLocation(link, &location)
		require.Equal(t, "whether appends go there once the witnesses follow it", f.active == link, true)
	}
}
