package topology

import (
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// WriterFence says who may append to a log and trim it. It is zero for a log that has never had a fence. See journal/writer-fence.md.
type WriterFence struct {
	// IsSet is true from a fence until it is lifted.
	IsSet bool `json:"set,omitempty"`
	// Token is the only valid one. It is zero after an override or a restore, when no writer is admitted until the next fence.
	Token ids.WriterToken `json:"token,omitzero"`
	// Actor is the name of the certificate that obtained Token.
	Actor string `json:"actor,omitempty"`
	// Epoch last changed the other fields.
	Epoch ids.Epoch `json:"epoch"`
}

// Admits reports whether an append or trim with token, which may be zero, is allowed. A token that it refuses never becomes valid again.
func (f *WriterFence) Admits(token ids.WriterToken) bool {
	return token == f.Token && (!f.IsSet || !token.IsZero())
}

// ExplainRefusal says why Admits is false for token.
func (f *WriterFence) ExplainRefusal(token ids.WriterToken) string {
	const remedy = "take the log over with `epochlog writer fence`, or admit all writers with `epochlog writer unfence`"
	switch {
	case !f.IsSet:
		return fmt.Sprintf("writer token %s is not valid: the log has no writer fence", token)
	case f.Token.IsZero():
		return fmt.Sprintf("the log has a writer fence, and an override or a restore invalidated every token in epoch %d; %s", f.Epoch, remedy)
	case token.IsZero():
		return fmt.Sprintf("%s set a writer fence in epoch %d, and the request has no writer token; %s", f.Actor, f.Epoch, remedy)
	default:
		return fmt.Sprintf("writer token %s is not valid: %s took the log over with a writer fence in epoch %d", token, f.Actor, f.Epoch)
	}
}

// NewWriterToken returns the token of the fence that request has set in epoch.
func (c *Configuration) NewWriterToken(epoch ids.Epoch, request ids.RequestID) ids.WriterToken {
	return ids.WriterToken{Epoch: epoch, Hash: xxhash.Sum64String(fmt.Sprintf("%s:%d:%s", c.Cluster, c.Log, request))}
}

func fenceWriters(c *Configuration, change Change) error {
	switch {
	case c.WriterFence.Token == c.NewWriterToken(c.WriterFence.Epoch, change.Request):
		return ErrAlreadyDone
	case c.HasDatabase():
		return Refuse("a writer fence is not for a log of PostgreSQL WAL; to fence the database's primary, use `epochlog postgres fence`")
	case c.LogKind == LogKindUnknown:
		return Refuse("the primary has yet to find out whether the log holds PostgreSQL WAL; repeat the writer fence once the log is writable")
	}
	return nil
}

func unfenceWriters(c *Configuration, _ Change) error {
	if !c.WriterFence.IsSet {
		return ErrAlreadyDone
	}
	return nil
}

// updateWriterFence completes c, which follows previous by change, once its epoch is final.
func (c *Configuration) updateWriterFence(previous *Configuration, change Change) {
	switch {
	case change.Kind == KindFenceWriters:
		c.WriterFence = WriterFence{IsSet: true, Token: c.NewWriterToken(c.Epoch, change.Request), Actor: change.Actor, Epoch: c.Epoch}
	case change.Kind == KindUnfenceWriters:
		c.WriterFence = WriterFence{Epoch: c.Epoch}
	case c.WriterFence.IsSet && c.ForcedTerm != previous.ForcedTerm:
		// The holder may know records that were given up, and a lost epoch may have had a later fence.
		c.WriterFence = WriterFence{IsSet: true, Epoch: c.Epoch}
	}
}

// checkNoWriterFence refuses to reserve a fenced log for PostgreSQL, whose receivers have no token.
func (c *Configuration) checkNoWriterFence() error {
	if c.WriterFence.IsSet {
		return Refuse("the log has a writer fence, so it cannot hold PostgreSQL WAL; lift that with `epochlog writer unfence`")
	}
	return nil
}
