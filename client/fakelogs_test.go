package client

import (
	"context"
	"encoding/json"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// fakeLogs is four nodes and a witness, each with its own records of named logs, so that any of them can be stale.
type fakeLogs struct {
	*fakeCluster
	hosts   []*fakeHost
	witness *fakeHost
	// committed has the records that a linearizable read returns.
	committed   sync.Map
	lacksQuorum atomic.Bool
	// heldLog is the ID of a log whose appends go to held, unanswered. Every other append is saved at once.
	heldLog atomic.Uint64
	held    chan linkAppend
}

type fakeHost struct {
	logs     *fakeLogs
	endpoint Endpoint
	// records maps the name of each log that the process knows to its *topology.View.
	records                      sync.Map
	connectionCount, appendCount atomic.Int64
	isRefusing, lacksGrant       atomic.Bool
}

// fakeLink sends the frames of one link.
type fakeLink struct {
	conn *transport.Conn
	id   wire.LinkSelect
}

type linkAppend struct {
	wire.Append
	link fakeLink
}

func newFakeLogs(t *testing.T) *fakeLogs {
	f := &fakeLogs{fakeCluster: newFakeCluster(t), held: make(chan linkAppend, 1024)}
	for _, name := range []string{"node-0", "node-1", "node-2", "node-3"} {
		f.hosts = append(f.hosts, f.startHost(pki.RoleNode, name))
	}
	f.witness = f.startHost(pki.RoleWitness, "witness")
	return f
}

func (f *fakeLogs) startHost(role pki.Role, name string) *fakeHost {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f.t, err)
	h := &fakeHost{logs: f, endpoint: Endpoint{Name: name, Address: listener.Addr().String()}}
	routes := http.NewServeMux()
	routes.HandleFunc("/v1/logs/{name}/configuration", h.serveConfiguration)
	server := &transport.Server{
		Credentials: f.authority.IssueCredentials(role, name), Cluster: f.authority.Cluster, Logger: slog.New(slog.DiscardHandler), HTTP: routes,
		Services: map[wire.Service]func(context.Context, *transport.Conn){wire.ServiceClient: h.serveClient, wire.ServiceRead: h.serveRead},
	}
	served := make(chan error)
	go func() { served <- server.Serve(f.t.Context(), listener) }()
	f.t.Cleanup(func() { require.NoError(f.t, <-served) })
	return h
}

// newClient returns a Client that is given the witness and the first seedCount nodes.
func (f *fakeLogs) newClient(seedCount int) *Client {
	options := f.newOptions(f.authority)
	options.Nodes, options.Witnesses = nil, []Endpoint{f.witness.endpoint}
	for _, h := range f.hosts[:seedCount] {
		options.Nodes = append(options.Nodes, h.endpoint)
	}
	return f.openClient(options)
}

// newRecord returns a record whose primary is the first of hostIndexes. A log with a higher ID was created later.
func (f *fakeLogs) newRecord(name string, log LogID, term Term, hostIndexes ...int) *topology.View {
	view := &topology.View{Configuration: topology.Configuration{
		Log: log, Name: name, Epoch: ids.Epoch(term), Term: term, CreatedAt: time.Unix(int64(log), 0),
	}}
	view.FailureTimeout, view.Policy.MaxRecordBytes = time.Minute, 16<<20
	for _, index := range hostIndexes {
		endpoint, member := f.hosts[index].endpoint, ids.MemberID(index+1)
		view.Members = append(view.Members, topology.Member{ID: member, Name: endpoint.Name, Address: endpoint.Address})
		view.CommitSet = append(view.CommitSet, topology.Process{Member: member})
	}
	return view
}

// commit gives record to the witness and its members, and takes its log from the other nodes.
func (f *fakeLogs) commit(record *topology.View) {
	f.committed.Store(record.Name, record)
	f.witness.records.Store(record.Name, record)
	isMember := func(h *fakeHost) bool {
		return slices.ContainsFunc(record.Members, func(member topology.Member) bool { return member.Name == h.endpoint.Name })
	}
	for _, h := range f.hosts {
		if isMember(h) {
			h.records.Store(record.Name, record)
		} else {
			h.records.Delete(record.Name)
		}
	}
}

func (h *fakeHost) serveConfiguration(writer http.ResponseWriter, request *http.Request) {
	records, isLinearizable := &h.records, request.URL.Query().Has("linearizable")
	if isLinearizable {
		records = &h.logs.committed
	}
	reply, isKnown := records.Load(request.PathValue("name"))
	switch {
	case h.lacksGrant.Load():
		writer.WriteHeader(http.StatusForbidden)
		reply = errorReply{wire.CodeForbidden.String(), "no right"}
	case isLinearizable && h.logs.lacksQuorum.Load():
		writer.WriteHeader(http.StatusServiceUnavailable)
		reply = errorReply{wire.CodeUnavailable.String(), "no quorum"}
	case !isKnown && !isLinearizable:
		writer.WriteHeader(http.StatusMisdirectedRequest)
		reply = errorReply{wire.CodeNoReplica.String(), "no record of the log"}
	case !isKnown:
		writer.WriteHeader(http.StatusNotFound)
		reply = errorReply{wire.CodeUnknownLog.String(), "no such log"}
	}
	_ = json.NewEncoder(writer).Encode(reply)
}

