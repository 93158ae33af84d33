package routing

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/node/traffic"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	testTick         = 10 * time.Millisecond
	testBytesPerTick = 400_000
)

// testStandby follows the log at once, unless a test stops it.
type testStandby struct {
	Standby
	site                *testSite
	grant               Grant
	isSilent, isStopped bool
}

// SendOrder connects the target at once.
func (s *testStandby) SendOrder(order *wire.RelayOrder) {
	if target := s.site.standbys[order.Target]; !target.isSilent {
		target.Ack.RelayAssignment = order.Assignment
	}
}

func (s *testStandby) GetGrant() *Grant { return &s.grant }

// testSite is a primary, and the standbys 0 to 2 of another site.
type testSite struct {
	router   Router
	now      time.Time
	primary  Primary
	standbys []*testStandby
}

func newTestSite(policy topology.Policy) *testSite {
	c := &testSite{router: Router{Logger: slog.New(slog.DiscardHandler)}, now: time.Unix(1, 0)}
	c.primary = Primary{Site: "main", Policy: &policy, WriteBytesPerSecond: testBytesPerTick * int64(time.Second/testTick), StartedAt: c.now}
	for index := range 3 {
		s := &testStandby{site: c}
		member := &topology.Member{ID: ids.MemberID(index), Name: fmt.Sprint(index), Site: "east", State: topology.StateActive, SyncEligible: true}
		s.Status = Status{Member: member, Link: s, Ack: &wire.Ack{FreeBytes: 1}, IsShippable: true}
		c.standbys = append(c.standbys, s)
	}
	c.runFor(2 * stabilizationPeriod)
	return c
}

func (c *testSite) runFor(duration time.Duration) {
	for end := c.now.Add(duration); c.now.Before(end); {
		c.now, c.primary.Saved = c.now.Add(testTick), c.primary.Saved+testBytesPerTick
		var routes []*Standby
		for _, s := range c.standbys {
			if routes = append(routes, &s.Standby); s.isSilent {
				continue
			}
			if s.AckedAt, s.Ack.Echo = c.now, wire.Stamp(c.now.Sub(c.primary.StartedAt)); !s.isStopped {
				s.Cursor, s.Ack.Received.Position, s.Ack.Durable.Position = c.primary.Saved, c.primary.Saved, c.primary.Saved
			}
		}
		c.router.Review(c.now, c.primary, routes)
	}
}

// describeRoutes names each standby's relay, or has "-" for one that the primary feeds.
func (c *testSite) describeRoutes() (text string) {
	for _, s := range c.standbys {
		text += (s.GetRelayName() + "-")[:1]
	}
	return text
}

func TestRoutesAfterAChange(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(relay, target *testStandby)
		expected string
	}{
		"none":                           {func(_, _ *testStandby) {}, "-00"},
		"the relay is silent":            {func(relay, _ *testStandby) { relay.isSilent = true }, "--1"},
		"the relay falls behind":         {func(relay, _ *testStandby) { relay.isStopped = true }, "1-1"},
		"the relay is impaired":          {func(relay, _ *testStandby) { relay.Ack.Impaired = true }, "1-1"},
		"the relay's disk is full":       {func(relay, _ *testStandby) { relay.Ack.FreeBytes = 0 }, "1-1"},
		"the relay enters the wait set":  {func(relay, _ *testStandby) { relay.IsAwaited = true }, "--1"},
		"the relay disconnects":          {func(relay, _ *testStandby) { relay.Link = nil }, "--1"},
		"the relay lacks the range":      {func(relay, _ *testStandby) { relay.Ack.First = ids.UnboundedPoint }, "---"},
		"a target falls behind":          {func(_, target *testStandby) { target.isStopped = true }, "-0-"},
		"a target is warm":               {func(_, target *testStandby) { target.IsWarm = true }, "-0-"},
		"a target fetches from its peer": {func(_, target *testStandby) { target.IsFetching = true }, "-0-"},
	} {
		c := newTestSite(topology.Policy{SiteRelay: true})
		test.change(c.standbys[0], c.standbys[2])
		c.runFor(timeout + 3*testTick)
		require.Equal(t, name, c.describeRoutes(), test.expected)
	}
}

