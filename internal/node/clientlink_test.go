package node

import (
	"bytes"
	"slices"
	"testing"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/witness"
)

// sharedClient is a connection with several links, each of which has its own producer.
type sharedClient struct {
	*testClient
	inputID wire.LinkSelect
}

// openLink returns an encoder of the link's appends, after the answer to its Locate.
func (c *sharedClient) openLink(id wire.LinkSelect) (*testClient, *wire.Location) {
	c.send((&wire.Locate{Log: id.Log}).AppendFrame(id.AppendFrame(nil)))
	location := must(wire.ParseJSON[wire.Location](c.receiveOn(id, wire.TypeLocation)))(c.t)
	return &testClient{t: c.t, log: id.Log, producer: ids.NewProducerID()}, location
}

// receiveOn returns the link's next frame of that type. It fails on a result for another link.
func (c *sharedClient) receiveOn(id wire.LinkSelect, expected wire.Type) []byte {
	c.t.Helper()
	for c.renewDeadline(); ; {
		actual, body, err := c.Frames.ReadFrame(wire.MaxFrameBytes)
		require.NoError(c.t, err)
		switch {
		case actual == wire.TypeLinkSelect:
			c.inputID = *must(wire.ParseLinkSelect(body))(c.t)
		case actual == expected && c.inputID == id:
			return body
		case actual == wire.TypeAppendResult:
			c.t.Fatalf("link %v has a result, expected frame type %d on link %v", c.inputID, expected, id)
		}
	}
}

func (c *sharedClient) requireResultOn(id wire.LinkSelect, expected wire.Code) {
	c.t.Helper()
	require.Equal(c.t, "code", must(wire.ParseAppendResult(c.receiveOn(id, wire.TypeAppendResult)))(c.t).Code, expected)
}

func TestAppendThatWaitsForBudgetBlocksNoOtherLink(t *testing.T) {
	n := startNode(t)
	c := &sharedClient{testClient: n.connect(wire.ServiceClient)}
	largeID, smallID := wire.LinkSelect{Serial: 1}, wire.LinkSelect{Serial: 2}
	large, _ := c.openLink(largeID)
	small, _ := c.openLink(smallID)
	release := n.occupy(n.unsaved, maxUnsavedBytes-1<<20)
	data := bytes.Repeat([]byte("a"), 1<<20)
	c.send(slices.Concat(largeID.AppendFrame(nil), large.encodeAppend(data), large.encodeAppend(data)))
	c.requireResultOn(largeID, wire.CodeOutOfOrder)
	for range 3 {
		c.send(append(smallID.AppendFrame(nil), small.encodeAppend([]byte("b"))...))
		c.requireResultOn(smallID, wire.CodeOK)
	}
	release()
	c.requireResultOn(largeID, wire.CodeOK)
	n.requireLog([]byte("b"), []byte("b"), []byte("b"), data)
}

func TestNodeWithoutTheLogRefersTheClientOnward(t *testing.T) {
	n := startNode(t)
	c := &sharedClient{testClient: n.connect(wire.ServiceClient)}
	id := wire.LinkSelect{Log: 7}
	c.send((&wire.Locate{Log: id.Log}).AppendFrame(id.AppendFrame(nil)))
	referral := must(wire.ParseJSON[wire.Location](c.receiveOn(wire.LinkSelect{}, wire.TypeLocation)))(t)
	require.Equal(t, "nodes and witnesses of the referral", len(referral.Members)+len(referral.Witnesses), 2)
	location := must(wire.ParseJSON[wire.Location](c.receiveOn(id, wire.TypeLocation)))(t)
	require.ErrorIs(t, location.Refusal, &wire.Error{Code: wire.CodeNoReplica})
}

// A released client has only the first link, and adopts any location with a higher epoch.
func TestFirstLinkCannotLocateAnotherLog(t *testing.T) {
	c := startNode(t).connect(wire.ServiceClient)
	c.send((&wire.Locate{Log: 7}).AppendFrame(nil))
	require.ErrorIs(t, c.awaitFailure(), &wire.Error{Code: wire.CodeMalformed})
	c.requireSaved([]byte("a"))
}

func TestEachLinkHoldsItsOwnLocate(t *testing.T) {
	n := startNode(t)
	c := &sharedClient{testClient: n.connect(wire.ServiceClient)}
	heldID, closedID := wire.LinkSelect{Serial: 1}, wire.LinkSelect{Serial: 2}
	held := &wire.Locate{MinTerm: n.GetLocation().Term + 1}
	c.send(slices.Concat(heldID.AppendFrame(nil), held.AppendFrame(nil), closedID.AppendFrame(nil), held.AppendFrame(nil)))
	c.send(wire.Signal(wire.TypeLinkClose).AppendFrame(nil))
	c.openLink(wire.LinkSelect{Serial: 3})
	c.receiveOn(heldID, wire.TypeLocation)
	require.Equal(t, "subscribed links", len(n.announcer.listLinks(ids.DefaultLog)), 3)
}

func TestLinkIsToldOfItsLogsSwitchoverAndDeletionUnasked(t *testing.T) {
	nodes := startCluster(t, 1, func(*config.Node) {}, "main-1", "main-2")
	logs := nodes[0].createLogs(1)
	appendToEach(logs, 1, nodes...)
	id, standby := wire.LinkSelect{Log: logs[1].id}, nodes[0]
	if standby.selectLog(logs[1]).isWritable() {
		standby = nodes[1]
	}
	c := &sharedClient{testClient: standby.connect(wire.ServiceClient)}
	c.openLink(id)
	awaitLocation := func(isExpected func(*wire.Location) bool) {
		for !isExpected(must(wire.ParseJSON[wire.Location](c.receiveOn(id, wire.TypeLocation)))(t)) {
			continue
		}
	}
	standby.submitChanges(witness.Request{Change: topology.Change{Kind: topology.KindRequestSwitchover, Log: id.Log, Name: standby.process.Name}})
	awaitLocation(func(location *wire.Location) bool { return location.IsPrimary })
	standby.submitChanges(witness.Request{Change: topology.Change{Kind: topology.KindDeleteLog, Log: id.Log}})
	awaitLocation(func(location *wire.Location) bool { return location.Refusal != nil })
	require.Equal(t, "subscribed links", len(standby.announcer.listLinks(id.Log)), 0)
}
