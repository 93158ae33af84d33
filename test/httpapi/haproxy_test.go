package httpapi_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/linkemulator"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/lab/testenv"
	"github.com/epochlog/epochlog/internal/network/pki"
)

// startHAProxy runs the sample configuration with the cluster's addresses.
func startHAProxy(t *testing.T, program string, cluster *clustertest.Cluster) (primaryAddress, standbyAddress string) {
	_, monitor := issueContext(t, cluster, pki.RoleMonitor)
	directory := t.TempDir()
	for name, sources := range map[string][]string{
		"authority.pem": {monitor.TLS.Authority},
		"monitor.pem":   {monitor.TLS.Certificate, monitor.TLS.Key},
	} {
		var content []byte
		for _, source := range sources {
			part, err := os.ReadFile(source)
			require.NoError(t, err)
			content = append(content, part...)
		}
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	primaryAddress, standbyAddress = findFreeAddress(t), findFreeAddress(t)
	replacements := []string{"/etc/haproxy/epochlog", directory, "bind :7400", "bind " + primaryAddress, "bind :7401", "bind " + standbyAddress}
	for _, process := range cluster.ListProcesses() {
		replacements = append(replacements, process.Name+".example.org:7400", process.Address)
	}
	configuration := strings.NewReplacer(replacements...).Replace(readRepositoryFile(t, "packaging/haproxy.cfg"))
	if strings.Contains(configuration, "example.org") || strings.Contains(configuration, "bind :") {
		t.Fatalf("the configuration has an address that is not on loopback:\n%s", configuration)
	}
	path := filepath.Join(directory, "haproxy.cfg")
	require.NoError(t, os.WriteFile(path, []byte("global\n    nbthread 1\n    maxconn 100\n"+configuration), 0o600))
	startProgram(t, newProgram(t.Context(), t, program, "-db", "-f", path))
	return primaryAddress, standbyAddress
}

func TestHAProxyFollowsFailover(t *testing.T) {
	t.Parallel()
	program := testenv.FindProgram(t, "haproxy")
	cluster := clustertest.Start(t, nil)
	primaryAddress, standbyAddress := startHAProxy(t, program, cluster)

	client := newDialer(t, cluster, pki.RoleWriter).NewHTTPClient()
	awaitBackends := func(address string, expected ...string) {
		t.Helper()
		clustertest.WaitUntil(t, func() error { return compareBackends(t, client, address, expected) })
	}
	// HAProxy closes the connections to a primary whose checks time out, so an append must be repeatable.
	producer, sequence := callProcess(t, cluster, "main-1", http.MethodPost, "/v1/producers", "").Producer, 0
	appendThroughProxy := func(content string) {
		t.Helper()
		sequence++
		url := fmt.Sprintf("https://%s/v1/records?producer=%s&sequence=%d", primaryAddress, producer, sequence)
		clustertest.WaitUntil(t, func() error {
			actual, err := sendRequest(cluster.NewContext(), client, http.MethodPost, url, "application/octet-stream", strings.NewReader(content))
			if err == nil {
				require.NoError(t, expectStatus("append "+content, actual, http.StatusOK))
			}
			return err
		})
	}
	probeFirstPrimary := func(expected int) error {
		return expectStatus("/primary of main-1", callProcess(t, cluster, "main-1", http.MethodGet, "/primary", ""), expected)
	}
	listOthers := func(excluded ...string) []string {
		return slices.DeleteFunc([]string{"east-1", "main-1", "main-2", "main-3"}, func(name string) bool { return slices.Contains(excluded, name) })
	}

	awaitBackends(primaryAddress, "main-1")
	awaitBackends(standbyAddress, listOthers("main-1")...)
	clustertest.WaitUntil(t, func() error { return probeFirstPrimary(http.StatusOK) }) // A stall of a standby delays the confirmation.
	appendThroughProxy("first")

	// HAProxy still reaches the cut-off primary, which never learns of its successor.
	cluster.Must(cluster.AddPartition(linkemulator.Partition{From: []string{"main-1"}}))
	require.NoError(t, probeFirstPrimary(http.StatusServiceUnavailable))
	second := awaitSuccessor(cluster, "main-1")
	require.NoError(t, probeFirstPrimary(http.StatusServiceUnavailable))
	awaitBackends(primaryAddress, second)
	awaitBackends(standbyAddress, listOthers("main-1", second)...)
	appendThroughProxy("second")

	cluster.Heal()
	awaitBackends(standbyAddress, listOthers(second)...)
	cluster.Must(cluster.Kill(second))
	third := awaitSuccessor(cluster, second)
	awaitBackends(primaryAddress, third)
	appendThroughProxy("third")
	if actual := cluster.MustRun("", "read"); actual != "first\nsecond\nthird\n" {
		t.Errorf("log is %q, expected the three records", actual)
	}
}

// compareBackends opens enough connections to reach every backend of a listener.
func compareBackends(t *testing.T, client *http.Client, address string, expected []string) error {
	var names []string
	for range 12 {
		client.CloseIdleConnections()
		actual, err := sendRequest(t.Context(), client, http.MethodGet, "https://"+address+"/v1/process", "", nil)
		if err != nil {
			return err
		}
		names = append(names, actual.Name)
	}
	slices.Sort(names)
	if names = slices.Compact(names); !slices.Equal(names, expected) {
		return fmt.Errorf("%s leads to %v, expected %v", address, names, expected)
	}
	return nil
}
