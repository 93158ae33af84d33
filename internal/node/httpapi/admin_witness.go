package httpapi

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/operations/admin"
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

func listWitnessAdminRoutes(server Witness, process *config.Process) []route {
	cluster := newClusterAPI(server, process, func(_ context.Context, status *admin.ProcessStatus) {
		status.Witness = new(server.GetStatus())
	})
	api := &witnessAdminAPI{server: server, client: cluster.client}
	return append(cluster.listRoutes(),
		route{http.MethodGet, admin.PathHistory, pki.RoleMonitor, api.handleGetHistory},
		route{http.MethodPost, admin.PathChanges, pki.RoleAdmin, api.handleChange},
		route{http.MethodPost, admin.PathTrim, pki.RoleWriter, api.handleTrim},
		route{http.MethodPost, admin.PathTrustDisks, pki.RoleAdmin, api.handleTrustDisks},
	)
}

func (a *witnessAdminAPI) handleGetHistory(writer http.ResponseWriter, request *http.Request) error {
	if query := newQuery(request); query.err != nil {
		return query.err
	}
	entries := a.server.GetHistory()
	if len(entries) == 0 {
		return wire.NewError(wire.CodeUnavailable, "this witness has no history yet")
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

func (a *witnessAdminAPI) handleChange(writer http.ResponseWriter, request *http.Request) error {
	// A new member is sync-eligible unless the body says otherwise.
	var body admin.ChangeRequest
	body.Member.SyncEligible = true
	if err := readChangeBody(writer, request, &body); err != nil {
		return err
	}
	if body.Kind != topology.KindAddStandby {
		body.Member = topology.Member{}
	}
	if body.Kind.GetOrigin() != topology.OriginOperator {
		return wire.NewError(wire.CodeMalformed, "kind %.64q is not a change that an operator may request", body.Kind)
	}
	if body.Kind.IsOverride() && body.Offset != 0 && body.Name == "" {
		return wire.NewError(wire.CodeMalformed, "the override has offset %d but no name; set name to the appointee of the dry run", body.Offset)
	}
	return a.executeChange(writer, request, body)
}

func (a *witnessAdminAPI) handleTrim(writer http.ResponseWriter, request *http.Request) error {
	var body admin.TrimRequest
	if err := readChangeBody(writer, request, &body); err != nil {
		return err
	}
	if body.Offset == nil {
		return wire.NewError(wire.CodeMalformed, "the request body has no offset")
	}
	change := topology.Change{Kind: topology.KindTrim, Offset: *body.Offset, LogKind: body.LogKind, Request: body.Request, IfEpoch: body.IfEpoch, Reason: body.Reason}
	return a.executeChange(writer, request, admin.ChangeRequest{Change: change, DryRun: body.DryRun})
}

func (a *witnessAdminAPI) executeChange(writer http.ResponseWriter, request *http.Request, change admin.ChangeRequest) error {
	identity := getIdentity(request)
	change.Actor, change.Certificate, change.ByWriter = identity.Name, identity.Serial, !identity.Role.Permits(pki.RoleAdmin)
	change.Proposer, change.Successor, change.CommitSet = topology.Process{}, topology.Process{}, nil

	ctx, cancel := context.WithTimeout(request.Context(), changeTimeout)
	defer cancel()
	outcome, err := a.client.ExecuteChange(ctx, a.server, change)
	if refusal, found := errors.AsType[*topology.RefusalError](err); found {
		return newRefusalError(refusal)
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
	return &Error{Status: http.StatusConflict, Code: "refused", Message: refusal.Reason}
}
