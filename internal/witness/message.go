package witness

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/version"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// message is the content of wire.Control.Witness. Exactly one field is set.
type message struct {
	Raft *raftEnvelope `json:"raft,omitempty"`

	RestartQuery *restartQuery `json:"restart_query,omitempty"`
	DiskReport   *diskReport   `json:"disk_report,omitempty"`
	Admission    *admission    `json:"admission,omitempty"`

	Suspicion   *suspicion   `json:"suspicion,omitempty"`
	VoteRequest *voteRequest `json:"vote_request,omitempty"`
	VoteReply   *voteReply   `json:"vote_reply,omitempty"`

	// Forward asks the leader to commit changes whose IfEpoch is set. The
	// sender repeats each until that epoch of its log ends, so it needs no reply.
	Forward []topology.Change `json:"forward,omitempty"`
	// ForwardBasis accompanies an operator's changes.
	ForwardBasis *basis `json:"forward_basis,omitempty"`
	// Acknowledgement passes on a host's wire.Control.Acknowledge.
	Acknowledgement *acknowledgement `json:"acknowledgement,omitempty"`
	Halt            *halt            `json:"halt,omitempty"`
	DeferTrims      *trimDeferral    `json:"defer_trims,omitempty"`
	// Diverged is the session of a witness whose Raft message the sender dropped; see divergence.go.
	Diverged *wire.Nonce `json:"diverged,omitempty"`
}

type raftEnvelope struct {
	Message []byte `json:"message"`
	// Session is, in a Raft vote request and its response, the candidate's
	// session. A restarted candidate must not count votes for its former log.
	Session wire.Nonce `json:"session,omitzero"`
	// PrimaryRoundTrip is the sender's round trip to a healthy primary.
	PrimaryRoundTrip time.Duration `json:"primary_round_trip_ns,omitempty"`
	// WaivedTerm tells a leader, no later than with the sender's vote, of a waiver that it must record.
	WaivedTerm uint64 `json:"waived_term,omitempty"`
	// RestartTerm does the same for a restart without a leader.
	RestartTerm uint64 `json:"restart_term,omitempty"`
	// MinVersion, during a finalization, is the minimum cluster version that the sender has stored.
	MinVersion version.Cluster `json:"min_version,omitempty"`
	// Applied and SenderSession are empty in an earlier release.
	Applied       *appliedSummary `json:"applied,omitempty"`
	SenderSession wire.Nonce      `json:"sender_session,omitzero"`
}

// restartQuery is sent to every witness by one that may not use its disk yet.
type restartQuery struct {
	Nonce        wire.Nonce `json:"nonce"`
	Empty        bool       `json:"empty,omitempty"`
	IncludeImage bool       `json:"include_image,omitempty"`
}

// diskReport answers a restartQuery. All numbers are 0 for an empty disk.
type diskReport struct {
	Nonce     wire.Nonce `json:"nonce"`
	Running   bool       `json:"running,omitempty"`
	Leading   bool       `json:"leading,omitempty"`
	Term      uint64     `json:"term"`
	LastTerm  uint64     `json:"last_term"`
	LastIndex uint64     `json:"last_index"`
	Commit    uint64     `json:"commit"`
	// Epoch is that of the applied configuration.
	Epoch ids.Epoch `json:"epoch"`
	// LastEpoch is the highest epoch in the log. An earlier release leaves it 0.
	LastEpoch ids.Epoch `json:"last_epoch,omitempty"`
	// ForcedTerms is Configuration.ListForcedTerms of the applied configuration. An earlier release leaves it empty.
	ForcedTerms []ids.Term `json:"forced_terms,omitempty"`
	// RestoreID is that of the applied state.
	RestoreID ids.BootID `json:"restore_id,omitempty"`
	// Waivers are those in the log, applied or not. ChangedWaivedTerm is that of the applied recoveryState.
	Waivers           []uint64 `json:"waivers,omitempty"`
	ChangedWaivedTerm uint64   `json:"changed_waived_term,omitempty"`
	// Witnesses marks as a voter every witness that is one in the applied
	// configuration, or in any later one in the log.
	Witnesses []topology.Witness `json:"witnesses,omitempty"`
	Image     []byte             `json:"image,omitempty"`

	sender wire.Endpoint
}

// admission gives a restarted witness the leader's snapshot, term and vote.
type admission struct {
	Nonce wire.Nonce `json:"nonce"`
	Image []byte     `json:"image"`
}

// suspicion tells the leader that the sender finds primaries on Node unreachable: all that have one of Boots, and those of Logs.
// It starts rounds, and never counts as a vote.
type suspicion struct {
	Node  string       `json:"node"`
	Boots []ids.BootID `json:"boots,omitempty"`
	Logs  []ids.LogID  `json:"logs,omitempty"`
}

