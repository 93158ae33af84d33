package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// GetStatus asks every process for its status at once, and aggregates the
// replies. It fails only if no process knows a configuration. A frozen process
// delays it by ReplyTimeout.
func (c *Client) GetStatus(ctx context.Context) (*Status, error) {
	status, err := c.collectStatus(ctx, nil)
	if err != nil {
		return nil, err
	}
	// A witness describes `default` to every client, so only the nodes say that this one may not see it.
	if refusal := status.findRefusal(); refusal != nil {
		return nil, refusal
	}
	return status, nil
}

// collectStatus is GetStatus, except that it returns a partial status as soon
// as isSufficient, if not nil, accepts one.
func (c *Client) collectStatus(ctx context.Context, isSufficient func(*Status) bool) (*Status, error) {
	return c.collectStatusWithin(ctx, c.ReplyTimeout, isSufficient)
}

func (c *Client) collectStatusWithin(ctx context.Context, replyTimeout time.Duration, isSufficient func(*Status) bool) (*Status, error) {
	if err := c.resolveLog(ctx); err != nil {
		return nil, err
	}
	status, err := c.runStatusRound(ctx, replyTimeout, isSufficient)
	// The replies omitted the current configuration, whose epoch is lower.
	if err == nil && c.isAbandoned(status.Configuration) || errors.As(err, new(*NoStatusError)) && c.hasRevokedSource() {
		status, err = c.runStatusRound(ctx, replyTimeout, isSufficient)
	}
	if err == nil {
		err = c.checkLogExists(ctx, status)
	}
	if err != nil {
		return nil, err
	}
	return status, nil
}

func (c *Client) runStatusRound(ctx context.Context, replyTimeout time.Duration, isSufficient func(*Status) bool) (*Status, error) {
	round := &statusRound{
		client: c, timeout: replyTimeout, replies: replySet{}, requested: map[wire.Endpoint]bool{},
		arrivals: make(chan arrival), done: make(chan struct{}),
	}
	defer close(round.done)
	configuration := c.LearnConfiguration(nil)
	// The first answer may be from a revoked server, so it waits for a second one until surveyEnd.
	var surveyEnd <-chan time.Time
	if configuration == nil || c.hasRevokedSource() {
		round.requestStatuses(ctx, c.seeds)
		surveyEnd = time.After(transport.SurveyTimeout)
	}
	for {
		endpoints := listEndpoints(configuration)
		round.requestStatuses(ctx, endpoints)
		if len(round.replies) == len(round.requested) {
			return round.finish(configuration)
		}
		// A seed that is no longer in a current configuration is not waited for.
		isComplete := round.hasReplies(endpoints)
		isTrusted := configuration != nil && !c.hasRevokedSource() && (surveyEnd == nil || round.countAnswers() >= 2)
		if isTrusted && (isComplete || isSufficient != nil) {
			status := buildStatus(configuration, round.replies, time.Now()).addLogFlags(c.logName)
			if isComplete && status.WitnessMajority || isSufficient != nil && isSufficient(status) {
				return status, nil
			}
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-surveyEnd:
			surveyEnd = nil
		case received := <-round.arrivals:
			round.replies[received.endpoint] = received.reply
			round.rejectRevokedServers()
			configuration = c.LearnConfiguration(nil)
		}
	}
}

// statusRound is one request to each known process.
type statusRound struct {
	client    *Client
	timeout   time.Duration
	requested map[wire.Endpoint]bool
	replies   replySet
	arrivals  chan arrival
	done      chan struct{}
}

type arrival struct {
	endpoint wire.Endpoint
	reply    processReply
}

func (r *statusRound) requestStatuses(ctx context.Context, endpoints []wire.Endpoint) {
	for _, endpoint := range endpoints {
		if r.requested[endpoint] {
			continue
		}
		r.requested[endpoint] = true
		go func() {
			process, err := r.client.fetchProcessStatus(ctx, r.timeout, endpoint)
			select {
			case r.arrivals <- arrival{endpoint, processReply{process, err}}:
			case <-r.done:
			}
		}()
	}
}

func (r *statusRound) hasReplies(endpoints []wire.Endpoint) bool {
	return !slices.ContainsFunc(endpoints, func(endpoint wire.Endpoint) bool {
		_, found := r.replies[endpoint]
		return !found
	})
}

func (r *statusRound) finish(configuration *topology.View) (*Status, error) {
	if configuration != nil && !r.client.hasRevokedSource() {
		return buildStatus(configuration, r.replies, time.Now()).addLogFlags(r.client.logName), nil
	}
	namesByProblem := map[string][]string{}
	for endpoint, reply := range r.replies {
		problem := noConfigurationProblem
		if reply.err != nil {
			problem = reply.err.Error()
		}
		namesByProblem[problem] = append(namesByProblem[problem], endpoint.Name)
	}
	var descriptions []string
	for _, problem := range slices.Sorted(maps.Keys(namesByProblem)) {
		slices.Sort(namesByProblem[problem])
		descriptions = append(descriptions, formatNames(namesByProblem[problem])+": "+problem)
	}
	return nil, &NoStatusError{problems: strings.Join(descriptions, "; "), replies: r.replies}
}

