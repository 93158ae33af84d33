package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// PathBootstrap is the endpoint at which a witness with an empty disk takes a new cluster's first configuration.
const PathBootstrap = "/v1/bootstrap"

// BootstrapMessage is the response to a GET of PathBootstrap, and with Configuration the body of a POST.
type BootstrapMessage struct {
	// Ticket identifies a witness process that has never had a configuration. It is empty for any other.
	Ticket        string         `json:"ticket"`
	Configuration *topology.View `json:"configuration,omitempty"`
}

// CollectBootstrapTickets returns each witness's ticket, by name. It refuses unless every process of genesis answers, and is empty.
func (c *Client) CollectBootstrapTickets(ctx context.Context, genesis *topology.View) (map[string]string, error) {
	tickets, witnesses := map[string]string{}, ListWitnessEndpoints(genesis)
	for _, endpoint := range listClusterEndpoints(genesis) {
		var process ProcessStatus
		err := c.callProcess(ctx, requestTimeout, endpoint, PathProcess, nil, &process)
		// A node that has lost only its metadata has log without a configuration.
		hasLog := process.ReplicaFailure != "" || process.Node != nil && (process.Node.IsAbandoned || process.Node.Durable.Position > 0)
		isEmpty := process.Configuration == nil && !hasLog
		if err == nil && slices.Contains(witnesses, endpoint) {
			tickets[endpoint.Name], err = c.fetchBootstrapTicket(ctx, endpoint)
			isEmpty = isEmpty && tickets[endpoint.Name] != ""
		}
		if err != nil {
			return nil, topology.Refuse("%s does not answer (%v); every node and witness must run, since any might have data", endpoint.Name, err)
		} else if !isEmpty {
			return nil, topology.Refuse("%s has data of this cluster, so the cluster exists already; see `epochlog status`", endpoint.Name)
		}
	}
	return tickets, nil
}

func (c *Client) fetchBootstrapTicket(ctx context.Context, witness wire.Endpoint) (string, error) {
	var reply BootstrapMessage
	err := c.callProcess(ctx, requestTimeout, witness, PathBootstrap, nil, &reply)
	return reply.Ticket, err
}

// SendGenesis gives genesis to each witness process that has its ticket still. One that has restarted may have lost a disk since,
// so only the others can admit it. The error is a *topology.RefusalError only if no witness has a configuration.
func (c *Client) SendGenesis(ctx context.Context, genesis *topology.View, tickets map[string]string) (failures error) {
	var recipients []wire.Endpoint
	var restarted []string
	for _, witness := range ListWitnessEndpoints(genesis) {
		switch ticket, err := c.fetchBootstrapTicket(ctx, witness); {
		case err != nil:
			return fmt.Errorf("%s does not answer (%w); start it, and repeat this command", witness.Name, err)
		case ticket == tickets[witness.Name]:
			recipients = append(recipients, witness)
		case ticket != "":
			restarted = append(restarted, witness.Name)
		}
	}
	if len(recipients)+len(restarted) == len(genesis.Witnesses) && len(recipients) < genesis.GetMajority() {
		return topology.Refuse("%s has restarted with an empty disk since the first attempt, and may have lost data. "+
			"If a data node has a configuration, follow `epochlog status`; if the cluster was never used, run `epochlog init` again", formatNames(restarted))
	}
	for _, witness := range recipients {
		message := BootstrapMessage{tickets[witness.Name], genesis}
		if err := c.callProcess(ctx, requestTimeout, witness, PathBootstrap, message, &BootstrapMessage{}); err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s: %w; repeat this command", witness.Name, err))
		}
	}
	return failures
}
