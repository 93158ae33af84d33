// Package httpapi_test tests the HTTP interface and the tools around it against
// clusters of real processes.
package httpapi_test

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/operations/provision"
)

const repositoryRoot = "../.."

func TestMain(m *testing.M) { clustertest.Main(m) }

func readRepositoryFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(repositoryRoot, path))
	require.NoError(t, err)
	return string(content)
}

// issueContext returns the path and content of a new client's context file.
func issueContext(t *testing.T, cluster *clustertest.Cluster, role pki.Role) (string, *config.Context) {
	t.Helper()
	adminContext, err := config.LoadContext(cluster.GetContextPath())
	require.NoError(t, err)
	issuer, err := provision.OpenIssuer(adminContext)
	require.NoError(t, err)
	bundle, err := issuer.AddClient(role, "test-"+string(role), t.TempDir())
	require.NoError(t, err)
	issued, err := config.LoadContext(bundle.Path)
	require.NoError(t, err)
	return bundle.Path, issued
}

// reply is a response, with the fields of its body if that is a JSON object.
type reply struct {
	status   int
	body     string
	Name     string
	Code     string
	Outcome  string
	Producer string
	Offset   uint64
	Primary  struct{ Name, Address string }
}

func sendRequest(ctx context.Context, client *http.Client, method, target, contentType string, body io.Reader) (reply, error) {
	request, err := http.NewRequestWithContext(ctx, method, target, body)
	if err != nil {
		return reply{}, err
	}
	request.Header.Set("Content-Type", contentType)
	response, err := client.Do(request)
	if err != nil {
		return reply{}, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	result := reply{status: response.StatusCode, body: string(content)}
	_ = json.Unmarshal(content, &result) // Other bodies leave the fields empty.
	return result, err
}

// callProcess sends a request with the administrator's certificate. A body is
// sent as one record.
func callProcess(t testing.TB, cluster *clustertest.Cluster, name, method, path, body string) reply {
	t.Helper()
	result, err := sendRequest(cluster.NewContext(), cluster.GetAdmin().GetHTTPClient(), method,
		"https://"+cluster.FindProcess(name).Address+path, "application/octet-stream", strings.NewReader(body))
	require.NoError(t, err)
	return result
}

func expectStatus(description string, actual reply, expected int) error {
	if actual.status != expected {
		return fmt.Errorf("%s: response is %d %.300s, expected status %d", description, actual.status, actual.body, expected)
	}
	return nil
}

// awaitSuccessor waits until a member other than deposed takes writes.
func awaitSuccessor(cluster *clustertest.Cluster, deposed string) string {
	return cluster.AwaitStatus("a successor of "+deposed+" takes writes", func(status *admin.Status) bool {
		return status.Writable && status.Primary != deposed
	}).Primary
}

// findFreeAddress returns an address for a program that cannot bind port 0. Its
// host is one that no other test's ports or outgoing connections use.
func findFreeAddress(t *testing.T) string {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.2:0")
	require.NoError(t, err)
	defer listener.Close()
	return listener.Addr().String()
}

// newProgram returns a command that ends with ctx or the test binary.
func newProgram(ctx context.Context, t *testing.T, path string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, path, arguments...)
	command.Stderr, command.SysProcAttr = t.Output(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

// startProgram starts a command whose context ends with the test, and returns
// its lines of output.
func startProgram(t *testing.T, command *exec.Cmd) *bufio.Scanner {
	t.Helper()
	stdout, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	return bufio.NewScanner(stdout)
}
