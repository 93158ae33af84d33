package authority

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const storedEpoch = 5

func newTestPeers() *Peers {
	return NewPeers([]wire.Endpoint{{Name: "seed"}}, &topology.View{
		Cluster:       topology.Cluster{Witnesses: []topology.Witness{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "learner", Learner: true}}},
		Configuration: topology.Configuration{Epoch: storedEpoch},
	})
}

func TestPollDependsOnConfirmationAndLinks(t *testing.T) {
	for name, test := range map[string]struct {
		answer                                          ids.Epoch
		needsConfirmation, isFollowing, hasAttachedLink bool
		expectedCount                                   int
		expectedNonce                                   bool
		expectedInterval                                time.Duration
	}{
		"answer below the stored epoch": {storedEpoch - 1, false, false, false, 5, true, confirmInterval},
		"standby":                       {storedEpoch, false, true, true, 1, false, pollInterval},
		"primary":                       {storedEpoch, false, false, true, 4, false, pollInterval},
		"primary with a barrier":        {storedEpoch, true, false, true, 4, true, confirmInterval},
		"no link":                       {storedEpoch, false, false, false, 4, true, pollInterval},
	} {
		t.Run(name, func(t *testing.T) {
			peers := newTestPeers()
			require.Equal(t, "HandleAnswer", peers.HandleAnswer(test.answer), test.answer == storedEpoch)
			for index, elapsed := range []time.Duration{0, test.expectedInterval - 1, test.expectedInterval} {
				targets, needsNonce := peers.PlanPoll(time.Unix(1, 0).Add(elapsed), test.needsConfirmation, test.isFollowing, test.hasAttachedLink)
				require.Equal(t, "number of targets", len(targets), []int{test.expectedCount, 0, test.expectedCount}[index])
				require.Equal(t, "needsNonce", needsNonce, test.expectedNonce && index != 1)
			}
		})
	}
}

func TestWitnessContactNeedsARecentMajorityOfVoters(t *testing.T) {
	for name, test := range map[string]struct {
		witnesses []string
		age       time.Duration
		expected  bool
	}{
		"majority":   {[]string{"a", "b"}, 0, true},
		"outdated":   {[]string{"a", "b"}, witnessContactTimeout, false},
		"non-voters": {[]string{"a", "learner", "seed"}, 0, false},
	} {
		peers, now := newTestPeers(), time.Unix(1, 0)
		for _, witness := range test.witnesses {
			peers.RecordContact(now, witness)
		}
		require.Equal(t, name, peers.HasWitnessContact(now.Add(test.age)), test.expected)
	}
}

func newView(configuration topology.Configuration) *topology.View {
	return &topology.View{Configuration: configuration}
}