func TestAutomaticRelayNeedsTwoStandbysThatLagForTheNetwork(t *testing.T) {
	for name, test := range map[string]struct {
		policy         topology.Policy
		laggingCount   int
		isYieldingDisk bool
		isRelayed      bool
	}{
		"one lags":                 {laggingCount: 1},
		"two lag":                  {laggingCount: 2, isRelayed: true},
		"their disks are to blame": {laggingCount: 2, isYieldingDisk: true},
		"the policy forbids it":    {laggingCount: 2, policy: topology.Policy{ForbidsAutomaticRelay: true}},
	} {
		c := newTestSite(test.policy)
		for _, s := range c.standbys[:test.laggingCount] {
			s.isStopped, s.Ack.IsYieldingDisk = true, test.isYieldingDisk
		}
		c.runFor(shortageTimeout + timeout)
		require.Equal(t, name, c.describeRoutes() != "---", test.isRelayed)
	}
}

func TestRelayPeriodGrowsOnlyIfTheShortageReturnsSoon(t *testing.T) {
	var s shortage
	now := time.Unix(1, 0)
	measureUntilSwitch := func(shortCount int) time.Duration {
		startedAt := now
		for !s.observe(now, shortCount) {
			now = now.Add(testTick)
		}
		return now.Sub(startedAt)
	}
	for _, expected := range []time.Duration{relayPeriods.Min, 2 * relayPeriods.Min, 4 * relayPeriods.Min} {
		require.Equal(t, "time until the relay is on", measureUntilSwitch(2), shortageTimeout)
		require.Equal(t, "time until it is off", measureUntilSwitch(0), expected)
	}
	now = now.Add(time.Hour)
	measureUntilSwitch(2)
	require.Equal(t, "time until it is off, an hour later", measureUntilSwitch(0), relayPeriods.Min)
}

func TestHeldBackRelayKeepsItsRoleAndSpeaksForItsTargets(t *testing.T) {
	c := newTestSite(topology.Policy{SiteRelay: true})
	relay := c.standbys[0]
	for _, s := range c.standbys {
		s.isStopped = true
	}
	for range 20 {
		_, mustRequest := relay.grant.Take(c.now)
		require.Equal(t, "a request is due", mustRequest, true)
		c.runFor(timeout / 2)
		relay.grant.Receive(c.now, 1, 0)
		relay.grant.Take(c.now)
	}
	require.Equal(t, "routes", c.describeRoutes(), "-00")
	for _, s := range c.standbys {
		require.Equal(t, "throttle of "+s.Member.Name, s.GetThrottle(), wire.ThrottleNetwork)
	}
	c.standbys[2].IsWarm = true
	c.runFor(testTick)
	require.Equal(t, "routes with a warm target", c.describeRoutes(), "-00")
	require.Equal(t, "class of the relay", relay.GetClass(), traffic.ClassWarm)
}

func TestCandidateIsLocalOrElseTheMostAdvanced(t *testing.T) {
	c := newTestSite(topology.Policy{ForbidsAutomaticRelay: true})
	requireCandidate := func(expected int) {
		t.Helper()
		c.runFor(testTick)
		for index, s := range c.standbys {
			require.Equal(t, "standby "+s.Member.Name+" is the candidate", s.GetClass() == traffic.ClassCandidate, index == expected)
		}
	}
	c.standbys[0].isStopped = true
	requireCandidate(1)
	c.standbys[1].Member.SyncEligible = false
	requireCandidate(2)
	c.standbys[0].Member.Site = "main"
	requireCandidate(0)
}

func TestSlotsAreSpreadAndAPauseSavesOne(t *testing.T) {
	var schedule Schedule
	schedule.Advance(ShipInterval*10+ShipInterval/2, 1, 4)
	require.Equal(t, "slots", []Slot{schedule.GetSlot(0), schedule.GetSlot(1), schedule.GetSlot(2), schedule.GetSlot(3)}, []Slot{10, 10, 11, 11})
	for saved, expected := range []ids.Position{2, 2} {
		schedule.Advance(ShipInterval*10+ShipInterval/2, ids.Position(2+saved), 4)
		require.Equal(t, "shared limit within one period", schedule.GetSharedLimit(), expected)
	}
}

func TestOnlyTheSiteWithTheLongestQueueCounts(t *testing.T) {
	now := time.Unix(1, 0)
	newPath := func(site string, delay, age time.Duration) SitePath {
		return SitePath{site, &Path{queueDelay: delay, sampledAt: now.Add(-age)}}
	}
	for name, test := range map[string]struct {
		others   []SitePath
		expected bool
	}{
		"no other site":              {nil, true},
		"a longer queue":             {[]SitePath{newPath("east", 9, 0)}, false},
		"an old sample":              {[]SitePath{newPath("east", 9, time.Second)}, true},
		"one slow peer of that site": {[]SitePath{newPath("east", 9, 0), newPath("east", 1, 0)}, true},
	} {
		require.Equal(t, name, HasLongestQueue(now, "main", append(test.others, newPath("main", 5, 0))), test.expected)
	}
}
