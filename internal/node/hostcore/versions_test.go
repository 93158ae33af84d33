package hostcore

import (
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/version"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestRecordOfALaterVersionEndsTheProcessAndCreatesNoReplica(t *testing.T) {
	f := newFixture(t)
	record := f.newRecord(testLog)
	record.RecordVersion = version.Newest + 1
	f.HandleControl(f.now, testWitness, &wire.Control{Announce: &wire.Announce{Logs: []*topology.Configuration{record}}})
	ready := f.TakeReady(f.now)
	require.ErrorContains(t, ready.Halt, "supports up to cluster version")
	require.Equal(t, "the job", ready.Job, nil)
}

func TestOnlyALinearizableAnswerShowsThatTheBuildIsTooNew(t *testing.T) {
	f := newFixture(t)
	f.options.Replica.Versions = version.NewRange(version.Newest + 2)
	announce := wire.NewAnnounce(new(f.view))
	f.receive(wire.Control{Announce: announce})
	announce.Nonce = f.newNonce(f.now)
	f.HandleControl(f.now, testWitness, &wire.Control{Announce: announce})
	require.ErrorContains(t, f.TakeReady(f.now).Halt, "epochlog upgrade finalize")
}
