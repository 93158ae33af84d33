// Package upgrade starts this build on the files of a cluster that an earlier
// release wrote. testdata/make_fixture.sh made them, and says what they hold.
package upgrade

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/linkemulator"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/portset"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/envelope"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

const (
	host           = "127.0.77.1"
	trimOffset     = 300
	producerOffset = 700
	// savedCount records were acknowledged. One more is on the primary's disk alone.
	savedCount = 1000
)

func formatRecords(first, end int) string {
	var lines strings.Builder
	for offset := first; offset < end; offset++ {
		fmt.Fprintf(&lines, "%06d%*s\n", offset, 1+offset*37%300, ".")
	}
	return lines.String()
}

// lockAddresses makes concurrent runs take turns, since the stored configurations fix the addresses.
// The lock is not under TMPDIR, which differs between the jobs of test/runner.
func lockAddresses(t *testing.T) {
	lock, err := os.OpenFile(fmt.Sprintf("/tmp/epochlog-upgrade-%d.lock", os.Getuid()), os.O_CREATE, 0o600)
	require.NoError(t, err)
	t.Cleanup(func() { _ = lock.Close() })
	require.NoError(t, unix.Flock(int(lock.Fd()), unix.LOCK_EX))
}

// unpackCluster adds what the archive lacks: certificates, which would expire, and a supervisor's manifest.
func unpackCluster(t *testing.T, archive string) (directory string) {
	directory = t.TempDir()
	require.NoError(t, exec.CommandContext(t.Context(), "tar", "--no-same-owner", "-C", directory, "-xzf", archive).Run())
	clientContext, err := config.LoadContext(devcluster.GetContextPath(directory))
	require.NoError(t, err)
	authority, err := pki.NewAuthority(clientContext.Cluster)
	require.NoError(t, err)
	issueCertificate := func(role pki.Role, name string, files pki.Files, hosts ...string) {
		bundle, err := authority.Issue(pki.Request{Role: role, Name: name, Hosts: hosts})
		require.NoError(t, errors.Join(err, os.MkdirAll(filepath.Dir(files.Key), 0o700), os.WriteFile(files.Key, bundle.Key, 0o600),
			os.WriteFile(files.Certificate, bundle.Certificate, 0o600), os.WriteFile(files.Authority, bundle.Authority, 0o600)))
	}
	issueCertificate(pki.RoleAdmin, "admin", clientContext.TLS)

	ports := portset.New()
	t.Cleanup(ports.ReleaseAll)
	var definitions []devcluster.Definition
	for index, endpoint := range slices.Concat(clientContext.Nodes, clientContext.Witnesses) {
		process, err := config.LoadProcess(filepath.Join(directory, endpoint.Name, "config.toml"))
		require.NoError(t, err)
		role := pki.RoleNode
		if index >= len(clientContext.Nodes) {
			role = pki.RoleWitness
		}
		issueCertificate(role, process.Name, process.TLS, host)
		unusedAddress, err := ports.ReserveFree()
		require.NoError(t, err)
		definitions = append(definitions, devcluster.Definition{
			Host: linkemulator.Host{Name: process.Name, Site: process.Site, Address: process.Address}, IsWitness: role == pki.RoleWitness, EmulatorAddress: unusedAddress,
		})
	}
	require.NoError(t, vfs.WriteDocument(vfs.OS, filepath.Join(directory, "dev.json"), 1, map[string]any{"processes": definitions}))
	return directory
}

func expectRecordsOnEveryMember(t *testing.T, c *clustertest.Cluster, end int) {
	t.Helper()
	for _, member := range c.AwaitHealthy().Members {
		actual := c.MustRun("", "read", "--node", member.Name, "--min-offset", fmt.Sprint(end-1))
		if expected := formatRecords(trimOffset, end); actual != expected {
			t.Fatalf("%s has %d records in %d bytes, expected offsets %d to %d in %d bytes",
				member.Name, strings.Count(actual, "\n"), len(actual), trimOffset, end-1, len(expected))
		}
	}
	c.MustRun("", "verify")
}

