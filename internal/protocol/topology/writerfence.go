package topology

import (
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/version"
)

// WriterFence says who may append to a log and trim it. It is zero for a log that has never had a fence. See journal/writer-fence.md.
type WriterFence struct {
	// IsSet is true from a fence until it is lifted.
	IsSet bool `json:"set,omitempty"`
	// Token is the only valid one. It is zero after an override or a restore, when no writer is admitted until the next fence.
	Token ids.WriterToken `json:"token,omitzero"`
	// Actor is the name of the certificate that obtained Token.
	Actor string `json:"actor,omitempty"`
	// Epoch last changed the fields above.
	Epoch ids.Epoch `json:"epoch"`
	// FirstEpoch, if known, has set IsSet. A fence returns only once the commit set has stored that epoch, and AwaitsArchive is false.
	FirstEpoch ids.Epoch `json:"first_epoch,omitempty"`
	// AwaitsArchive is true until the archive has recorded IsSet, so that a restore keeps it.
	AwaitsArchive bool `json:"awaits_archive,omitempty"`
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
func (c *View) updateWriterFence(previous *Configuration, change Change) {
	switch f := &c.WriterFence; {
	case change.Kind == KindFenceWriters:
		if !f.IsSet && version.GateDurableFence.IsOpen(c.GetActiveVersion()) {
			f.FirstEpoch, f.AwaitsArchive = c.Epoch, true
		}
		f.IsSet, f.Token, f.Actor, f.Epoch = true, c.NewWriterToken(c.Epoch, change.Request), change.Actor, c.Epoch
	case change.Kind == KindUnfenceWriters:
		*f = WriterFence{Epoch: c.Epoch}
	case f.IsSet && c.ForcedTerm != previous.ForcedTerm:
		// The holder may know records that were given up, and a lost epoch may have had a later fence.
		f.Token, f.Actor, f.Epoch = ids.WriterToken{}, "", c.Epoch
	}
	if c.Policy.Archive.URL == "" { // A later archive records the fence before its first segment.
		c.WriterFence.AwaitsArchive = false
	}
}

func confirmArchivedFence(c *Configuration, _ Change) error {
	if !c.WriterFence.AwaitsArchive {
		return Refuse("no writer fence waits for the archive")
	}
	c.WriterFence.AwaitsArchive = false
	return nil
}

// checkNoWriterFence refuses to reserve a fenced log for PostgreSQL, whose receivers have no token.
func (c *Configuration) checkNoWriterFence() error {
	if c.WriterFence.IsSet {
		return Refuse("the log has a writer fence, so it cannot hold PostgreSQL WAL; lift that with `epochlog writer unfence`")
	}
	return nil
}