// voteRequest is answered for each log whose epochs the recipient has.
type voteRequest struct {
	Nonce        wire.Nonce       `json:"nonce"`
	ClusterEpoch ids.ClusterEpoch `json:"cluster_epoch"`
	Logs         []requestedVote  `json:"logs"`
}

type requestedVote struct {
	Log   ids.LogID `json:"log,omitempty"`
	Epoch ids.Epoch `json:"epoch"`
	// Unreached names the members that have not answered the sender. The recipient probes them for it.
	Unreached []string `json:"unreached,omitempty"`
}

// voteReply answers a voteRequest.
type voteReply struct {
	Nonce wire.Nonce `json:"nonce"`
	Votes []logVote  `json:"votes"`
	// Node is the unreached member whose reports the votes carry, if they do.
	Node string `json:"node,omitempty"`
}

// logVote has an empty Vote.Reason if the primary is reachable.
type logVote struct {
	Log    ids.LogID        `json:"log,omitempty"`
	Vote   topology.Vote    `json:"vote"`
	Report *topology.Report `json:"report,omitempty"`
}

// trimDeferral asks the leader to commit no trim or writer fence of Log for Duration, or until it has committed another change.
type trimDeferral struct {
	Log      ids.LogID     `json:"log,omitempty"`
	Duration time.Duration `json:"duration_ns"`
}

func getWitnessEndpoint(witness topology.Witness) wire.Endpoint {
	return wire.Endpoint{Name: witness.Name, Address: witness.Address}
}

func getMemberEndpoint(member *topology.Member) wire.Endpoint {
	return wire.Endpoint{Name: member.Name, Address: member.Address}
}

func (c *Core) sendMessage(to wire.Endpoint, content message) {
	c.options.Send(to, &wire.Control{Witness: encodeJSON(content)})
}

// sendToLeader drops the message if no leader is known.
func (c *Core) sendToLeader(content message) {
	if c.isLeader() {
		c.dispatchMessage(c.options.Self, content)
	} else if leader := c.findLeader(); leader != nil {
		c.sendMessage(leader.endpoint, content)
	}
}

func (c *Core) dispatchMessage(from wire.Endpoint, content message) {
	switch {
	case content.RestartQuery != nil:
		c.handleRestartQuery(from, content.RestartQuery)
	case c.restart != nil && content.DiskReport != nil:
		c.handleDiskReport(from, content.DiskReport)
	case c.restart != nil && content.Admission != nil:
		c.handleAdmission(from, content.Admission)
	case c.restart != nil:
	case content.Raft != nil:
		c.handleRaftMessage(from, content.Raft)
	case content.Diverged != nil && *content.Diverged == c.group.session:
		c.handleDivergence(from)
	case c.getCluster().FindWitnessByName(from.Name) == nil:
	case content.Suspicion != nil:
		c.handleSuspicion(from, content.Suspicion)
	case content.VoteRequest != nil:
		c.handleVoteRequest(from, content.VoteRequest)
	case content.VoteReply != nil:
		c.handleVoteReply(from, content.VoteReply)
	case content.Forward != nil:
		c.handleForward(content.Forward, content.ForwardBasis)
	case content.Acknowledgement != nil:
		c.queueAcknowledgement(content.Acknowledgement)
	case content.DeferTrims != nil:
		c.deferTrims(content.DeferTrims.Log, content.DeferTrims.Duration)
	case content.Halt != nil:
		c.proposeHalt(*content.Halt)
	}
}

func (c *Core) handleForward(changes []topology.Change, decidedOn *basis) {
	for _, change := range changes {
		if log := c.replica.Logs[change.Log]; log != nil && !change.Kind.IsRoutine() && log.endsWithRoutineChange() {
			c.deferTrims(change.Log, roundTimeout) // If that change ended its epoch, the sender's next attempt succeeds.
		}
	}
	c.queueChanges(slices.DeleteFunc(slices.Clone(changes), c.holdSwitchover), decidedOn)
}

// newProbe asks for the report on ids.DefaultLog.
func newProbe(nonce wire.Nonce, canCommit bool) *wire.Control {
	return &wire.Control{Probe: &wire.Probe{Nonce: nonce, Logs: []ids.LogID{ids.DefaultLog}, CanCommit: canCommit}}
}

// newPoll asks for the records of the cluster and of ids.DefaultLog.
func newPoll(knownEpoch ids.Epoch, nonce wire.Nonce) *wire.Control {
	return &wire.Control{Poll: &wire.Poll{Epochs: wire.Epochs{ids.DefaultLog: knownEpoch}, Nonce: nonce}}
}
