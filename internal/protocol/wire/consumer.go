package wire

import (
	"fmt"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// ConsumerState says whether a named consumer can resume.
type ConsumerState string

const (
	// ConsumerActive has a hold on the log after its cursor.
	ConsumerActive ConsumerState = "active"
	// ConsumerHoldDropped has none, and can read only what a window or the archive still has.
	ConsumerHoldDropped ConsumerState = "hold_dropped"
	// ConsumerDiverged may have read records that an override gave up. It needs a reset.
	ConsumerDiverged ConsumerState = "diverged"
)

// ConsumerStatus is the primary's view of a named consumer.
type ConsumerStatus struct {
	Name string `json:"name"`
	// ID tells apart the consumers that have had Name. A reset changes it.
	ID uint64 `json:"id"`
	// Owner is the name of the certificates that may resume and commit, besides those of admins.
	Owner string        `json:"owner"`
	State ConsumerState `json:"state"`
	// Cursor is that of the record before NextOffset, and zero if NextOffset is 0.
	Cursor     Cursor     `json:"cursor,omitzero"`
	NextOffset ids.Offset `json:"next_offset"`
	// LagRecords counts the saved records from NextOffset on.
	LagRecords uint64 `json:"lag_records"`
	// HeldBytes is the size of its hold, which max_hold_bytes limits. It is 0 while the policy's window keeps all of that anyway.
	HeldBytes int64 `json:"held_bytes"`
}

// MaxSlowestConsumers bounds ConsumerSummary.Slowest.
const MaxSlowestConsumers = 10

// ConsumerSummary describes the consumers of one log.
type ConsumerSummary struct {
	Count            int `json:"count"`
	HoldDroppedCount int `json:"hold_dropped_count"`
	DivergedCount    int `json:"diverged_count"`
	// HeldBytes is the largest hold. It includes one whose end is not saved yet.
	HeldBytes int64 `json:"held_bytes"`
	// Slowest has the consumers with a hold that are furthest behind, the slowest first.
	Slowest []ConsumerStatus `json:"slowest"`
}

// ConsumerRevisionHeader has the ConsumerRevision of an HTTP request, and that of a reply with CodeConflict. Release 0.4.0 ignores it.
const ConsumerRevisionHeader = "Epochlog-Consumer-Revision"

// ConsumerRevision is a position that was saved in a term. The zero value is outdated, so a request with it only obtains one.
type ConsumerRevision struct {
	Term     ids.Term
	Position ids.Position
}

func (r ConsumerRevision) String() string { return fmt.Sprintf("%d:%d", r.Term, r.Position) }

// ParseConsumerRevision is the inverse of ConsumerRevision.String.
func ParseConsumerRevision(text string) (r ConsumerRevision, err error) {
	if _, err := fmt.Sscanf(text, "%d:%d", &r.Term, &r.Position); err != nil || r.String() != text {
		return r, fmt.Errorf("header %s is %.64q, expected 0:0 or the value from a reply", ConsumerRevisionHeader, text)
	}
	return r, nil
}

// ConsumerSettings is the body of a request that creates a consumer. Unless one of From, After and AtEnd is set, it starts at the
// first retained offset, which includes the hold of a consumer that it resets. A reset with only Owner keeps the cursor.
type ConsumerSettings struct {
	From  *ids.Offset `json:"from,omitempty"`
	After Cursor      `json:"after,omitzero"`
	AtEnd bool        `json:"at_end,omitempty"`
	// Owner defaults to that of the consumer which is reset, or else to the name of the caller's certificate.
	Owner string `json:"owner,omitempty"`
	// Reset replaces an existing consumer of the name, without a moment in which it has no hold.
	Reset bool `json:"reset,omitempty"`
}

// Validate returns why no log can accept the settings, or nil.
func (s *ConsumerSettings) Validate() *Error {
	if hasAfter := s.After != (Cursor{}); s.From != nil && (hasAfter || s.AtEnd) || hasAfter && s.AtEnd {
		return NewError(CodeMalformed, "a consumer takes at most one of from, after and at_end")
	}
	if err := topology.ValidateName("owner", s.Owner); err != nil && s.Owner != "" {
		return NewError(CodeMalformed, "%v", err)
	}
	return nil
}

// ConsumerCommit is the body of a request that advances the cursor of the consumer with that ID.
type ConsumerCommit struct {
	ID     uint64 `json:"id"`
	Cursor Cursor `json:"cursor"`
}

// Commit is a ConsumerCommit on a client connection.
// Its data is Name and then Cursor.Cluster. The other fields of Cursor are those of Log.
type Commit struct {
	Log ids.LogID
	// Request is repeated in the CommitResult. Results may arrive out of order.
	Request uint64
	Name    string
	ConsumerCommit
}

const (
	// MaxLinkCommits is the number of unanswered requests at which a node stops reading the commits of a link.
	MaxLinkCommits = 1024

	commitFixedBytes       = 1 + 6*8
	commitResultFixedBytes = 1 + 2*8 + 1
)

// AppendFrame implements Message.
func (c *Commit) AppendFrame(buffer []byte) []byte {
	buffer = appendBinaryHeader(buffer, TypeCommit, commitFixedBytes, len(c.Name)+len(c.Cursor.Cluster), c.Log)
	buffer = appendFields(buffer, c.Request, c.ID, uint64(c.Cursor.Offset), uint64(c.Cursor.Term), uint64(len(c.Name)))
	return append(append(buffer, c.Name...), c.Cursor.Cluster...)
}

// ParseCommit decodes a Commit.
func ParseCommit(body []byte) (commit Commit, err error) {
	fields, data, err := splitBinaryBody("commit", body, commitFixedBytes)
	if err != nil {
		return commit, err
	}
	commit.Log, commit.Request, commit.ID = ids.LogID(fields.ReadUint64()), fields.ReadUint64(), fields.ReadUint64()
	commit.Cursor.Offset, commit.Cursor.Term = ids.Offset(fields.ReadUint64()), ids.Term(fields.ReadUint64())
	nameBytes, text := fields.ReadUint64(), string(data)
	if nameBytes > uint64(len(text)) {
		return Commit{}, NewError(CodeMalformed, "commit frame has a name of %d bytes in %d bytes of data", nameBytes, len(text))
	}
	commit.Name, commit.Cursor.Cluster = text[:nameBytes], ids.ClusterID(text[nameBytes:])
	return commit, nil
}

// CommitResult answers the Commit that has its Request. After CodeDeposed the outcome is unknown.
type CommitResult struct {
	Log     ids.LogID
	Request uint64
	Code    Code
	Message string
}

// AppendFrame implements Message.
func (r *CommitResult) AppendFrame(buffer []byte) []byte {
	buffer = appendFields(appendBinaryHeader(buffer, TypeCommitResult, commitResultFixedBytes, len(r.Message), r.Log), r.Request)
	return append(append(buffer, byte(r.Code)), r.Message...)
}

// ParseCommitResult decodes a CommitResult.
func ParseCommitResult(body []byte) (CommitResult, error) {
	fields, message, err := splitBinaryBody("commit result", body, commitResultFixedBytes)
	return CommitResult{Log: ids.LogID(fields.ReadUint64()), Request: fields.ReadUint64(), Code: Code(fields.ReadUint8()), Message: string(message)}, err
}

// ConsumerReply answers a request that concerns one consumer.
type ConsumerReply struct {
	// Consumer is zero after a deletion.
	Consumer ConsumerStatus `json:"consumer,omitzero"`
	// IsChanged is false if the request was already in effect.
	IsChanged bool `json:"changed"`
}

// ConsumerList has all consumers of a log, in the order of their names.
type ConsumerList struct {
	Consumers []ConsumerStatus `json:"consumers"`
}
