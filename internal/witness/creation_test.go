package witness

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func newDeletion(name string, request ids.RequestID) Request {
	return Request{LogName: name, Change: topology.Change{Kind: topology.KindDeleteLog, Request: request}}
}

func (c *cluster) requireDone(request Request) Result {
	c.t.Helper()
	result, err := c.submitRequest("w3", request)
	require.NoError(c.t, err)
	return result
}

func requireRefusal(t *testing.T, err error, expected string) {
	t.Helper()
	require.ErrorContains(t, err, expected)
	if _, isRefusal := errors.AsType[*topology.RefusalError](err); !isRefusal {
		t.Fatalf("the error %q is not a refusal", err)
	}
}

func TestCreatedLogsShareEntriesAndSpreadTheirPrimaries(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithCreatedLogs(t, 0)
	index := c.getLeaderState().index
	logs := c.createLogs(300)
	if entryCount := c.getLeaderState().index - index; entryCount > 12 {
		t.Errorf("300 creations took %d entries", entryCount)
	}
	for _, name := range []string{"main-1", "main-2", "main-3"} {
		if primaryCount := len(c.listLogsLedBy(name)); primaryCount < 99 || primaryCount > 101 {
			t.Errorf("%s leads %d of 300 logs", name, primaryCount)
		}
	}
	core := c.hosts["w1"].core
	require.Equal(t, "the count of logs", len(core.ListLogs()), 301)
	require.Equal(t, "the ID of log-7", core.FindLog("log-7").Log, logs[7])
	require.Equal(t, "the first change", core.GetLogHistory(logs[7])[0].Change.Kind, topology.KindCreateLog)
}

func TestDryRunCreatesNothingAndLeavesNoLoad(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithCreatedLogs(t, 0)
	request := newCreation("planned")
	request.DryRun = true
	first, second := c.requireDone(request), c.requireDone(request)
	require.Equal(t, "the count of logs", len(c.getLeaderState().Logs), 1)
	for _, planned := range []Result{first, second} {
		if name := getPrimaryMember(&planned.Current.Configuration).Name; name == "main-1" {
			t.Errorf("the planned primary is %s, which leads the log default", name)
		}
	}
}

func TestConcurrentCreationsOfOneNameGiveOneLog(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithCreatedLogs(t, 0)
	var outcomes []Outcome
	for _, name := range c.witnesses {
		requests := []Request{newCreation("orders"), newCreation("orders")}
		_, err := c.hosts[name].core.SubmitAll(c.now, requests, func(actual []Outcome) { outcomes = append(outcomes, actual...) })
		c.checkWitness(c.hosts[name], err)
	}
	c.waitUntil("the requests finish", time.Second, func() bool { return len(outcomes) == 6 })
	createdCount := 0
	for _, finished := range outcomes {
		require.NoError(t, finished.Err)
		require.Equal(t, "the ID", finished.Result.Current.Log, c.getLeaderState().names["orders"])
		if !finished.Result.AlreadyDone {
			createdCount++
		}
	}
	require.Equal(t, "the counts of creations and logs", []int{createdCount, len(c.getLeaderState().Logs)}, []int{1, 2})
}

func TestNoTransitionTakesAUsedNameOrID(t *testing.T) {
	t.Parallel()
	c, logs := newClusterWithCreatedLogs(t, 2)
	s := c.getLeaderState()
	newTransition := func(id ids.LogID, name string) transition {
		record := *s.findConfiguration(logs[0])
		record.Log, record.Name = id, name
		return transition{Configuration: &record, Entry: topology.HistoryEntry{Epoch: record.Epoch}}
	}
	c.requireDone(newDeletion("log-1", ""))
	transitions := []transition{newTransition(1, "new"), newTransition(2, "new"), newTransition(3, "log-0"), newTransition(logs[1], "log-1")}
	s.applyCommand(t, command{Batch: &batch{IfClusterEpoch: s.Cluster.ClusterEpoch, Transitions: transitions}})
	require.Equal(t, "names", s.names, map[string]ids.LogID{"default": 0, "log-0": logs[0], "new": 1})
}

