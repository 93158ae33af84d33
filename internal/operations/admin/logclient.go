package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// PathLogs is the collection of logs. A path /v1/X that concerns a log is also PathLogs/NAME/X.
	PathLogs = "/v1/logs"
	// ParameterLogID makes a request under PathLogs fail unless the log of that name has this ID.
	ParameterLogID = "log_id"
)

// ForLog returns a client whose status, changes, history and verification concern the log with the given name, and whose
// hints name that log. It shares the connections of c. An empty name means `default`, with hints that name no log.
//
// The client resolves the name once. After the log's deletion it fails with an error that IsUnknownLog accepts,
// even if a new log has that name.
func (c *Client) ForLog(name string) *Client {
	root := c.GetClusterClient()
	if name == "" {
		return root
	}
	return &Client{
		ReplyTimeout: c.ReplyTimeout, cluster: c.cluster, seeds: c.seeds, http: c.http, revocations: c.revocations,
		root: root, logName: name,
	}
}

// ForLogID is ForLog for the log that has both the name and the ID.
func (c *Client) ForLogID(name string, id ids.LogID) *Client {
	bound := c.ForLog(name)
	bound.log.Store(uint64(id))
	return bound
}

// ForConfiguration is ForLog for a log whose configuration the caller has.
func (c *Client) ForConfiguration(configuration *topology.View) *Client {
	bound := c.GetClusterClient()
	if configuration.Log != ids.DefaultLog {
		bound = c.ForLog(configuration.GetName())
	}
	bound.bindLog(configuration)
	return bound
}

// GetClusterClient returns the client of `default`, whose changes are those of the cluster.
func (c *Client) GetClusterClient() *Client { return cmp.Or(c.root, c) }

// GetLogName returns the name of the client's log.
func (c *Client) GetLogName() string { return cmp.Or(c.logName, topology.DefaultLogName) }

func (c *Client) isDefaultLog() bool { return c.GetLogName() == topology.DefaultLogName }

// IsUnknownLog reports whether err says that a log does not exist, or was deleted.
func IsUnknownLog(err error) bool {
	return hasErrorCode(err, wire.CodeUnknownLog) || hasErrorCode(err, wire.CodeLogDeleted)
}

// WasLogDeleted is IsUnknownLog for a log that is known to have existed.
func WasLogDeleted(err error) bool {
	failure, isResponse := errors.AsType[*ResponseError](err)
	return isResponse && failure.Deleted
}

// bindLog makes configuration's log the client's, unless it has one.
func (c *Client) bindLog(configuration *topology.View) {
	if !c.isDefaultLog() {
		c.log.CompareAndSwap(uint64(ids.DefaultLog), uint64(configuration.Log))
	}
	c.LearnConfiguration(configuration)
}

// getLogID returns ids.DefaultLog until the name is resolved.
func (c *Client) getLogID() ids.LogID { return ids.LogID(c.log.Load()) }

// getLogPath returns the form of path, which may have a query, that concerns the client's log.
func (c *Client) getLogPath(path string) string {
	if c.isDefaultLog() {
		return path
	}
	path = PathLogs + "/" + url.PathEscape(c.logName) + strings.TrimPrefix(path, "/v1")
	if c.getLogID() == ids.DefaultLog {
		return path
	}
	separator := "?"
	if strings.Contains(path, "?") {
		separator = "&"
	}
	return path + separator + ParameterLogID + "=" + strconv.FormatUint(uint64(c.getLogID()), 10)
}

// resolveLog finds the ID of the client's log. Epochs order only the configurations of one ID, so this precedes any status round.
func (c *Client) resolveLog(ctx context.Context) error {
	if c.isDefaultLog() || c.LearnConfiguration(nil) != nil {
		return nil
	}
	if err := topology.ValidateLogName(c.logName); err != nil {
		return err
	}
	cluster := c.root.LearnConfiguration(nil)
	if cluster == nil {
		status, err := c.root.collectWitnessStatusWithin(ctx, c.ReplyTimeout)
		if err != nil {
			return err
		}
		cluster = status.Configuration
	}
	configuration, err := c.readLogFromWitnesses(ctx, cluster)
	if err != nil && !IsUnknownLog(err) && !IsForbidden(err) {
		configuration, err = c.surveyLog(ctx, cluster)
	}
	if err == nil {
		c.bindLog(configuration)
	}
	return err
}

