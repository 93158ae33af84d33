package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"syscall"
	"time"

	"github.com/epochlog/epochlog/internal/network/access"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/witness"
)

// The paths that report grants. POST PathChanges edits them.
const (
	PathAccess = "/v1/access"
	PathRights = "/v1/rights"
)

// AdminGrantNote accompanies each statement of what a name does not reach, since the cluster's record has no roles.
const AdminGrantNote = "grants do not restrict a certificate with role admin; only `epochlog cert revoke` ends its access"

// GrantList is the response of PathAccess.
type GrantList struct {
	Epoch  ids.Epoch        `json:"epoch"`
	Grants []topology.Grant `json:"grants"`
	// WithoutAccess has the names whose last grant was revoked.
	WithoutAccess []string `json:"without_access"`
}

// GrantedRights is the response of PathRights: what one name was granted on one log, in an epoch of `default`.
type GrantedRights struct {
	Epoch  ids.Epoch       `json:"epoch"`
	Rights topology.Rights `json:"rights"`
}

// NewGrantList returns the grants of configuration, in order of name and pattern.
func NewGrantList(configuration *topology.View) *GrantList {
	list := &GrantList{Epoch: configuration.Epoch, Grants: []topology.Grant{}, WithoutAccess: []string{}}
	for _, name := range slices.Sorted(maps.Keys(configuration.Grants)) {
		grants := configuration.Grants.ListOf(name)
		if list.Grants = append(list.Grants, grants...); len(grants) == 0 {
			list.WithoutAccess = append(list.WithoutAccess, name)
		}
	}
	return list
}

// ListGrants returns the committed grants. If no witness has a majority, it returns those of a reachable process, and isCurrent is false.
func (c *Client) ListGrants(ctx context.Context) (list *GrantList, isCurrent bool, err error) {
	status, err := c.collectWitnessStatus(ctx)
	if err != nil {
		return nil, false, err
	}
	list = &GrantList{}
	for _, reachable := range listReachableWitnesses(status) {
		endpoint := wire.Endpoint{Name: reachable.Name, Address: reachable.Address}
		if status.WitnessMajority && c.callProcess(ctx, requestTimeout, endpoint, PathAccess+"?linearizable=true", nil, list) == nil {
			return list, true, nil
		}
	}
	err = c.readFromCurrentProcess(ctx, status, PathAccess, list, func() bool { return list.Epoch >= status.Epoch })
	return list, false, err
}

// GetRights returns what name was granted on the client's log, in an epoch no older than the cluster's record in status.
func (c *Client) GetRights(ctx context.Context, status *Status, name string) (granted GrantedRights, err error) {
	path := c.getLogPath(PathRights + "?certificate=" + url.QueryEscape(name))
	isCurrent := func() bool { return ids.ClusterEpoch(granted.Epoch) >= status.Configuration.ClusterEpoch }
	err = c.readFromCurrentProcess(ctx, status, path, &granted, isCurrent)
	return granted, err
}

// readFromCurrentProcess asks each process that status has reached for path, until isCurrent accepts result.
func (c *Client) readFromCurrentProcess(ctx context.Context, status *Status, path string, result any, isCurrent func() bool) error {
	failure := errors.New("no reachable process knows the newest epoch")
	for endpoint, reply := range status.replies {
		if reply.err != nil {
			continue
		}
		if err := c.callProcess(ctx, c.ReplyTimeout, endpoint, path, nil, result); err != nil {
			failure = fmt.Errorf("%s: %w", endpoint.Name, err)
		} else if isCurrent() {
			return nil
		}
	}
	return failure
}

// OmitHiddenLogs removes what s says of other logs than its own, unless the access.Caller of ctx may see them.
func (s *ProcessStatus) OmitHiddenLogs(ctx context.Context) {
	if caller, isFound := access.FindCaller(ctx); isFound && !caller.SeesAllLogs() {
		omitRecoveryDetails(s.Witness)
		if s.Node != nil {
			s.Node.FailedReplicas, s.Node.Drain = selectVisibleFailures(caller, s.Node.FailedReplicas), s.Node.Drain.OmitHiddenLog(caller.CanSee)
		}
	}
}

// OmitHiddenLogs removes the logs that the access.Caller of ctx may not see.
func (p *ProcessLogs) OmitHiddenLogs(ctx context.Context) {
	if caller, isFound := access.FindCaller(ctx); isFound && !caller.SeesAllLogs() {
		if omitRecoveryDetails(p.Witness); p.Witness != nil && !caller.CanSee(topology.DefaultLogName) {
			p.Witness.RecordedSavedOffset = 0
		}
		p.Failures = selectVisibleFailures(caller, p.Failures)
		p.Logs = slices.DeleteFunc(p.Logs, func(report LogReport) bool { return !caller.CanSee(report.Name) })
		for index := range p.Logs {
			report := &p.Logs[index]
			if p.Witness != nil && isAwaitingLostEpochs(p.Witness) && report.WaitingFor != "" {
				report.WaitingFor = recoveryDetailsOmitted
			}
			if report.Detail != nil {
				omitRecoveryDetails(report.Detail.Witness)
			}
		}
	}
}

