package hostcore

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// createStandbys returns the records of unconfirmed replicas.
func (f *fixture) createStandbys(logCount ids.LogID) map[ids.LogID]*topology.Configuration {
	records := map[ids.LogID]*topology.Configuration{}
	announce := &wire.Announce{}
	for log := range logCount {
		records[log+1] = addAgain(f.newRecord(log+1), 1)
		announce.Logs = append(announce.Logs, records[log+1])
	}
	f.receive(wire.Control{Announce: announce})
	return records
}

func TestManyReplicasShareBoundedPolls(t *testing.T) {
	f := newFixture(t)
	f.takeSent()
	records := f.createStandbys(maxUnansweredReads + 100)
	for roundCount := 0; len(f.sent) > 0; roundCount++ {
		require.Equal(t, "whether two rounds suffice", roundCount < 2, true)
		sent, polled := f.takeSent(), wire.Epochs{}
		for _, control := range sent {
			poll, answer := control.Message.Poll, wire.Announce{Nonce: control.Message.Poll.Nonce}
			require.Equal(t, "whether the poll is within its bound", len(poll.Epochs) <= wire.MaxPollLogs, true)
			maps.Copy(polled, poll.Epochs)
			for log := range poll.Epochs {
				answer.Logs = append(answer.Logs, records[log])
			}
			f.HandleControl(f.now, testWitness, &wire.Control{Announce: &answer})
		}
		require.Equal(t, "count of polled logs", len(polled), []int{maxUnansweredReads, 100}[roundCount])
		require.Equal(t, "count of messages", len(sent), (len(polled)+wire.MaxPollLogs-1)/wire.MaxPollLogs)
		f.runUntilIdle()
	}
	for log := range records {
		require.Equal(t, "whether the replica is a member", f.getReplica(log).Node.IsMember(), true)
	}
	f.runFor(time.Second)
	for _, control := range f.sent {
		require.Equal(t, "logs in a periodic poll", len(control.Message.Poll.Epochs), 1)
	}
	require.Equal(t, "count of periodic polls", len(f.sent), len(f.view.Witnesses))
}

func TestUnconfirmedReplicaBacksOff(t *testing.T) {
	f := newFixture(t)
	f.restart()
	f.runFor(20 * time.Second)
	if readCount := len(f.takeReads(ids.DefaultLog)) / len(f.view.Witnesses); readCount < 50 || readCount > 60 {
		t.Errorf("the host read %d times in 20 s, expected 50 to 60", readCount)
	}
}

func TestDigestsRevealALostRecordAndARollback(t *testing.T) {
	f := newFixture(t)
	records := f.createStandbys(3)
	var expected wire.Inventory
	expected.Set(ids.DefaultLog, f.view.Epoch)
	for log, record := range records {
		expected.Set(log, record.Epoch)
	}
	findDifferences := func() wire.BucketSet {
		f.takeSent()
		f.runFor(time.Second)
		for _, control := range f.takeSent() {
			if digests := control.Message.Poll.Digests; digests != nil {
				return expected.FindDifferences(digests)
			}
		}
		panic("no poll has digests")
	}
	require.Equal(t, "buckets that differ", findDifferences(), 0)
	expected.Set(1, 2)
	f.pushRecords(addAgain(records[2], 2))
	require.Equal(t, "buckets that differ", findDifferences(), 1<<1|1<<2)
	f.receive(wire.Control{Announce: &wire.Announce{Buckets: 1<<1 | 1<<2}})
	require.Equal(t, "the epochs in them", f.takeSent()[0].Message.Poll.Epochs, wire.Epochs{0: f.view.Epoch, 1: 1, 2: 2})
	f.receive(wire.Control{Poll: &wire.Poll{Epochs: wire.Epochs{1: 1, 2: 1, 99: 1}}})
	require.Equal(t, "the answer to a witness", f.takeSent()[0].Message.Announce.Logs, []*topology.Configuration{addAgain(records[2], 2)})
}

func TestProposalsOfManyLogsShareMessages(t *testing.T) {
	f := newFixture(t)
	f.createStandbys(maxMessageRecords)
	f.takeSent()
	for _, r := range f.ListReplicas() {
		f.HandleOutput(f.now, r, &replication.Ready{Proposals: []topology.Change{{Log: r.Log.GetID()}}})
	}
	var counts []int
	for _, control := range f.TakeReady(f.now).Controls {
		if control.To == testWitness.Endpoint {
			counts = append(counts, len(control.Message.Propose))
		}
	}
	require.Equal(t, "changes in each message to one witness", counts, []int{maxMessageRecords, 1})
}

func TestProbeReplyIsBoundedAndHasTheSavedOffsets(t *testing.T) {
	f := newFixture(t)
	record := f.createLog()
	for log := range ids.LogID(wire.MaxUnfitLogs + 1) {
		reopened := f.newRecord(100 + log)
		reopened.CommitSet[0].Incarnation = 5
		f.pushRecords(reopened)
	}
	reply := f.probe(ids.DefaultLog, testLog, 99)
	require.Equal(t, "count of reports", len(reply.Reports), 2)
	require.Equal(t, "count of unfit logs", len(reply.UnfitLogs), wire.MaxUnfitLogs)
	require.Equal(t, "whether there are more", reply.HasMoreUnfitLogs, true)
	require.Equal(t, "saved offsets", reply.Saved, []wire.SavedOffset{{Log: testLog, Term: record.Term, Version: 1}})
}

func TestEveryReplicaLearnsTheClustersRecordAndKeepsItsRole(t *testing.T) {
	f := newFixture(t)
	f.createLog()
	next, err := topology.Apply(&f.view, topology.Change{Kind: topology.KindSetPolicy, Key: "failure_timeout", Value: "9m"})
	require.NoError(t, err)
	f.receive(wire.Control{Announce: wire.NewAnnounce(next)})
	location := f.getReplica(testLog).Node.GetLocation()
	require.Equal(t, "failure_timeout", location.FailureTimeout, 9*time.Minute)
	require.Equal(t, "whether it leads", location.IsPrimary, true)
}

func TestRepeatedProposalsAreBoundedAndTakeTurns(t *testing.T) {
	f := newFixture(t)
	records := f.createStandbys(3 * maxRepeatedProposals)
	for _, record := range records {
		f.confirmRecords(record)
	}
	proposeAll := func() (logs []ids.LogID) {
		f.now = f.now.Add(repetitionInterval)
		for _, r := range f.ListReplicas()[1:] {
			f.HandleOutput(f.now, r, &replication.Ready{Proposals: []topology.Change{{Log: r.slot.log, IfEpoch: r.slot.getEpoch()}}})
		}
		for _, control := range f.TakeReady(f.now).Controls {
			for _, change := range control.Message.Propose {
				if control.To == testWitness.Endpoint {
					logs = append(logs, change.Log)
				}
			}
		}
		return logs
	}
	expected := proposeAll()
	require.Equal(t, "count of first proposals", len(expected), len(records))
	for part := range slices.Chunk(slices.Repeat(expected, 2), maxRepeatedProposals) {
		require.Equal(t, "the repetitions of one interval", proposeAll(), part)
	}
	f.pushRecords(addAgain(records[1], 2))
	require.Equal(t, "the first proposal of a new epoch", proposeAll()[0], 1)
}
