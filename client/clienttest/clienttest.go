// Package clienttest runs a real epochlog cluster inside a test process, for
// testing programs that use package client. It needs no binary and no root.
//
//	cluster := clienttest.NewCluster(t)
//	offset, err := cluster.NewClient().Append(ctx, []byte("hello"))
//	cluster.StopNode(cluster.GetPrimary()) // the next append goes through a failover
package clienttest

import (
	"context"
	"log/slog"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/node"
	"github.com/epochlog/epochlog/internal/node/httpapi"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/operations/provision"
	"github.com/epochlog/epochlog/internal/portset"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/witness"
)

const (
	waitTimeout = time.Minute
	witnessName = "witness-1"
	// smallBytes is the size of segments, caches and the disk reserve.
	smallBytes = 4 << 20
)

// Cluster has the data nodes node-1 to node-4 and one witness, on loopback with
// mutual TLS. It starts with node-1 as the primary and node-4 as the only async
// standby, so writes continue with one node stopped and are refused with two.
// History is kept until it is trimmed.
//
// Its methods fail the test on an error, so call them from the test's goroutine.
type Cluster struct {
	t         testing.TB
	directory string
	admin     *admin.Client
	// stops holds the function that stops each running server.
	stops map[string]func()
}

// NewCluster starts a cluster that ends with the test, and waits until it is
// writable.
func NewCluster(t testing.TB) *Cluster {
	t.Helper()
	c := &Cluster{t: t, directory: t.TempDir(), stops: map[string]func(){}}
	ports := portset.New()
	t.Cleanup(ports.ReleaseAll)
	description := devcluster.NewTopology([]devcluster.Site{{Name: "node", NodeCount: 4, WitnessCount: 1}})
	description.Policy.History, description.Policy.SegmentBytes = topology.HistoryWindow{UntilTrim: true}, smallBytes
	for _, nodes := range [][]config.Node{description.Nodes, description.Witnesses} {
		for index := range nodes {
			address, err := ports.ReserveFree()
			c.check(err)
			nodes[index].Address, nodes[index].CacheBytes, nodes[index].ReserveBytes = address, smallBytes, smallBytes
		}
	}
	_, err := provision.Init(description, c.directory)
	c.check(err)
	c.admin, err = admin.OpenClient(c.GetContextPath())
	c.check(err)
	t.Cleanup(c.admin.Close)

	c.StartNode(witnessName)
	for _, member := range description.Nodes {
		c.StartNode(member.Name)
	}
	c.waitForStatus(client.DefaultLog, devcluster.FindHealthProblem)
	return c
}

// GetContextPath returns a context file with the admin role, for
// [client.LoadOptions] or the epochlog command.
func (c *Cluster) GetContextPath() string { return devcluster.GetContextPath(c.directory) }

// NewClient returns a client that is closed when the test ends.
func (c *Cluster) NewClient() *client.Client {
	c.t.Helper()
	created, err := devcluster.NewClient(c.directory)
	c.check(err)
	c.t.Cleanup(created.Close)
	return created
}

// CreateLogs creates logs for [client.Client.Log], and waits until they are writable.
func (c *Cluster) CreateLogs(names ...string) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), waitTimeout)
	defer cancel()
	response, err := c.admin.CreateLogs(ctx, admin.CreateLogsRequest{Names: names})
	c.check(err)
	_, err = c.admin.WaitUntilLogsAreWritable(ctx, response.Logs, nil)
	c.check(err)
}

// DeleteLog deletes a log. Its handles fail with [client.ErrLogDeleted] once the nodes have heard of that.
func (c *Cluster) DeleteLog(name string) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), waitTimeout)
	defer cancel()
	_, err := c.admin.ForLog(name).Submit(ctx, topology.Change{Kind: topology.KindDeleteLog})
	c.check(err)
}

// GetPrimary is GetLogPrimary for the log `default`.
func (c *Cluster) GetPrimary() string {
	c.t.Helper()
	return c.GetLogPrimary(client.DefaultLog)
}

// GetLogPrimary waits until the log is writable, and returns its primary's name.
func (c *Cluster) GetLogPrimary(name string) string {
	c.t.Helper()
	return c.waitForStatus(name, devcluster.FindWriteProblem).Primary
}

// StopNode stops a running node and keeps its data.
func (c *Cluster) StopNode(name string) {
	c.t.Helper()
	stop := c.stops[name]
	if stop == nil {
		c.t.Fatalf("clienttest: no running node is named %q", name)
		return
	}
	delete(c.stops, name)
	stop()
}

// StartNode starts a stopped node. It does not wait for the node to catch up.
func (c *Cluster) StartNode(name string) {
	c.t.Helper()
	process, err := config.LoadProcess(filepath.Join(c.directory, name, provision.ConfigFileName))
	c.check(err)
	serve, err := openServer(process, slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{Level: slog.LevelError})))
	c.check(err)
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() {
		if err := serve(ctx); err != nil {
			c.t.Errorf("clienttest: %s failed: %v", name, err)
		}
	})
	c.stops[name] = func() {
		cancel()
		serving.Wait()
	}
	c.t.Cleanup(c.stops[name])
}

func openServer(process *config.Process, logger *slog.Logger) (serve func(context.Context) error, err error) {
	if process.Name == witnessName {
		server, err := witness.New(process, logger)
		return func(ctx context.Context) error { return server.Serve(ctx, httpapi.NewWitnessHandler(server, process)) }, err
	}
	server, err := node.New(process, logger)
	return func(ctx context.Context) error {
		return server.Serve(ctx, httpapi.NewNodeHandler(server, process))
	}, err
}

func (c *Cluster) waitForStatus(logName string, findProblem func(*admin.Status) error) *admin.Status {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), waitTimeout)
	defer cancel()
	status, err := devcluster.WaitForStatus(ctx, c.admin.ForLog(logName), findProblem)
	c.check(err)
	return status
}

func (c *Cluster) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatalf("clienttest: %v", err)
	}
}