// expectRetryIsRecognized must precede any other append: the next checkpoint expires the idle producer.
func expectRetryIsRecognized(t *testing.T, c *clustertest.Cluster) {
	producer, err := os.ReadFile(filepath.Join(c.GetDirectory(), "producer"))
	require.NoError(t, err)
	status := c.AwaitHealthy()
	url := fmt.Sprintf("https://%s/v1/records?producer=%s&sequence=1", status.FindMember(status.Primary).Address, strings.TrimSpace(string(producer)))
	body := strings.TrimSuffix(formatRecords(producerOffset, producerOffset+1), "\n")
	request, err := http.NewRequestWithContext(c.NewContext(), http.MethodPost, url, strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/octet-stream")
	response, err := c.GetAdmin().GetHTTPClient().Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	var reply map[string]any
	require.NoError(t, json.NewDecoder(response.Body).Decode(&reply))
	if response.StatusCode != http.StatusOK || reply["offset"] != float64(producerOffset) {
		t.Fatalf("the retry received status %d and %v, expected offset %d", response.StatusCode, reply, producerOffset)
	}
}

func expectHistory(t *testing.T, c *clustertest.Cluster) {
	entries, err := c.GetAdmin().GetHistory(c.NewContext())
	require.NoError(t, err)
	for _, kind := range []topology.Kind{topology.KindGenesis, topology.KindFailover, topology.KindRemoveStandby, topology.KindSwitchover, topology.KindTrim} {
		if !slices.ContainsFunc(entries, func(entry topology.HistoryEntry) bool { return entry.Change.Kind == kind }) {
			t.Fatalf("the history of %d epochs has no %s", len(entries), kind)
		}
	}
}

// expectCurrentLogDirectories checks that an earlier release would refuse each log before this build adds to it.
func expectCurrentLogDirectories(t *testing.T, c *clustertest.Cluster, status *admin.Status) {
	for _, member := range status.Members {
		manifest, err := os.ReadFile(filepath.Join(c.GetDataDirectory(member.Name), "log", "hint"))
		require.NoError(t, err)
		require.Equal(t, "log directory version of "+member.Name, envelope.GetVersion(manifest), wal.FormatVersion)
	}
}

func TestKilledClusterOfEachReleaseOpensWhole(t *testing.T) {
	for _, release := range []string{"c337096ee795", "9caaa5da337e", "12a52cf4b6b3", "14876c232290"} {
		t.Run(release, func(t *testing.T) { expectClusterOpensWhole(t, "testdata/"+release+".tar.gz") })
	}
}

func expectClusterOpensWhole(t *testing.T, fixturePath string) {
	lockAddresses(t)
	c := clustertest.Reopen(t, unpackCluster(t, fixturePath))
	status := c.AwaitHealthy()
	end := int(*status.SavedOffset)
	if end != savedCount && end != savedCount+1 || len(status.Members) != 4 {
		t.Fatalf("the cluster has %d records and %d members, expected %d or one more, and 4", end, len(status.Members), savedCount)
	}
	expectHistory(t, c)
	expectCurrentLogDirectories(t, c, status)
	expectRetryIsRecognized(t, c)
	expectRecordsOnEveryMember(t, c, end)
	if result := c.Run("", "read", "--node", "east-2", "--timeout", "1s"); result.Status == 0 || result.Stdout != "" {
		t.Fatalf("a read of the removed standby gave %v, expected a refusal", result)
	}

	// The first append continues the partial block, and the rest fill new segments.
	c.MustRun(formatRecords(end, end+1), "append")
	c.MustRun(formatRecords(end+1, 1500), "append")
	c.Must(c.Kill(status.Primary))
	c.AwaitStatus("another node leads", func(now *admin.Status) bool { return now.Writable && now.Primary != status.Primary })
	c.MustRun(formatRecords(1500, 2000), "append")
	c.Must(errors.Join(c.Start(status.Primary), c.AddStandby(c.NewContext(), "east-2", "east")))
	expectRecordsOnEveryMember(t, c, 2000)

	// What this build has migrated and written survives a crash too.
	c.Must(errors.Join(c.Kill("main", "east", "west"), c.Start("main", "east", "west")))
	expectRecordsOnEveryMember(t, c, 2000)
}
