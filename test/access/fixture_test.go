// Package access_test uses the certificates of two teams against a cluster of real processes.
package access_test

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/transport"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// startCluster returns a cluster with the logs lab-a and pharmacy, which have one record each, as `default` does.
func startCluster(t *testing.T) *clustertest.Cluster {
	t.Parallel()
	topology := devcluster.NewTopology([]devcluster.Site{{Name: "main", NodeCount: 3, WitnessCount: 3}})
	topology.Policy.SyncStandbys, topology.Policy.SyncTimeout = 1, 10*time.Minute
	cluster := clustertest.Start(t, topology)
	cluster.CreateLogs("lab-a", "pharmacy", "--replicas", "all", "--set", "history_until_trim=true")
	for _, name := range []string{"default", "lab-a", "pharmacy"} {
		cluster.MustRun(name+"\n", "append", "--log", name)
	}
	return cluster
}

// user is the holder of one certificate.
type user struct {
	t           *testing.T
	cluster     *clustertest.Cluster
	contextPath string
	dialer      *transport.Dialer
}

func newUser(t *testing.T, cluster *clustertest.Cluster, role pki.Role, name string) *user {
	return openUser(t, cluster, strings.TrimSpace(cluster.MustRun("", "cert", "issue", "--role", string(role), name)))
}

func openUser(t *testing.T, cluster *clustertest.Cluster, contextPath string) *user {
	loaded, err := config.LoadContext(contextPath)
	require.NoError(t, err)
	credentials, err := pki.Load(loaded.TLS)
	require.NoError(t, err)
	return &user{t, cluster, contextPath, &transport.Dialer{Credentials: credentials, Cluster: loaded.Cluster}}
}

// openProcess returns the holder of the certificate of a node or witness.
func openProcess(t *testing.T, cluster *clustertest.Cluster, name string) *user {
	process, err := config.LoadProcess(cluster.GetConfigPath(name))
	require.NoError(t, err)
	credentials, err := pki.Load(process.TLS)
	require.NoError(t, err)
	return &user{t: t, cluster: cluster, dialer: &transport.Dialer{Credentials: credentials, Cluster: process.Cluster}}
}

func openAdmin(t *testing.T, cluster *clustertest.Cluster) *user {
	return openUser(t, cluster, cluster.GetContextPath())
}

// run passes one record on stdin to a command line whose arguments have no spaces.
func (u *user) run(commandLine string) clustertest.Result {
	arguments := append([]string{"--context", u.contextPath}, strings.Fields(commandLine)...)
	return clustertest.RunBinary(u.t, u.cluster.GetDirectory(), "record\n", arguments...)
}

func (u *user) expectOutput(commandLine string, isSuccess bool, parts []string) string {
	u.t.Helper()
	result := u.run(commandLine)
	output := result.Stdout + result.Stderr
	if (result.Status == 0) != isSuccess || slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(output, part) }) {
		u.t.Errorf("epochlog %s: expected success = %t and %q, actual %v", commandLine, isSuccess, parts, result)
	}
	return output
}

func (u *user) expectSuccess(commandLine string, parts ...string) string {
	u.t.Helper()
	return u.expectOutput(commandLine, true, parts)
}

func (u *user) expectFailure(commandLine string, parts ...string) string {
	u.t.Helper()
	return u.expectOutput(commandLine, false, parts)
}

func (u *user) newClient(logName string) *client.Client {
	options, err := client.LoadOptions(u.contextPath)
	require.NoError(u.t, err)
	options.Log = logName
	created, err := client.New(options)
	require.NoError(u.t, err)
	u.t.Cleanup(created.Close)
	return created
}

func (u *user) startRequest(method, processName, path string) *http.Response {
	url := "https://" + u.cluster.FindProcess(processName).Address + path
	request, err := http.NewRequestWithContext(u.cluster.NewContext(), method, url, nil)
	require.NoError(u.t, err)
	request.Close = true
	response, err := u.dialer.NewHTTPClient().Do(request)
	require.NoError(u.t, err)
	return response
}

func (u *user) sendRequest(method, processName, path string) (status int, body string) {
	response := u.startRequest(method, processName, path)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	require.NoError(u.t, err)
	return response.StatusCode, string(data)
}
