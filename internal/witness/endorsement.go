package witness

import (
	"bytes"
	"crypto/ed25519"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// endorsement is this witness's name, signed with the group's key. Only Raft delivers that key, so the
// signature proves to a process with an old configuration that the witness was added.
type endorsement struct {
	key       ed25519.PrivateKey
	signature []byte
}

// prepareGroupKey returns the group's private key if change must publish its public key, or nil.
// The group has none at its first change, and after a restore from a data node.
func (c *Core) prepareGroupKey(change *topology.Change) ed25519.PrivateKey {
	if change.Log != ids.DefaultLog {
		return nil
	}
	key := c.replica.GroupKey
	if len(key) != ed25519.PrivateKeySize {
		key = ed25519.NewKeyFromSeed(c.options.KeySeed[:])
	}
	change.WitnessKey = ed25519.PublicKey(key[ed25519.SeedSize:])
	if change.Kind != topology.KindAdopt && key.Equal(c.replica.GroupKey) && change.WitnessKey.Equal(c.getCluster().WitnessKey) {
		change.WitnessKey, key = nil, nil
	}
	return key
}

func (c *Core) sendAnnounce(to wire.Endpoint, nonce wire.Nonce, views ...*topology.View) {
	announce := wire.NewAnnounce(views...)
	announce.Nonce = nonce
	c.sendEndorsed(to, announce)
}

func (c *Core) sendEndorsed(to wire.Endpoint, announce *wire.Announce) {
	if c.replica != nil && len(c.replica.GroupKey) == ed25519.PrivateKeySize && !bytes.Equal(c.replica.GroupKey, c.endorsement.key) {
		c.endorsement = endorsement{c.replica.GroupKey, ed25519.Sign(c.replica.GroupKey, []byte(c.options.Self.Name))}
	}
	announce.Endorsement = c.endorsement.signature
	c.options.Send(to, &wire.Control{Announce: announce})
}