func TestRepeatedRequestsNeverReachALaterLogOfTheSameName(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithCreatedLogs(t, 0)
	creation := newCreation("orders")
	creation.Change.Request = "create"
	first := c.requireDone(creation).Current.Log
	repeated := c.requireDone(creation)
	require.Equal(t, "the repeated creation", []any{repeated.AlreadyDone, repeated.Current.Log}, []any{true, first})
	require.Equal(t, "whether the log is deleted", c.requireDone(newDeletion("orders", "delete")).Current.IsDeleted, true)
	_, err := c.submitRequest("w1", creation)
	requireRefusal(t, err, "has been deleted")
	_, err = c.submitRequest("w1", newDeletion("orders", "another"))
	require.ErrorIs(t, err, ErrUnknownLog)

	second := c.requireDone(newCreation("orders")).Current.Log
	require.Equal(t, "whether the deletion was done before", c.requireDone(newDeletion("orders", "delete")).AlreadyDone, true)
	_, err = c.submitRequest("w1", Request{LogName: "orders", Change: topology.Change{Kind: topology.KindTrim, Log: first}})
	require.ErrorIs(t, err, ErrLogDeleted)
	require.Equal(t, "the log with that name", c.hosts["w1"].core.FindLog("orders").Log, second)
}

func TestDelayedCreationThatWasAnsweredDoesNotTakeAFreedName(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithCreatedLogs(t, 0)
	leader, follower := c.hosts[c.findLeader()], c.hosts["w3"]
	var delayed [][]byte
	send := follower.core.options.Send
	follower.core.options.Send = func(to wire.Endpoint, control *wire.Control) {
		if encoded := encodeJSON(control); slices.Equal(control.Witness[:min(len(control.Witness), 10)], []byte(`{"forward"`)) {
			delayed = append(delayed, encoded)
		} else {
			send(to, control)
		}
	}
	var late *Result
	c.startRequest("w3", newCreation("orders"), func(result Result, _ error) { late = &result })
	c.waitUntil("the creation is forwarded", time.Second, func() bool { return len(delayed) > 0 })
	require.NoError(t, c.submitRequests("w1", newCreation("orders"))[0].Err)
	c.waitUntil("the first request is answered", time.Second, func() bool { return late != nil })
	require.NoError(t, c.submitRequests("w1", newDeletion("orders", ""))[0].Err)
	c.deliverControl(follower, leader, delayed[0])
	c.runFor(time.Second)
	require.Equal(t, "the count of logs", len(c.getLeaderState().Logs), 1)
}

// fillCatalog adds copies of the log template, each with a history like its own, until there are logCount logs.
func (s *state) fillCatalog(template ids.LogID, logCount int) {
	for id := ids.LogID(1); len(s.Logs) < logCount; id++ {
		record := *s.findConfiguration(template)
		record.Log, record.Name = id*7919, fmt.Sprint("filler-", id)
		for _, entry := range s.Logs[template].History {
			entry.Change.Log, entry.Change.Request = record.Log, ids.RequestID(ids.NewBootID())
			s.putLog(&record, entry)
		}
	}
}

func TestCreationBeyondTheLimitIsRefused(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, "main")
	c.waitUntil("the cluster is healthy", 5*time.Second, c.isHealthy)
	require.NoError(t, c.submitRequests("w1", newCreation("template"))[0].Err)
	s := c.getLeaderState()
	s.fillCatalog(s.names["template"], topology.MaxLogCount-1)
	s.takeChanges() // The hosts need not hear of these.
	laterPart := newCreation("last")
	laterPart.DryRun, laterPart.PlannedLogCount = true, 1
	requireRefusal(t, c.submitRequests("w1", laterPart)[0].Err, "at most 10000 logs")
	outcomes := c.submitRequests("w1", newCreation("last"), newCreation("beyond"))
	require.NoError(t, outcomes[0].Err)
	requireRefusal(t, outcomes[1].Err, "at most 10000 logs")
}

