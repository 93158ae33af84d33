package httpapi

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/epochlog/epochlog/internal/network/access"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/witness"
)

// changeTimeout is below the timeout of admin.Client, so that the client learns
// whether anything was proposed.
const changeTimeout = 8 * time.Second

type witnessAdminAPI struct {
	server Witness
	client *admin.Client
}

// listWitnessOnlyRoutes returns the routes for which a data node refers to the witnesses. It does not use api, which may be nil.
func (a *clusterAPI) listWitnessOnlyRoutes(api *witnessAdminAPI) []route {
	return append(a.expandLogRoutes([]logRoute{
		{http.MethodGet, admin.PathHistory, pki.RoleMonitor, access.AnyRight, api.handleGetHistory},
		{http.MethodPost, admin.PathChanges, pki.RoleAdmin, access.AnyRight, api.handleChange},
		{http.MethodPost, admin.PathTrim, pki.RoleWriter, topology.RightTrim, api.handleTrim},
		{http.MethodPost, admin.PathWriterFence, pki.RoleWriter, topology.RightFence | access.Explicit, api.handleFenceWriters},
	}),
		route{http.MethodPost, admin.PathLogs, pki.RoleAdmin, api.handleCreateLogs},
		route{http.MethodDelete, logPathPattern, pki.RoleAdmin, a.requireRight(access.AnyRight, api.handleDeleteLog)},
	)
}

func (a *witnessAdminAPI) handleGetHistory(selector logSelector, writer http.ResponseWriter, request *http.Request) error {
	if query := newQuery(request); query.err != nil {
		return query.err
	}
	configuration, err := a.resolveLog(request.Context(), selector)
	if err != nil {
		return err
	}
	var entries []topology.HistoryEntry
	if configuration != nil {
		entries = a.server.GetLogHistory(configuration.Log)
	}
	if len(entries) == 0 {
		return wire.NewError(wire.CodeUnavailable, "this witness has no history yet")
	}
	if !getCaller(request).SeesAllLogs() {
		entries = topology.OmitOtherLogs(entries)
	}
	return writeJSON(writer, admin.History{Entries: entries})
}

// readChangeBody refuses every query parameter: to ignore ?dry_run=true would
// commit a change that the caller only meant to plan.
func readChangeBody(writer http.ResponseWriter, request *http.Request, body any) error {
	if query := newQuery(request); query.err != nil {
		return query.err
	}
	return readJSON(writer, request, body)
}

func (a *witnessAdminAPI) handleChange(selector logSelector, writer http.ResponseWriter, request *http.Request) error {
	// A new member is sync-eligible unless the body says otherwise.
	var body admin.ChangeRequest
	body.Member.SyncEligible = true
	if err := readChangeBody(writer, request, &body); err != nil {
		return err
	}
	if body.Kind != topology.KindAddStandby {
		body.Member = topology.Member{}
	}
	inputErr := cmp.Or(topology.CheckPortSpelling(body.Member.Address), topology.CheckPortSpelling(body.Witness.Address))
	if body.Kind == topology.KindSetPolicy {
		body.Value, inputErr = topology.NormalizePolicyValue(body.Key, body.Value)
	}
	if inputErr != nil {
		return writeChangeResult(writer, nil, inputErr)
	}
	if body.Kind.GetOrigin() != topology.OriginOperator {
		return wire.NewError(wire.CodeMalformed, "kind %.64q is not a change that an operator may request", body.Kind)
	}
	if body.Kind == topology.KindCreateLog {
		return wire.NewError(wire.CodeMalformed, "a log is created by POST %s, not by a change of another log", admin.PathLogs)
	}
	if body.Kind.IsOverride() && body.Offset != 0 && body.Name == "" {
		return wire.NewError(wire.CodeMalformed, "the override has offset %d but no name; set name to the appointee of the dry run", body.Offset)
	}
	return a.executeChange(selector, writer, request, body)
}

func (a *witnessAdminAPI) handleTrim(selector logSelector, writer http.ResponseWriter, request *http.Request) error {
	var body admin.TrimRequest
	if err := readChangeBody(writer, request, &body); err != nil {
		return err
	}
	if body.Offset == nil {
		return wire.NewError(wire.CodeMalformed, "the request body has no offset")
	}
	change := topology.Change{Kind: topology.KindTrim, Offset: *body.Offset, LogKind: body.LogKind, Request: body.Request, IfEpoch: body.IfEpoch, Reason: body.Reason}
	change.WriterToken = body.WriterToken
	return a.executeChange(selector, writer, request, admin.ChangeRequest{Change: change, DryRun: body.DryRun})
}

func (a *witnessAdminAPI) executeChange(selector logSelector, writer http.ResponseWriter, request *http.Request, change admin.ChangeRequest) error {
	ctx, cancel := context.WithTimeout(request.Context(), changeTimeout)
	defer cancel()
	client, err := a.bindChange(ctx, selector, writer, request, &change)
	if err != nil {
		return err
	}
	outcome, err := client.ExecuteChange(ctx, a.server, change)
	if !change.DryRun {
		recordChange(request, selector.name, change.Kind, err, describeOutcome(outcome)...)
	}
	if outcome != nil {
		outcome.Configuration = filterConfiguration(request, outcome.Configuration)
	}
	return writeChangeResult(writer, outcome, err)
}