func (h *fakeHost) getLocation(log LogID) *wire.Location {
	for _, value := range h.records.Range {
		if record, _ := value.(*topology.View); record.Log == log {
			location := wire.NewLocation(record)
			location.IsPrimary = location.Members[0].Endpoint == h.endpoint
			return &location
		}
	}
	return &wire.Location{Log: log, Refusal: wire.NewError(wire.CodeNoReplica, "no replica")}
}

func (l fakeLink) send(message wire.Message) {
	_, _ = l.conn.Write(message.AppendFrame(l.id.AppendFrame(nil)))
}

func (a linkAppend) answer(code wire.Code, offset Offset) {
	result := a.NewResult(code, code.String())
	result.Offset, result.Term = offset, 1
	a.link.send(&result)
}

func (h *fakeHost) serveClient(ctx context.Context, conn *transport.Conn) {
	if h.connectionCount.Add(1); h.isRefusing.Load() {
		conn.Refuse(wire.NewError(wire.CodeForbidden, "revoked"))
		return
	}
	for link, heldCommitCount := (fakeLink{conn: conn}), 0; ; {
		frameType, body, err := conn.Frames.ReadFrame(wire.MaxFrameBytes)
		if err != nil {
			return
		}
		switch frameType { //nolint:exhaustive // The others need no answer.
		case wire.TypeLinkSelect:
			id, _ := wire.ParseLinkSelect(body)
			link.id = *id
		case wire.TypeLocate:
			request, _ := wire.ParseJSON[wire.Locate](body)
			go h.answerLocate(ctx, link, request.MinTerm)
		case wire.TypeGetBounds:
			if refusal := h.getLocation(link.id.Log).Refusal; refusal != nil {
				link.send(refusal)
			} else {
				link.send(&Bounds{Log: link.id.Log})
			}
		case wire.TypeAppend:
			request, _ := wire.ParseAppend(slices.Clone(body))
			h.serveAppend(linkAppend{request, link})
		case wire.TypeCommit:
			if request, _ := wire.ParseCommit(body); heldCommitCount == wire.MaxLinkCommits {
				<-ctx.Done()
			} else if h.logs.heldLog.Load() == uint64(request.Log) {
				heldCommitCount++
			} else {
				_, _ = conn.Write((&wire.CommitResult{Log: request.Log, Request: request.Request}).AppendFrame(nil))
			}
		}
	}
}

// serveAppend answers with the log's ID as the offset, which shows where the append went.
func (h *fakeHost) serveAppend(request linkAppend) {
	switch location := h.getLocation(request.Log); {
	case location.Refusal != nil:
		request.answer(wire.CodeNoReplica, 0)
	case !location.IsPrimary:
		request.answer(wire.CodeNotPrimary, 0)
	case h.logs.heldLog.Load() == uint64(request.Log):
		h.logs.held <- request
	default:
		h.appendCount.Add(1)
		request.answer(wire.CodeOK, Offset(request.Log))
	}
}

func (h *fakeHost) answerLocate(ctx context.Context, link fakeLink, minTerm Term) {
	for deadline := time.Now().Add(wire.MaxLocateWait); ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		location := h.getLocation(link.id.Log)
		if location.Refusal != nil {
			referral := &wire.Location{Epoch: 1, Term: 1, Witnesses: []Endpoint{h.logs.witness.endpoint}}
			for _, other := range h.logs.hosts {
				referral.Members = append(referral.Members, wire.MemberLocation{Endpoint: other.endpoint})
			}
			fakeLink{conn: link.conn}.send(referral)
		}
		if location.Refusal != nil || location.Term >= minTerm || time.Now().After(deadline) {
			link.send(location)
			return
		}
	}
}

// serveRead sends one record, as long as the log's ID, and then heartbeats until the node loses the log.
func (h *fakeHost) serveRead(ctx context.Context, conn *transport.Conn) {
	_, body, err := conn.Frames.ReadFrame(wire.MaxFrameBytes)
	if err != nil {
		return
	}
	request, _ := wire.ParseJSON[wire.ReadRequest](body)
	message := &wire.ReadData{From: 1, To: 1, SavedOffset: 1}
	if request.From == nil {
		message = newReadData(0, 0, strings.Repeat("a", int(request.Log)))
	}
	for ; ctx.Err() == nil && h.getLocation(request.Log).Refusal == nil; time.Sleep(5 * time.Millisecond) {
		if wire.WriteMessage(conn, message) != nil {
			return
		}
		message = &wire.ReadData{From: 1, To: 1, SavedOffset: 1}
	}
	_ = wire.WriteMessage(conn, wire.NewError(wire.CodeNoReplica, "no replica"))
}