func TestTombstoneStaysUntilItsHostAcknowledgesIt(t *testing.T) {
	t.Parallel()
	c, logs := newClusterWithCreatedLogs(t, 2)
	west := c.hosts["west-1"].node
	c.killHost("west-1")
	c.requireDone(newDeletion("log-0", ""))
	placement := topology.Placement{HomeSite: "main", Replicas: map[string]int{"main": 3, "east": 1}}
	c.requireDone(Request{LogName: "log-1", Change: topology.Change{Kind: topology.KindSetPlacement, Placement: placement}})
	c.waitUntil("the replica retires", 5*time.Second, func() bool {
		return c.getLeaderState().findConfiguration(logs[1]).FindMemberByName("west-1").Retiring
	})
	c.runFor(100 * time.Millisecond)
	removal := c.getLeaderState().newProposal(logs[1])
	removal.Kind, removal.Name, removal.CommitSet = topology.KindFinishRemoval, "west-1", nil
	primary := getPrimaryMember(c.getLeaderState().findConfiguration(logs[1]))
	c.hosts[primary.Name].node.sendToWitnesses(&wire.Control{Propose: []topology.Change{removal}})
	c.runFor(3 * time.Second)
	decoded, err := decodeState(c.getLeaderState().encodeSnapshot())
	require.NoError(t, err)
	require.Equal(t, "the nodes with tombstones", slices.Collect(maps.Keys(decoded.Removals)), []string{"west-1"})
	require.Equal(t, "the count of tombstones", len(decoded.Removals["west-1"]), 2)
	require.Equal(t, "the logs of a running node", c.hosts["east-1"].node.listLogs(), logs[1:])

	oldDisk := maps.Clone(west.replicas)
	c.startHost("west-1")
	c.waitUntil("the tombstones are acknowledged", 3*time.Second, func() bool { return len(c.getLeaderState().Removals) == 0 })
	require.Equal(t, "the count of its replicas", len(west.replicas), 0)

	c.killHost("west-1")
	west.replicas = oldDisk
	c.startHost("west-1")
	c.waitUntil("the old disk has no replica", time.Second, func() bool { return len(west.replicas) == 0 })
}

func TestTombstonesEndWhenTheirNodeLeavesTheCluster(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithCreatedLogs(t, 1)
	c.killHost("west-1")
	c.requireDone(newDeletion("log-0", ""))
	c.requireDone(Request{Change: topology.Change{Kind: topology.KindRemoveStandby, Name: "west-1"}})
	c.waitUntil("no tombstone is left", time.Second, func() bool { return len(c.getLeaderState().Removals) == 0 })
}

func TestAbsenceIsNotDeletion(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithCreatedLogs(t, 0)
	request := newCreation("orders")
	request.Change.Placement.Replicas = map[string]int{"main": 3}
	log := c.requireDone(request).Current.Log
	poll := &wire.Poll{Epochs: wire.Epochs{log: 0, 9: 0}, Nonce: wire.Nonce{Boot: "poll", Count: 1}}
	var unknown []ids.LogID
	for _, announce := range c.sendFromNode("west-1", c.hosts["w1"], &wire.Control{Poll: poll}) {
		require.Equal(t, "the count of removals", len(announce.Removals), 0)
		unknown = append(unknown, announce.UnknownLogs...)
	}
	require.Equal(t, "the unknown logs", unknown, []ids.LogID{9})
	require.Equal(t, "the count of replicas on a node that is no member", len(c.hosts["west-1"].node.replicas), 0)
}

func TestHostFindsTheRecordsThatItMissedOrLost(t *testing.T) {
	t.Parallel()
	c, logs := newClusterWithCreatedLogs(t, 600)
	maxBytes := 0
	for _, name := range c.witnesses {
		send := c.hosts[name].core.options.Send
		c.hosts[name].core.options.Send = func(to wire.Endpoint, control *wire.Control) {
			maxBytes = max(maxBytes, len(encodeJSON(control)))
			send(to, control)
		}
	}
	west := c.hosts["west-1"].node
	west.dropsAnnouncements = true
	c.requireDone(Request{LogName: "log-5", Change: topology.Change{Kind: topology.KindSetPolicy, Key: "history_age", Value: "1h"}})
	c.requireDone(newCreation("missed"))
	c.runFor(time.Second)
	west.dropsAnnouncements = false
	c.waitUntilLogsAreHealthy(2 * time.Second)

	for _, log := range logs {
		delete(west.replicas, log)
	}
	c.waitUntilLogsAreHealthy(3 * time.Second)
	if maxBytes > wire.MaxControlBytes+4096 {
		t.Errorf("a witness sent a message of %d bytes", maxBytes)
	}
}
