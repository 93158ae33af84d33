package walsender

import (
	"context"

	"github.com/epochlog/epochlog/internal/network/access"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/wait"
)

// checkAccess applies the grants of peer, since the nodes see only this server's certificate. Any error but a refusal is temporary.
func (s *server) checkAccess(ctx context.Context, status *admin.Status, peer *pki.Identity) (refusal, err error) {
	granted, err := s.Admin.GetRights(ctx, status, peer.Name)
	if err != nil {
		return nil, err
	}
	logName := s.Admin.GetLogName()
	caller := access.Caller{Role: peer.Role, Name: peer.Name, Grants: topology.Grants{peer.Name: {logName: granted.Rights}}}
	if refusal := caller.Check(logName, topology.RightRead); refusal != nil {
		return refusal, nil
	}
	return nil, nil
}

// awaitRefusal repeats checkAccess, which has passed under checked, after each change of the cluster's record.
// It returns nil when ctx ends.
func (s *server) awaitRefusal(ctx context.Context, checked *admin.Status, peer *pki.Identity) error {
	for {
		current := s.monitor.getView()
		if current.status.Configuration.ClusterEpoch != checked.Configuration.ClusterEpoch {
			refusal, err := s.checkAccess(ctx, current.status, peer)
			if refusal != nil {
				s.audit.RecordRefusal(peer, s.Admin.GetLogName(), refusal)
				return refusal
			} else if err == nil {
				checked = current.status
			}
		}
		if !wait.Receive(ctx, current.replaced) {
			return nil
		}
	}
}
