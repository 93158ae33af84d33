package topology

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"time"
)

// IsolationTimeout is how long a process must ask the peers that it knows, without
// an answer, before it assumes that they may all have been replaced.
const IsolationTimeout = 5 * time.Second

// HasProcess reports whether name is a current witness or, if isWitness is false, a
// current data node. Only those speak for the cluster.
func (c *Cluster) HasProcess(name string, isWitness bool) bool {
	if isWitness {
		return c.FindWitnessByName(name) != nil
	}
	return c.FindNode(name) != nil
}

// MayBeLaterWitness reports whether a witness that c does not list, and whose
// certificate was issued at issuedAt, can have been added after c. It is false
// for every witness that was removed before c.
func (c *Cluster) MayBeLaterWitness(name string, issuedAt time.Time) bool {
	if c.WitnessRemovedAt.IsZero() { // No removal, or only those of a release that stored no time.
		return !slices.Contains(c.RemovedWitnesses, name)
	}
	return issuedAt.After(c.WitnessRemovedAt)
}

// AcceptsEndorsement reports whether signature proves that the witness name was added. It is false if c is nil:
// a process with an empty disk is a member, so the others would accept from it what an unknown witness had announced.
func (c *View) AcceptsEndorsement(name string, signature []byte) bool {
	return c != nil && len(c.WitnessKey) == ed25519.PublicKeySize && ed25519.Verify(c.WitnessKey, []byte(name), signature)
}

// WasRemoved reports whether name is that of a remembered removed node or witness.
func (c *View) WasRemoved(name string) bool {
	return c.FindTombstone(name) != nil || slices.Contains(c.RemovedWitnesses, name)
}

// revokeFormerHolder applies the revocation that accompanies the addition of name with
// a new bundle. Without it, the removed process would be a member again.
func (c *View) revokeFormerHolder(name string, change Change) error {
	if change.Revocation == (Revocation{}) || !c.WasRemoved(name) {
		return nil
	}
	if change.Revocation.Name != name {
		return Refuse("the addition of %s can revoke only that name, not %.80q", name, change.Revocation.Name)
	}
	if err := revokeCertificate(c, change); !errors.Is(err, ErrAlreadyDone) {
		return err
	}
	return nil
}

// ListRemovedNames returns the remembered nodes and witnesses that were removed, and not added again.
func (c *View) ListRemovedNames() []string {
	names := slices.Clone(c.RemovedWitnesses)
	for _, tombstone := range c.Tombstones {
		names = append(names, tombstone.Member.Name)
	}
	return slices.DeleteFunc(names, func(name string) bool { return c.HasProcess(name, true) || c.HasProcess(name, false) })
}
