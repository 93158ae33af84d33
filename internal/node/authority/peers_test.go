package authority

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const storedEpoch = 5

type fakeReplica struct {
	view        *topology.View
	isConfirmed bool
}

func (r *fakeReplica) GetView() *topology.View { return r.view }

func (r *fakeReplica) IsConfirmed() bool { return r.isConfirmed }

func newTestWitnesses() (*Witnesses, *fakeReplica) {
	replica := &fakeReplica{view: &topology.View{
		Cluster:       topology.Cluster{Witnesses: []topology.Witness{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "learner", Learner: true}}},
		Configuration: topology.Configuration{Epoch: storedEpoch},
	}}
	return NewWitnesses([]wire.Endpoint{{Name: "seed"}}, replica), replica
}

func TestPollDependsOnConfirmationAndLinks(t *testing.T) {
	for name, test := range map[string]struct {
		isConfirmed, isFollowing, hasAttachedLink bool
		expectedCount                             int
		expectedNonce                             bool
	}{
		"unconfirmed": {false, false, false, 5, true},
		"standby":     {true, true, true, 1, false},
		"primary":     {true, false, true, 4, false},
		"no link":     {true, false, false, 4, true},
	} {
		t.Run(name, func(t *testing.T) {
			witnesses, replica := newTestWitnesses()
			replica.isConfirmed = test.isConfirmed
			for index, elapsed := range []time.Duration{0, pollInterval - 1, pollInterval} {
				targets, needsNonce := witnesses.PlanPoll(time.Unix(1, 0).Add(elapsed), test.isFollowing, test.hasAttachedLink)
				require.Equal(t, "number of targets", len(targets), []int{test.expectedCount, 0, test.expectedCount}[index])
				require.Equal(t, "needsNonce", needsNonce, test.expectedNonce && index == 2)
			}
		})
	}
}

func TestOnlyALaterReadOfTheStoredEpochConfirmsAReplica(t *testing.T) {
	openedAt := time.Unix(1, 0)
	peers := NewPeers(openedAt, newView(topology.Configuration{Epoch: storedEpoch}))
	require.Equal(t, "the effect of a lower epoch", peers.HandleAnswer(openedAt, storedEpoch-1), false)
	require.Equal(t, "the effect of an earlier read", peers.HandleAnswer(openedAt.Add(-1), storedEpoch), false)
	require.Equal(t, "the reason to read", peers.GetReadReason(false), ReadMembership)
	require.Equal(t, "the effect of a later read", peers.HandleAnswer(openedAt, storedEpoch), true)
	require.Equal(t, "the reason to read afterward", peers.GetReadReason(false), ReadNone)
	require.Equal(t, "the interval for a barrier", peers.GetReadReason(true).GetInterval(time.Hour), confirmInterval)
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
		witnesses, replica := newTestWitnesses()
		now := time.Unix(1, 0)
		for _, witness := range test.witnesses {
			witnesses.RecordContact(now, witness)
		}
		require.Equal(t, name, witnesses.CountContacts(now.Add(test.age)) >= replica.view.GetMajority(), test.expected)
	}
}

func newView(configuration topology.Configuration) *topology.View {
	return &topology.View{Configuration: configuration}
}