// recoveryDetailsOmitted replaces a text that lists the logs which wait.
const recoveryDetailsOmitted = "the witnesses may have lost epochs; `epochlog status` with an admin's certificate has the details"

func isAwaitingLostEpochs(status *witness.Status) bool { return status.Halted || status.IsRecovering }

func omitRecoveryDetails(status *witness.Status) {
	if status != nil && isAwaitingLostEpochs(status) && status.WaitingFor != "" {
		status.WaitingFor = recoveryDetailsOmitted
	}
}

func selectVisibleFailures(caller access.Caller, failures []wire.ReplicaFailure) []wire.ReplicaFailure {
	return slices.DeleteFunc(slices.Clone(failures), func(failure wire.ReplicaFailure) bool { return !caller.CanSee(failure.Name) })
}

// describeGrants says what each name reaches afterward, and what it loses.
func (p planner) describeGrants() {
	for index, grant := range p.change.Grants {
		name := grant.Name
		if slices.ContainsFunc(p.change.Grants[:index], func(earlier topology.Grant) bool { return earlier.Name == name }) {
			continue
		}
		hadGrant := !p.previous.Grants.IsImplicit(name)
		lost := topology.AllRights &^ p.next.Grants.FindRights(name, topology.DefaultLogName)
		switch {
		case len(p.next.Grants[name]) == 0:
			p.addNote("%s then reaches no log, not even `default`", name)
		case !hadGrant && lost == topology.AllRights:
			p.addNote("this is the first grant of %s, which then no longer reaches `default`", name)
		case !hadGrant && lost != 0:
			p.addNote("%s has had no grant so far, and then has only %s on `default`", name, topology.AllRights&^lost)
		}
	}
	if p.change.Kind == topology.KindRevokeAccess {
		p.addNote("each node ends the reads and sessions that lose their right, as it learns of the epoch")
		p.addNote(AdminGrantNote)
	}
}

// assessEnforcement is done once each of endpoints that answers enforces subject, a change in epoch. If that forbids
// something, it also waits for each silent data node that may be running, since that goes on as before.
// A node that starts serves nothing before it has the newest epoch, and a witness without that commits nothing.
func assessEnforcement(status *Status, endpoints []wire.Endpoint, subject string, epoch ids.Epoch, isRestriction bool) Progress {
	var silent []string
	for _, endpoint := range endpoints {
		switch reply, hasReply := status.replies[endpoint]; {
		case !hasReply || reply.err == nil && reply.process.getEpoch() != 0 && reply.process.getEpoch() < epoch:
			return newPending("%s to learn of epoch %d", endpoint.Name, epoch)
		case reply.err == nil:
		case isRestriction && status.Configuration.FindNode(endpoint.Name) != nil && !errors.Is(reply.err, syscall.ECONNREFUSED):
			return newPending("%s, which does not answer (%v); if it runs, it does not enforce epoch %d", endpoint.Name, reply.err, epoch)
		default:
			silent = append(silent, endpoint.Name)
		}
	}
	if len(silent) > 0 {
		return newDone("%s in force, except on %s, which did not answer and will learn of that later", subject, formatNames(silent))
	}
	return newDone("%s in force on every process", subject)
}

// RevokesActiveName reports whether change, which gave committed, revokes a certificate that the processes have admitted until then.
// That of a removed node lost its authority with the removal.
func RevokesActiveName(change topology.Change, committed *topology.View) bool {
	return change.Kind == topology.KindRevoke && committed.FindTombstone(change.Revocation.Name) == nil
}

// getEpoch returns 0 for a process with an empty disk, which serves nothing.
func (s *ProcessStatus) getEpoch() ids.Epoch {
	switch {
	case s.Witness != nil:
		return s.Witness.Epoch
	case s.Node != nil:
		return s.Node.Report.Epoch
	default:
		return 0
	}
}

// IsForbidden reports whether err is a server's refusal of the client's certificate.
func IsForbidden(err error) bool { return hasErrorCode(err, wire.CodeForbidden) }

// reportedView is the response of PathConfiguration, with the certificate of its server.
type reportedView struct {
	topology.View
	server *pki.Identity
}

// learnMembership asks a node that has refused the status of `default` for the cluster's processes, since no witness may be running.
func (c *Client) learnMembership(ctx context.Context, timeout time.Duration, endpoint wire.Endpoint) {
	var reported reportedView
	if c.callProcess(ctx, timeout, endpoint, PathConfiguration, nil, &reported) == nil {
		c.learnConfigurationFrom(&reported.View, reported.server)
	}
}

// findRefusal returns a member's refusal of the client's certificate, unless some member has answered.
func (s *Status) findRefusal() (refusal error) {
	for _, endpoint := range ListNodeEndpoints(s.Configuration) {
		reply, hasReply := s.replies[endpoint]
		if hasReply && reply.err == nil {
			return nil
		} else if IsForbidden(reply.err) {
			refusal = reply.err
		}
	}
	return refusal
}
