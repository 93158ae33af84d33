package authority_test

import (
	"encoding/json"
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// forgedNumber is above every epoch, Raft term and Raft index of the test's cluster.
const forgedNumber = 1000

// forger builds messages that would change the state of a recipient that accepted them.
type forger struct {
	current *topology.View
	// witnessID is the ID that the sender had or claims, and recipientID that of a witness.
	witnessID, recipientID ids.WitnessID
}

type object = map[string]any

func encodeJSON(value any) []byte {
	data, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return data
}

// forgeConfiguration returns a later epoch that trims the log.
func (f *forger) forgeConfiguration() *topology.View {
	forged := *f.current
	forged.Epoch, forged.TrimOffset = forgedNumber, 1
	return &forged
}

func (f *forger) listFrames() map[string]wire.Message {
	point := ids.Point{Position: 1 << 30, Offset: 1 << 20}
	ack := wire.Ack{Received: point, Durable: point}
	announce := wire.NewAnnounce(f.forgeConfiguration())
	control := (&wire.Control{Announce: announce}).AppendFrame(nil)[wire.FrameHeaderSize:]
	payload := record.Payload(nil).AppendRecord([]byte("forged"))
	return map[string]wire.Message{
		"Hello":       &wire.Hello{Protocol: wire.ClientProtocolVersion, Cluster: f.current.ClusterID, Service: wire.ServiceClient},
		"Error":       wire.NewError(wire.CodeDeposed, "forged"),
		"Keepalive":   wire.Signal(wire.TypeKeepalive),
		"Control":     &wire.Control{Announce: announce},
		"ControlPart": frameList{wire.ControlPart(control), wire.ControlPart(nil)},

		"Append":       &wire.Append{NotBefore: wire.AnyOffset, ExpectedOffset: wire.AnyOffset, Payload: payload},
		"AppendResult": &wire.AppendResult{},
		"Commit":       &wire.Commit{}, "CommitResult": &wire.CommitResult{},
		"CloseProducer": &wire.CloseProducer{},
		"Locate":        &wire.Locate{},
		"Location":      &wire.Location{},
		"GetBounds":     wire.Signal(wire.TypeGetBounds),
		"Bounds":        &wire.Bounds{},
		"ReadRequest":   &wire.ReadRequest{},
		"ReadData":      &wire.ReadData{},
		"ReadEnd":       wire.Signal(wire.TypeReadEnd),

		"ReceiverStatus": &wire.ReceiverStatus{State: wire.ReceiverStreaming},

		"Announce":       announce,
		"Attach":         &wire.Attach{Configuration: announce.Logs[0], Cluster: announce.Cluster},
		"Attached":       &wire.Attached{Ack: ack},
		"Ack":            &ack,
		"Ship":           &wire.Ship{Saved: point},
		"CompressedShip": wire.Signal(wire.TypeCompressedShip),
		"Ledger":         &wire.Ledger{},
		"ArchiveOrder":   &wire.ArchiveOrder{},
		"DrainBlocker":   &wire.DrainBlocker{Reason: "forged", IsPermanent: true},
		"ArchiveReport":  &wire.ArchiveReport{},
		"Holding":        &wire.Holding{},
		"Directory":      &wire.Directory{},
		"Fetch":          &wire.Fetch{Member: f.current.Primary().Member, To: point.Position},
		"SegmentData":    wire.Signal(wire.TypeSegmentData),
		"Striped":        wire.Signal(wire.TypeStriped),
		"LinkSelect":     &wire.LinkSelect{Serial: 1},
		"LinkClose":      wire.Signal(wire.TypeLinkClose),
		"LinkPart":       wire.LinkPart(ack.AppendFrame(nil)),
		"Heartbeat":      &wire.Heartbeat{Stamp: 1, ConfirmedAt: 1, Started: []wire.Quiescence{{Term: 1}}},
		"StripeJoin":     &wire.StripeJoin{Connection: make([]byte, 16)},
		"StripePiece":    wire.Signal(wire.TypeStripePiece),
		"RelayOrder":     &wire.RelayOrder{Target: f.current.Primary().Member, Assignment: 1},
		"RelayAttach":    &wire.RelayAttach{Term: f.current.Term, RelayOrder: wire.RelayOrder{Target: f.current.CommitSet[len(f.current.CommitSet)-1].Member, Assignment: 1}},
	}
}

type frameList []wire.Message

func (l frameList) AppendFrame(buffer []byte) []byte {
	for _, message := range l {
		buffer = message.AppendFrame(buffer)
	}
	return buffer
}

func (f *forger) listControls() map[string][]*wire.Control {
	var betweenWitnesses []*wire.Control
	for _, messages := range f.listWitnessMessages() {
		for _, message := range messages {
			betweenWitnesses = append(betweenWitnesses, &wire.Control{Witness: encodeJSON(message)})
		}
	}
	proposal := topology.Change{Kind: topology.KindDropHold, Name: asyncName, IfEpoch: f.current.Epoch, Proposer: f.current.Primary()}
	return map[string][]*wire.Control{
		"Probe":       {{Probe: &wire.Probe{Logs: []ids.LogID{ids.DefaultLog}}}},
		"ProbeReply":  {{ProbeReply: &wire.ProbeReply{Reports: []wire.LogReport{{Report: topology.Report{Epoch: forgedNumber}}}}}},
		"Poll":        {{Poll: &wire.Poll{Epochs: wire.Epochs{ids.DefaultLog: forgedNumber}}}},
		"Announce":    {{Announce: wire.NewAnnounce(f.forgeConfiguration())}},
		"Propose":     {{Propose: []topology.Change{proposal}}},
		"Witness":     betweenWitnesses,
		"Survey":      {{Survey: &wire.Survey{IncludesRecords: true}}},
		"SurveyPage":  {{SurveyPage: &wire.SurveyPage{Entries: []wire.SurveyEntry{{Epoch: forgedNumber}}}}},
		"Acknowledge": {{Acknowledge: []wire.Removal{{Log: 1, IsDeleted: true}}}},
	}
}

// Package witness tests DiskReport and Admission with the nonce of a restarting witness too.
func (f *forger) listWitnessMessages() map[string][]object {
	var raftMessages []object
	for _, kind := range slices.Sorted(maps.Keys(raftpb.MessageType_name)) {
		raftMessages = append(raftMessages, object{"raft": object{"message": f.forgeRaftMessage(raftpb.MessageType(kind))}})
	}
	image := f.forgeRaftMessage(raftpb.MsgSnap)
	vote := topology.Vote{Witness: f.witnessID, Epoch: f.current.Epoch, Reason: "forged"}
	return map[string][]object{
		"Raft":            raftMessages,
		"RestartQuery":    {{"restart_query": object{"empty": true, "include_image": true}}},
		"DiskReport":      {{"disk_report": object{"last_term": forgedNumber, "image": image}}},
		"Admission":       {{"admission": object{"image": image}}},
		"Suspicion":       {{"suspicion": object{"node": "main-1", "boots": []ids.BootID{f.current.Primary().Boot}}}},
		"VoteRequest":     {{"vote_request": object{"cluster_epoch": f.current.ClusterEpoch, "logs": []object{{"epoch": f.current.Epoch}}}}},
		"VoteReply":       {{"vote_reply": object{"votes": []object{{"vote": vote}}}}},
		"Forward":         {{"forward": []topology.Change{{Kind: topology.KindTrim, Offset: 1, IfEpoch: f.current.Epoch}}}},
		"Halt":            {{"halt": object{"node": asyncName, "epoch": forgedNumber}}},
		"DeferTrims":      {{"defer_trims": object{"duration_ns": forgedNumber}}},
		"ForwardBasis":    {{"forward_basis": object{"index": forgedNumber}}},
		"Acknowledgement": {{"acknowledgement": object{"node": asyncName, "removals": []wire.Removal{{Log: 1}}}}},
		"Diverged":        {{"diverged": wire.Nonce{Boot: "forged", Count: 2}}},
	}
}

func (f *forger) forgeRaftMessage(kind raftpb.MessageType) []byte {
	number, voters := new(uint64(forgedNumber)), &raftpb.ConfState{}
	for _, witness := range f.current.Witnesses {
		voters.Voters = append(voters.Voters, uint64(witness.ID))
	}
	data, err := proto.Marshal(&raftpb.Message{
		Type: kind.Enum(), From: new(uint64(f.witnessID)), To: new(uint64(f.recipientID)), Term: number, LogTerm: number, Index: number,
		Snapshot: &raftpb.Snapshot{
			Data:     encodeJSON(object{"configuration": f.forgeConfiguration()}),
			Metadata: &raftpb.SnapshotMetadata{ConfState: voters, Index: number, Term: number},
		},
	})
	if err != nil {
		panic(err)
	}
	return data
}
