package httpapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/witness"
)

func (a *witnessAdminAPI) findConfiguration(ctx context.Context, selector logSelector, isLinearizable bool) (*topology.View, error) {
	if !isLinearizable {
		return a.findAppliedLog(selector), nil
	}
	configuration, err := a.server.ReadLog(ctx, selector.name)
	if selector.id != nil && !selector.isDefault() && (err == nil || errors.Is(err, witness.ErrUnknownLog)) {
		if renamed := a.server.FindLogByID(*selector.id); renamed != nil && renamed.Name == topology.FormatOldLogName(selector.name, *selector.id) {
			failure := newError(wire.CodeLogDeleted, fmt.Sprintf(
				"the log %q with ID %d has lost its name in a recovery of the witnesses; its records are in the log %q",
				selector.name, *selector.id, renamed.Name))
			failure.Deleted = false // Otherwise its deletion would count as done.
			return nil, failure
		}
	}
	switch {
	case errors.Is(err, witness.ErrUnknownLog) && selector.id != nil:
		return nil, wire.NewError(wire.CodeLogDeleted, "the log %q with ID %d was deleted", selector.name, *selector.id)
	case errors.Is(err, witness.ErrUnknownLog):
		return nil, newUnknownLogError(err, errors.Is(err, witness.ErrLogDeleted))
	case err != nil:
		return nil, newError(wire.CodeUnavailable, err.Error())
	case !selector.matches(configuration.Log):
		return nil, wire.NewError(wire.CodeLogDeleted, "the log %q with ID %d was deleted; the name now belongs to a new log, with ID %d",
			selector.name, *selector.id, configuration.Log)
	}
	return configuration, nil
}

// findAppliedLog returns nil if this witness, which may be behind, lacks the log.
func (a *witnessAdminAPI) findAppliedLog(selector logSelector) *topology.View {
	if selector.isDefault() {
		return a.server.GetConfiguration()
	}
	if configuration := a.server.FindLog(selector.name); configuration != nil && selector.matches(configuration.Log) {
		return configuration
	}
	return nil
}

func (a *witnessAdminAPI) hasDeleted(log ids.LogID) bool { return a.server.HasDeleted(log) }

// resolveLog returns the configuration of the log, or says why there is none. For `default` it is nil while the disk is empty.
func (a *witnessAdminAPI) resolveLog(ctx context.Context, selector logSelector) (*topology.View, error) {
	if configuration := a.findAppliedLog(selector); configuration != nil || selector.isDefault() {
		return configuration, nil
	}
	return a.findConfiguration(ctx, selector, true)
}

func (a *witnessAdminAPI) describeSelf(_ context.Context, selector logSelector, status *admin.ProcessStatus) {
	if configuration := a.findAppliedLog(selector); configuration != nil {
		status.Witness = new(a.server.GetLogStatus(configuration.Log))
		if !selector.isDefault() && status.Witness.State == witness.StateLeader {
			status.LogMove = admin.NewLogMove(configuration, a.server.PlanLog(&configuration.Configuration))
		}
		return
	}
	status.Witness = new(a.server.GetStatus())
	if !selector.isDefault() {
		status.Witness = admin.DescribeAbsentLog(*status.Witness)
	}
}

func (a *witnessAdminAPI) handleCreateLogs(writer http.ResponseWriter, request *http.Request) error {
	var body admin.CreateLogsRequest
	if err := readChangeBody(writer, request, &body); err != nil {
		return err
	}
	var origin topology.Change
	setActor(&origin, request)
	ctx, cancel := context.WithTimeout(request.Context(), changeTimeout)
	defer cancel()
	response, err := admin.ExecuteCreation(ctx, a.server, body, origin)
	if !body.DryRun {
		recordChange(request, "", topology.KindCreateLog, err, "names", body.Names)
	}
	return writeChangeResult(writer, response, err)
}

func (a *witnessAdminAPI) handleDeleteLog(selector logSelector, writer http.ResponseWriter, request *http.Request) error {
	query := newQuery(request, "dry_run", "if_epoch", "reason")
	change := admin.ChangeRequest{
		Change: topology.Change{
			Kind: topology.KindDeleteLog, IfEpoch: ids.Epoch(query.getUint("if_epoch")), Reason: query.getString("reason"),
		},
		DryRun: query.getBool("dry_run"),
	}
	if query.has("if_epoch") && change.IfEpoch == 0 {
		query.recordError("query parameter if_epoch is 0, but epochs start at 1")
	}
	if request.ContentLength != 0 { // To ignore {"dry_run": true} would delete the log.
		query.recordError("DELETE takes query parameters, and no body")
	}
	if query.err != nil {
		return query.err
	}
	return a.executeChange(selector, writer, request, change)
}
