package node

import (
	"context"
	"maps"
	"slices"

	"github.com/epochlog/epochlog/internal/network/access"
	"github.com/epochlog/epochlog/internal/network/audit"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/node/logkind"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// getCaller returns peer under the newest grants that the host knows.
func (h *Host) getCaller(peer *pki.Identity) access.Caller {
	return access.NewCaller(peer, h.GetDefaultReplica().GetConfiguration())
}

// resolveLog returns the replica that serves a client's request for log, if the client has right. Every native request passes here.
func (h *Host) resolveLog(peer *pki.Identity, log ids.LogID, right topology.Rights) (*Replica, *wire.Error) {
	r := h.FindReplica(log)
	if r == nil {
		refusal := h.newAbsenceError(log, h.getCaller(peer).CanSee)
		h.audit.RecordRefusal(peer, "", refusal)
		return nil, refusal
	}
	if refusal := r.requireAccess(peer, right); refusal != nil {
		return nil, refusal
	}
	return r, nil
}

// checkAccess may name the log in its refusal: IDs are random, so a client that has one has been told the name.
func (r *Replica) checkAccess(peer *pki.Identity, right topology.Rights) *wire.Error {
	logName := topology.DefaultLogName
	if configuration := r.GetConfiguration(); configuration != nil {
		logName = configuration.GetName()
	} else if r.GetLogID() != ids.DefaultLog {
		return r.host.newAbsenceError(r.GetLogID(), r.host.getCaller(peer).CanSee)
	}
	refusal := r.host.getCaller(peer).Check(logName, right)
	if refusal != nil {
		refusal.Log = r.GetLogID()
	}
	return refusal
}

// requireAccess is checkAccess for a request of peer, whose refusal is audited.
func (r *Replica) requireAccess(peer *pki.Identity, right topology.Rights) *wire.Error {
	refusal := r.checkAccess(peer, right)
	if refusal != nil {
		r.host.audit.RecordRefusal(peer, r.getAuditedName(), refusal)
	}
	return refusal
}

// checkFenceChange requires topology.RightFence if payload sets or lifts a PostgreSQL fence.
func (r *Replica) checkFenceChange(peer *pki.Identity, payload record.Payload) *wire.Error {
	sets, lifts := logkind.FindFenceChanges(payload)
	if !sets && !lifts {
		return nil
	}
	if refusal := r.requireAccess(peer, topology.RightFence); refusal != nil {
		return refusal
	}
	if sets {
		r.host.audit.Record(peer, audit.ActionFence, r.getAuditedName())
	}
	if lifts {
		r.host.audit.Record(peer, audit.ActionLift, r.getAuditedName())
	}
	return nil
}

// prepareFenceRefusal returns the replication.Request.RefuseFenceChange of peer.
func (r *Replica) prepareFenceRefusal(peer *pki.Identity) func() *wire.Error {
	refusal := r.checkAccess(peer, topology.RightFence)
	if refusal == nil {
		return nil
	}
	return func() *wire.Error {
		r.host.audit.RecordRefusal(peer, r.getAuditedName(), refusal)
		return refusal
	}
}

// getAuditedName returns the log's name, or nothing while the replica has no configuration.
func (r *Replica) getAuditedName() string {
	if configuration := r.GetConfiguration(); configuration != nil {
		return configuration.GetName()
	}
	return ""
}

// RunRead calls read for as long as peer may read the log, and then returns the refusal.
func (r *Replica) RunRead(ctx context.Context, peer *pki.Identity, request *wire.ReadRequest, read func(context.Context) error) error {
	check := func() *wire.Error { return r.requireAccess(peer, topology.RightRead) }
	return r.host.readStreams.Run(ctx, check, func(ctx context.Context) error {
		r.host.audit.Record(peer, audit.ActionRead, r.getAuditedName(), "request", request) // First, so that no crash omits it.
		return read(ctx)
	})
}

// appendPermit is a link's last permitted append. It holds while both replicas are open and the record of `default` is the same.
type appendPermit struct {
	replica, defaultReplica *Replica
	configuration           *topology.View
}

// resolveAppend is resolveLog for an append. It matches the patterns once for each epoch of `default`, not for each append.
func (l *clientLink) resolveAppend(log ids.LogID) (*Replica, *wire.Error) {
	h, permit := l.session.host, &l.permit
	if r := h.FindReplica(log); r != nil && r == permit.replica && permit.defaultReplica.GetConfiguration() == permit.configuration {
		return r, nil
	}
	defaultReplica := h.GetDefaultReplica()
	configuration := defaultReplica.GetConfiguration() // Before the check, which then is no older.
	r, refusal := l.session.resolveLog(log, topology.RightAppend)
	*permit = appendPermit{r, defaultReplica, configuration}
	return r, refusal
}

// applyGrants ends the reads and the subscriptions that the newest grants do not permit. Any other request is checked when it arrives.
func (h *Host) applyGrants() {
	h.readStreams.Recheck()
	h.announcer.mutex.Lock()
	logs := slices.Collect(maps.Keys(h.announcer.subscriptions))
	h.announcer.mutex.Unlock()
	for _, log := range logs {
		for _, l := range h.announcer.listLinks(log) {
			if _, refusal := l.session.resolveLog(log, access.AnyRight); refusal != nil {
				l.session.socket.Post(func() {
					if l != l.session.firstLink || l.session.isFirstLinkUsed {
						l.refuseLocate(refusal)
					}
				})
			}
		}
	}
}

// filterAnnouncement returns location, one of `default`, or only its nodes and witnesses if the client may not see that log.
func (c *session) filterAnnouncement(location wire.Message) wire.Message {
	if c.host.getCaller(&c.conn.Peer).CanSee(topology.DefaultLogName) {
		return location
	}
	filtered := c.host.GetDefaultReplica().GetLocation()
	filtered.IsPrimary, filtered.SavedOffset = false, 0
	return &filtered
}
