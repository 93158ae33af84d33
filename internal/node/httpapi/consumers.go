package httpapi

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"

	"github.com/epochlog/epochlog/internal/network/access"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// listConsumerRoutes requires the right to trim for a creation or a deletion, since those decide which log the nodes keep.
func (a *hostAPI) listConsumerRoutes() []logRoute {
	const path = "/v1/consumers/{consumer}"
	serve := func(operation replication.ConsumerOperation) logHandler {
		return a.withReplica(func(api *nodeAPI, writer http.ResponseWriter, request *http.Request) error {
			return api.handleConsumerRequest(operation, writer, request)
		})
	}
	return []logRoute{
		{http.MethodGet, "/v1/consumers", pki.RoleReader, topology.RightRead, serve(replication.ConsumerList)},
		{http.MethodPost, path, pki.RoleWriter, topology.RightTrim, serve(replication.ConsumerCreate)},
		{http.MethodDelete, path, pki.RoleWriter, topology.RightTrim, serve(replication.ConsumerDelete)},
		{http.MethodPost, path + "/resume", pki.RoleReader, topology.RightRead, serve(replication.ConsumerResume)},
		{http.MethodPost, path + "/commit", pki.RoleReader, topology.RightRead, serve(replication.ConsumerCommit)},
	}
}

func (a *nodeAPI) handleConsumerRequest(operation replication.ConsumerOperation, writer http.ResponseWriter, request *http.Request) error {
	caller := getCaller(request)
	message := &replication.ConsumerRequest{
		Operation: operation, Name: request.PathValue("consumer"), Certificate: caller.Name, IsAdmin: caller.Role == pki.RoleAdmin,
	}
	if err := a.parseConsumerRequest(writer, request, message); err != nil {
		return err
	}
	if err := a.cluster.checkAccessAgain(request); err != nil {
		return err
	}
	message.ForeignRefusal = caller.Check(a.logName, topology.RightTrim|access.Explicit)
	ctx, cancel := context.WithTimeout(request.Context(), defaultTimeout)
	defer cancel()
	result := a.node.RunConsumerRequest(ctx, message)
	if result.Refusal != nil && result.Refusal.Code == wire.CodeConflict {
		writer.Header().Set(wire.ConsumerRevisionHeader, result.Revision.String())
	} else {
		a.recordConsumerChange(request, message, &result)
	}
	switch {
	case result.Refusal != nil:
		failure := a.newNodeError(result.Refusal.Code, result.Refusal.Message)
		if result.Refusal.Code == wire.CodeDeposed && request.Method != http.MethodGet {
			failure.Outcome = OutcomeUnknown
		}
		return failure
	case operation == replication.ConsumerList:
		slices.SortFunc(result.List, func(left, right wire.ConsumerStatus) int { return cmp.Compare(left.Name, right.Name) })
		return writeJSON(writer, wire.ConsumerList{Consumers: result.List})
	default:
		return writeJSON(writer, result.ConsumerReply)
	}
}

// recordConsumerChange writes the audit entry of a creation, a reset or a deletion.
func (a *nodeAPI) recordConsumerChange(request *http.Request, message *replication.ConsumerRequest, result *replication.ConsumerResult) {
	var err error
	if result.Refusal != nil {
		err = result.Refusal
	}
	switch message.Operation {
	case replication.ConsumerCreate:
		recordChange(request, a.logName, "create_consumer", err, "consumer", message.Name, "changed", result.IsChanged,
			"next_offset", result.Consumer.NextOffset, "owner", result.Consumer.Owner)
	case replication.ConsumerDelete:
		recordChange(request, a.logName, "delete_consumer", err, "consumer", message.Name, "changed", result.IsChanged)
	default:
	}
}

// parseConsumerRequest validates the name in message, and adds the body to it.
func (a *nodeAPI) parseConsumerRequest(writer http.ResponseWriter, request *http.Request, message *replication.ConsumerRequest) error {
	parameters := newQuery(request)
	if err := topology.ValidateName("consumer name", message.Name); err != nil && message.Operation != replication.ConsumerList {
		parameters.recordError("%v", err)
	}
	if text := request.Header.Get(wire.ConsumerRevisionHeader); text != "" {
		revision, err := wire.ParseConsumerRevision(text)
		if message.Revision = &revision; err != nil {
			parameters.recordError("%v", err)
		}
	}
	switch {
	case parameters.err != nil:
	case message.Operation == replication.ConsumerCommit:
		if err := readJSON(writer, request, &message.Commit); err != nil {
			return err
		}
		if a.checkCursor(parameters, message.Commit.Cursor) == (wire.Cursor{}) || message.Commit.ID == 0 {
			parameters.recordError("a commit needs the consumer's id, and the cursor of its last processed record")
		}
	case message.Operation == replication.ConsumerCreate && request.ContentLength != 0:
		if err := readJSON(writer, request, &message.Settings); err != nil {
			return err
		}
		if refusal := message.Settings.Validate(); refusal != nil {
			return refusal
		}
		a.checkCursor(parameters, message.Settings.After)
	default: // To ignore {"dry_run": true} would delete the consumer. Some clients send an empty body in chunks.
		body := bufio.NewReader(request.Body)
		if _, err := body.Peek(1); !errors.Is(err, io.EOF) {
			request.Body = io.NopCloser(body)
			return readJSON(writer, request, &struct{}{})
		}
	}
	return parameters.err
}
