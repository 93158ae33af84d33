package access

import (
	"context"

	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// Requirement is what a request was admitted under. The cluster's record can change while the request is in progress,
// so whoever gives it its effect calls Check again, with the record that is current then.
type Requirement struct {
	Peer pki.Identity
	// Right is 0 if the request concerns no log.
	Right   topology.Rights
	LogName string
}

// Check returns a *wire.Error if cluster revokes the certificate or withholds the right. A nil r requires nothing.
func (r *Requirement) Check(cluster *topology.Cluster) error {
	if r == nil {
		return nil
	}
	if err := r.Peer.CheckRevocations(cluster.Revocations); err != nil || r.Right == 0 {
		return err
	}
	if refusal := (Caller{Role: r.Peer.Role, Name: r.Peer.Name, Grants: cluster.Grants}).Check(r.LogName, r.Right); refusal != nil {
		return refusal
	}
	return nil
}

type requirementKey struct{}

// WithRequirement returns the context of a request that depends on requirement.
func WithRequirement(ctx context.Context, requirement *Requirement) context.Context {
	return context.WithValue(ctx, requirementKey{}, requirement)
}

// FindRequirement returns the argument of WithRequirement, or nil if the process acts for itself.
func FindRequirement(ctx context.Context) *Requirement {
	requirement, _ := ctx.Value(requirementKey{}).(*Requirement)
	return requirement
}