func (c *Client) fetchProcessStatus(ctx context.Context, timeout time.Duration, endpoint wire.Endpoint) (*ProcessStatus, error) {
	path, known := PathProcess, c.LearnConfiguration(nil)
	isKnown := known != nil && !c.isAbandoned(known) && !c.hasRevokedSource()
	if isKnown {
		path = fmt.Sprintf("%s?known_epoch=%d", path, known.Epoch)
		if !c.isDefaultLog() {
			path += fmt.Sprintf("&known_cluster_epoch=%d", known.ClusterEpoch)
		}
	}
	process, path := &ProcessStatus{}, c.getLogPath(path)
	if err := c.callEndpoint(context.WithValue(ctx, statusRequestKey{}, true), timeout, endpoint.Address, path, nil, process); err != nil {
		if !isKnown && c.isDefaultLog() && IsForbidden(err) {
			c.learnMembership(ctx, timeout, endpoint)
		}
		return nil, err
	}
	if process.Node != nil && c.checkSource(process.server) == nil {
		c.recordAbandonment(process.Node)
	}
	c.learnConfigurationFrom(process.Configuration, process.server)
	if err := c.checkSource(process.server); err != nil {
		return nil, err
	}
	if process.Name != endpoint.Name {
		return nil, fmt.Errorf("%s answers at %s", process.Name, endpoint.Address)
	}
	process.OmitHiddenLogs(ctx)
	return process, nil
}

func listEndpoints(configuration *topology.View) []wire.Endpoint {
	if configuration == nil {
		return nil
	}
	return append(ListWitnessEndpoints(configuration), ListNodeEndpoints(configuration)...)
}

// listClusterEndpoints is listEndpoints with the nodes that have no replica of the log.
func listClusterEndpoints(configuration *topology.View) []wire.Endpoint {
	endpoints := ListWitnessEndpoints(configuration)
	for _, node := range configuration.Nodes {
		endpoints = append(endpoints, wire.Endpoint{Name: node.Name, Address: node.Address})
	}
	return endpoints
}

// ListWitnessEndpoints returns where the witnesses of configuration are.
func ListWitnessEndpoints(configuration *topology.View) []wire.Endpoint {
	var endpoints []wire.Endpoint
	for _, witness := range configuration.Witnesses {
		endpoints = append(endpoints, wire.Endpoint{Name: witness.Name, Address: witness.Address})
	}
	return endpoints
}

// ListNodeEndpoints returns where the data nodes of configuration are.
func ListNodeEndpoints(configuration *topology.View) []wire.Endpoint {
	var endpoints []wire.Endpoint
	for _, member := range configuration.Members {
		endpoints = append(endpoints, wire.Endpoint{Name: member.Name, Address: member.Address})
	}
	return endpoints
}

// GetConfiguration returns the newest configuration that a majority of the
// witnesses knows or, without one, that any process knows.
func (c *Client) GetConfiguration(ctx context.Context) (*topology.View, error) {
	status, err := c.collectWitnessStatus(ctx)
	if err != nil {
		return nil, err
	}
	return status.Configuration, nil
}

// collectWitnessStatus is collectStatus until hasWitnessLeader. If no process has answered within ReplyTimeout,
// the caller's own host may have stalled, so one more round follows with slowReplyTimeout.
func (c *Client) collectWitnessStatus(ctx context.Context) (*Status, error) {
	return c.collectWitnessStatusWithin(ctx, c.ReplyTimeout)
}

func (c *Client) collectWitnessStatusWithin(ctx context.Context, replyTimeout time.Duration) (*Status, error) {
	startedAt := time.Now()
	status, err := c.collectStatusWithin(ctx, replyTimeout, hasWitnessLeader)
	if err != nil && !IsUnknownLog(err) && ctx.Err() == nil && time.Since(startedAt) >= replyTimeout {
		return c.collectStatusWithin(ctx, slowReplyTimeout, hasWitnessLeader)
	}
	return status, err
}

// hasWitnessLeader accepts a partial status that has the newest committed epoch.
func hasWitnessLeader(status *Status) bool {
	leader := findWitnessLeader(status)
	return status.WitnessMajority && leader != nil && *leader.Epoch >= status.Epoch
}

// History is the response of PathHistory.
type History struct {
	Entries []topology.HistoryEntry `json:"entries"`
}

// GetHistory returns every epoch, oldest first, from the reachable witness that
// knows the newest one. It works without a witness majority.
func (c *Client) GetHistory(ctx context.Context) ([]topology.HistoryEntry, error) {
	status, err := c.collectWitnessStatus(ctx)
	if err != nil {
		return nil, err
	}
	err = errors.New("no witness is reachable, and only witnesses keep the history")
	for _, witness := range listReachableWitnesses(status) {
		var history History
		if err = c.callEndpoint(ctx, requestTimeout, witness.Address, c.getLogPath(PathHistory), nil, &history); err == nil {
			return history.Entries, nil
		}
		err = fmt.Errorf("read the history from %s: %w", witness.Name, err)
	}
	return nil, err
}

// listReachableWitnesses returns those on the newest epoch first, and the leader first among
// them: another witness may reach it only slowly.
func listReachableWitnesses(status *Status) []WitnessStatus {
	witnesses := slices.DeleteFunc(slices.Clone(status.Witnesses), func(witness WitnessStatus) bool { return !witness.Reachable })
	slices.SortStableFunc(witnesses, func(left, right WitnessStatus) int {
		if *left.Epoch != *right.Epoch || left.Leader == right.Leader {
			return int(*right.Epoch) - int(*left.Epoch)
		} else if left.Leader {
			return -1
		}
		return 1
	})
	return witnesses
}
