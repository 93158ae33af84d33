package httpapi

import (
	"cmp"
	"context"
	"errors"
	"net/http"

	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/witness"
)

// handleFenceWriters skips the plan and the guards of other changes: a fence gives up no log, and must not wait for a silent standby.
func (a *witnessAdminAPI) handleFenceWriters(selector logSelector, writer http.ResponseWriter, request *http.Request) error {
	var body admin.WriterFenceRequest
	if err := readChangeBody(writer, request, &body); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(request.Context(), changeTimeout)
	defer cancel()
	change := admin.ChangeRequest{Change: topology.Change{Kind: topology.KindFenceWriters, Request: body.Request, Reason: body.Reason}}
	client, err := a.bindChange(ctx, selector, writer, request, &change)
	if err != nil {
		return err
	}
	change.Request = cmp.Or(change.Request, ids.NewRequestID())
	result, err := a.server.Submit(ctx, witness.Request{Change: change.Change})
	if err != nil {
		recordChange(request, selector.name, change.Kind, err)
		return writeChangeResult(writer, nil, err)
	}
	epoch := cmp.Or(result.RepeatedEpoch, result.Current.WriterFence.Epoch)
	recordChange(request, selector.name, change.Kind, nil, "epoch", epoch, "summary", result.Summary)
	last, err := client.AwaitWriterFence(ctx, epoch, func() *topology.View { return a.server.FindLogByID(change.Log) })
	if errors.Is(err, &wire.Error{Code: wire.CodeLogDeleted}) {
		return err
	}
	return writeChangeResult(writer, admin.WriterFenceResult{Token: result.Current.NewWriterToken(epoch, change.Request), Cursor: last}, err)
}

func (a *nodeAPI) handleConfirmFence(writer http.ResponseWriter, request *http.Request) error {
	parameters := newQuery(request, "epoch")
	epoch := ids.Epoch(parameters.getUint("epoch"))
	if parameters.err != nil {
		return parameters.err
	}
	last, err := a.node.ConfirmFence(request.Context(), epoch)
	if err != nil {
		return err
	}
	return writeJSON(writer, admin.WriterFenceResult{Cursor: last})
}