// LocateLog is GetConfiguration for a caller that accepts the configuration with which the name was resolved, or any later one.
func (c *Client) LocateLog(ctx context.Context) (*topology.View, error) {
	if err := c.resolveLog(ctx); err != nil {
		return nil, err
	}
	if known := c.LearnConfiguration(nil); known != nil {
		return known, nil
	}
	return c.GetConfiguration(ctx)
}

// ReadCommittedLog returns the newest configuration of the log of known. It needs a witness majority.
func (c *Client) ReadCommittedLog(ctx context.Context, known *topology.View) (*topology.View, error) {
	return c.ForConfiguration(known).readLogFromWitnesses(ctx, known)
}

// readLogFromWitnesses is a linearizable read, which alone can show that a log does not exist. The first witness to finish it decides.
func (c *Client) readLogFromWitnesses(ctx context.Context, cluster *topology.View) (*topology.View, error) {
	endpoints := ListWitnessEndpoints(cluster)
	replies := make(chan processReply, len(endpoints))
	for _, endpoint := range endpoints {
		go func() {
			process, path := &ProcessStatus{}, c.getLogPath(PathProcess+"?linearizable=true")
			// Canceling the slower requests would close their connections.
			replies <- processReply{process, c.callProcess(context.WithoutCancel(ctx), c.ReplyTimeout, endpoint, path, nil, process)}
		}()
	}
	for range endpoints {
		if reply := <-replies; reply.err == nil && reply.process.Configuration != nil || IsUnknownLog(reply.err) || IsForbidden(reply.err) {
			return reply.process.Configuration, reply.err
		}
	}
	return nil, errors.New("no witness has a majority")
}

// surveyLog asks every process of the cluster for the log, for want of a witness majority.
func (c *Client) surveyLog(ctx context.Context, cluster *topology.View) (*topology.View, error) {
	endpoints := listClusterEndpoints(cluster)
	found, failures := make([]*topology.View, len(endpoints)), make([]error, len(endpoints))
	var requests sync.WaitGroup
	for index, endpoint := range endpoints {
		requests.Go(func() {
			var process ProcessStatus
			failures[index] = c.callProcess(ctx, c.ReplyTimeout, endpoint, c.getLogPath(PathProcess), nil, &process)
			if failures[index] == nil {
				found[index] = process.Configuration
			}
		})
	}
	requests.Wait()
	var lacking []wire.Endpoint
	for index, endpoint := range endpoints {
		if failures[index] == nil && found[index] == nil {
			lacking = append(lacking, endpoint)
		}
	}
	found = slices.DeleteFunc(found, func(configuration *topology.View) bool { return configuration == nil })
	switch refused := slices.IndexFunc(failures, IsForbidden); {
	case len(found) == 0 && refused >= 0:
		return nil, failures[refused]
	case len(found) == 0:
		return nil, fmt.Errorf("no reachable process has a log named %q, and the witnesses cannot say whether it exists", c.logName)
	case slices.ContainsFunc(found, func(other *topology.View) bool { return other.Log != found[0].Log }):
		return nil, fmt.Errorf("the processes have different logs named %q, and the witnesses cannot say which one was deleted", c.logName)
	case c.ForLogID(c.logName, found[0].Log).isKnownDeleted(ctx, lacking):
		return nil, fmt.Errorf("the last log named %q was deleted, and the witnesses cannot say whether it has a successor", c.logName)
	}
	return slices.MaxFunc(found, func(left, right *topology.View) int { return cmp.Compare(left.Epoch, right.Epoch) }), nil
}

// isKnownDeleted reports whether one of endpoints remembers the deletion of the client's log, whose ID is known.
func (c *Client) isKnownDeleted(ctx context.Context, endpoints []wire.Endpoint) bool {
	return slices.ContainsFunc(endpoints, func(endpoint wire.Endpoint) bool {
		return WasLogDeleted(c.callProcess(ctx, c.ReplyTimeout, endpoint, c.getLogPath(PathConfiguration), nil, &reportedView{}))
	})
}

// checkLogExists returns an error if the witnesses confirm that the log of status is deleted. One that lacks it may only be behind.
func (c *Client) checkLogExists(ctx context.Context, status *Status) error {
	if leader := findWitnessLeader(status); c.isDefaultLog() || leader == nil || *leader.Epoch != 0 {
		return nil
	}
	if _, err := c.readLogFromWitnesses(ctx, status.Configuration); IsUnknownLog(err) {
		return err
	}
	return nil
}
