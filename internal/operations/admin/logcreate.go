package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/placement"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/witness"
)

// MaxNamesPerCreation keeps a CreateLogsRequest within the limit of a request's body.
const MaxNamesPerCreation = 500

// CreateLogsRequest is the body of a POST to PathLogs.
type CreateLogsRequest struct {
	Names []string `json:"names"`
	// Replicas has the syntax of topology.ParseReplicas.
	Replicas string            `json:"replicas,omitempty"`
	HomeSite string            `json:"home_site,omitempty"`
	Policy   map[string]string `json:"policy,omitempty"`
	Request  ids.RequestID     `json:"request_id,omitempty"`
	Reason   string            `json:"reason,omitempty"`
	DryRun   bool              `json:"dry_run,omitempty"`
	// PlannedCount is the number of new logs in the earlier parts of a dry run. They count against the limit on logs.
	PlannedCount uint16 `json:"planned_count,omitempty"`
}

// CreateLogsResponse has one entry for each name of the request, in its order.
type CreateLogsResponse struct {
	DryRun bool          `json:"dry_run"`
	Logs   []LogCreation `json:"logs"`
}

// LogCreation is a log that was created, existed already, or in a dry run would be created. It has no ID in that case.
type LogCreation struct {
	LogRecord
	AlreadyDone bool `json:"already_done"`
	// Warning says why the log cannot survive the failure of one node.
	Warning string `json:"warning,omitempty"`
}

// listChanges returns a change for each name. origin has the fields that the witness takes from the connection.
func (r CreateLogsRequest) listChanges(origin topology.Change) ([]topology.Change, error) {
	if len(r.Names) == 0 || len(r.Names) > MaxNamesPerCreation {
		return nil, topology.Refuse("names has %d entries, expected 1 to %d", len(r.Names), MaxNamesPerCreation)
	}
	if err := ValidateLogNames(r.Names); err != nil {
		return nil, err
	}
	requested, err := topology.ParseReplicas(r.Replicas)
	if err != nil {
		return nil, err
	}
	requested.HomeSite = r.HomeSite
	origin.Kind, origin.Placement, origin.Reason = topology.KindCreateLog, requested, r.Reason
	for _, key := range slices.Sorted(maps.Keys(r.Policy)) {
		origin.Settings = append(origin.Settings, topology.Setting{Key: key, Value: r.Policy[key]})
	}
	changes := make([]topology.Change, len(r.Names))
	for index, name := range r.Names {
		changes[index] = origin
		changes[index].Name = name
		if r.Request != "" {
			changes[index].Request = r.Request + "/" + ids.RequestID(name)
		}
	}
	return changes, nil
}

// ValidateLogNames refuses a malformed or repeated name.
func ValidateLogNames(names []string) error {
	isSeen := make(map[string]bool, len(names))
	for _, name := range names {
		if err := topology.ValidateLogName(name); err != nil {
			return err
		}
		if isSeen[name] {
			return topology.Refuse("log name %q is given twice", name)
		}
		isSeen[name] = true
	}
	return nil
}

// ExecuteCreation is the server's side of CreateLogs. A refusal or witness.ErrUnavailable means that it created no log.
func ExecuteCreation(ctx context.Context, committer Committer, request CreateLogsRequest, origin topology.Change,
) (*CreateLogsResponse, error) {
	changes, err := request.listChanges(origin)
	if err != nil {
		return nil, err
	}
	response, err := submitCreations(ctx, committer, changes, witness.Request{DryRun: true, PlannedLogCount: int(request.PlannedCount)})
	if err != nil || request.DryRun {
		return response, err
	}
	return submitCreations(ctx, committer, changes, witness.Request{})
}

// submitCreations submits a copy of template for each of changes.
func submitCreations(ctx context.Context, committer Committer, changes []topology.Change, template witness.Request,
) (*CreateLogsResponse, error) {
	requests, isDryRun := slices.Repeat([]witness.Request{template}, len(changes)), template.DryRun
	for index, change := range changes {
		requests[index].Change = change
	}
	response := &CreateLogsResponse{DryRun: isDryRun}
	var firstErr error
	mayHaveCreated := false
	for _, outcome := range committer.SubmitAll(ctx, requests) {
		if outcome.Err != nil {
			firstErr, mayHaveCreated = cmp.Or(firstErr, outcome.Err), mayHaveCreated || errors.Is(outcome.Err, witness.ErrOutcomeUnknown)
			continue
		}
		created := outcome.Result.Current
		creation := LogCreation{LogRecord: NewLogRecord(&created.Configuration), AlreadyDone: outcome.Result.AlreadyDone}
		creation.Warning = placement.FindWeakness(created)
		if isDryRun && !creation.AlreadyDone {
			creation.ID = 0
		}
		response.Logs, mayHaveCreated = append(response.Logs, creation), mayHaveCreated || !creation.AlreadyDone
	}
	switch {
	case firstErr == nil:
		return response, nil
	case mayHaveCreated && !isDryRun:
		return nil, fmt.Errorf("only %d of the %d logs are known to exist: %s", len(response.Logs), len(changes), firstErr.Error())
	default:
		return nil, firstErr
	}
}

// CreateLogs creates any number of logs, in few requests, and returns without waiting for their primaries. A name that exists with
// the requested placement and policy counts as done. Its errors are those of Submit.
func (c *Client) CreateLogs(ctx context.Context, request CreateLogsRequest) (*CreateLogsResponse, error) {
	if err := ValidateLogNames(request.Names); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	if plan := request; !request.DryRun && len(request.Names) > MaxNamesPerCreation {
		plan.DryRun = true // A refusal of a later part must precede the creation of the first.
		if _, err := c.CreateLogs(ctx, plan); err != nil {
			return nil, err
		}
	}
	request.Request = cmp.Or(request.Request, ids.NewRequestID())
	response := &CreateLogsResponse{DryRun: request.DryRun}
	for names := range slices.Chunk(request.Names, MaxNamesPerCreation) {
		part, result := request, &CreateLogsResponse{}
		part.Names = names
		post := witnessPost{path: PathLogs, body: part, result: result, isDryRun: request.DryRun, historyCommand: "epochlog log list"}
		err := c.GetClusterClient().retryPost(ctx, post)
		if err != nil && !request.DryRun && len(response.Logs) > 0 {
			return nil, fmt.Errorf("%w: the first %d logs exist, and repeating the command is safe; the next failed: %s",
				ErrUnknown, len(response.Logs), err.Error())
		} else if err != nil {
			return nil, err
		}
		response.Logs = append(response.Logs, result.Logs...)
		for _, planned := range result.Logs {
			if request.DryRun && !planned.AlreadyDone {
				request.PlannedCount++
			}
		}
	}
	return response, nil
}