// bindChange gives change its author and its log, and returns the client of that log.
func (a *witnessAdminAPI) bindChange(
	ctx context.Context, selector logSelector, writer http.ResponseWriter, request *http.Request, change *admin.ChangeRequest,
) (*admin.Client, error) {
	setActor(&change.Change, request)
	change.Proposer, change.Successor, change.CommitSet = topology.Process{}, topology.Process{}, nil
	configuration, err := a.resolveLog(ctx, selector)
	if err != nil {
		return nil, err
	}
	client, log := a.client, ids.DefaultLog
	if !selector.isDefault() {
		client, log = client.ForConfiguration(configuration), configuration.Log
	}
	if change.Log != ids.DefaultLog && change.Log != log {
		return nil, wire.NewError(wire.CodeMalformed, "the body has log %d, but the path names the log %q, whose ID is %d", change.Log, selector.name, log)
	}
	// A retry that has only the name could reach the next log of that name, whose history lacks the request ID, and whose epochs start anew.
	needsID := change.Kind == topology.KindDeleteLog || change.Request != "" || change.IfEpoch != 0
	if !selector.isDefault() && selector.id == nil && !change.DryRun && needsID {
		return nil, wire.NewError(wire.CodeMalformed, "a deletion, and a change with a request_id or if_epoch, need the query parameter log_id, "+
			"so that no retry reaches a later log of that name; the log %q has log_id=%d", selector.name, log)
	}
	if isDatabaseMove(configuration, &change.Change) && request.Header.Get(admin.BackupsCopiedHeader) != "true" {
		return nil, newRefusalError(&topology.RefusalError{Reason: "the nodes copy no backup to a new archive_url; use `epochlog policy set` " +
			"of this release, which checks the stores, or copy the backups and send the header " + admin.BackupsCopiedHeader + ": true"})
	}
	change.Log = log
	setLogIDHeader(writer, log)
	return client, nil
}

// isDatabaseMove reports whether change would separate the later WAL of a database from its backups, without the permission to lose them.
func isDatabaseMove(current *topology.View, change *topology.Change) bool {
	var next topology.ArchivePolicy
	return change.Kind == topology.KindSetPolicy && change.Key == "archive_url" && !change.AllowHistoryLoss &&
		current != nil && current.HasDatabase() && current.Archive.ID != "" &&
		next.SetValue(change.Key, change.Value) == nil && next.URL != "" && next.URL != current.Policy.Archive.URL
}

// setActor takes the author of change from the connection.
func setActor(change *topology.Change, request *http.Request) {
	identity := getIdentity(request)
	change.Actor, change.Certificate, change.ByWriter = identity.Name, identity.Serial, !identity.Role.Permits(pki.RoleAdmin)
}

// writeChangeResult sends outcome, unless err, an error of witness.Server.Submit, is set.
func writeChangeResult(writer http.ResponseWriter, outcome any, err error) error {
	if refusal, found := errors.AsType[*topology.RefusalError](err); found {
		return newRefusalError(refusal)
	}
	if refusal, found := errors.AsType[*wire.Error](err); found && refusal.Code == wire.CodeForbidden {
		return refusal
	}
	if errors.Is(err, witness.ErrUnknownLog) { // It was deleted after the request had resolved its name.
		return newError(wire.CodeLogDeleted, err.Error())
	}
	if errors.Is(err, admin.ErrQueued) || errors.Is(err, admin.ErrStatusTimeout) {
		failure := newError(wire.CodeUnavailable, err.Error())
		failure.Queued = true
		return failure
	}
	if errors.Is(err, witness.ErrUnavailable) {
		return newError(wire.CodeUnavailable, err.Error())
	}
	if err != nil {
		return &Error{Status: http.StatusGatewayTimeout, Code: "unknown", Message: err.Error(), Outcome: OutcomeUnknown}
	}
	return writeJSON(writer, outcome)
}

func (a *witnessAdminAPI) handleTrustDisks(writer http.ResponseWriter, request *http.Request) error {
	var body admin.TrustDisksRequest
	if err := readChangeBody(writer, request, &body); err != nil {
		return err
	}
	wasWaiting, err := a.trustDisks(request, body)
	recordChange(request, "", "trust_disks", err, "restores_from_node", body.Restore != nil)
	if refusal, found := errors.AsType[*topology.RefusalError](err); found {
		return newRefusalError(refusal)
	} else if err != nil {
		return err
	}
	return writeJSON(writer, admin.TrustDisksResult{WasWaiting: wasWaiting})
}

func (a *witnessAdminAPI) trustDisks(request *http.Request, body admin.TrustDisksRequest) (wasWaiting bool, err error) {
	if body.Restore == nil {
		return a.server.TrustDisks()
	}
	restored, err := a.client.FetchConfiguration(request.Context(), *body.Restore)
	if err != nil {
		return false, err
	}
	return a.server.RestoreConfiguration(restored, getIdentity(request).Name)
}

func newRefusalError(refusal *topology.RefusalError) *Error {
	if refusal.IsWriterFenced {
		return newError(wire.CodeWriterFenced, refusal.Reason)
	}
	return &Error{Status: http.StatusConflict, Code: "refused", Message: refusal.Reason}
}
