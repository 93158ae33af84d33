package provision

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func loadSample(t *testing.T) *config.Topology {
	t.Helper()
	sample, err := config.LoadTopology("../../../packaging/topology.toml")
	require.NoError(t, err)
	return sample
}

func initSample(t *testing.T) (directory string, issuer *Issuer) {
	t.Helper()
	directory = filepath.Join(t.TempDir(), "cluster")
	_, err := Init(loadSample(t), directory)
	require.NoError(t, err)
	context, err := config.LoadContext(filepath.Join(directory, ContextFileName))
	require.NoError(t, err)
	issuer, err = OpenIssuer(context)
	require.NoError(t, err)
	return directory, issuer
}

// readTree returns the content of each file under directory, and checks that all are private.
func readTree(t *testing.T, directory string) map[string]string {
	t.Helper()
	contents := map[string]string{}
	require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		require.NoError(t, err)
		information, err := entry.Info()
		require.NoError(t, err)
		if information.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s has mode %s", path, information.Mode())
		}
		if !entry.IsDir() {
			var content []byte
			content, err = os.ReadFile(filepath.Join(directory, path))
			contents[path] = string(content)
		}
		return err
	}))
	return contents
}

func loadBundle(t *testing.T, directory string) (*config.Process, pki.Identity) {
	t.Helper()
	process, err := config.LoadProcess(filepath.Join(directory, ConfigFileName))
	require.NoError(t, err)
	credentials, err := pki.Load(process.TLS)
	require.NoError(t, err)
	return process, credentials.GetIdentity()
}

func TestBundlesAreSelfContained(t *testing.T) {
	directory, _ := initSample(t)
	authorityKey := readTree(t, directory)["authority/key.pem"]
	for name, role := range map[string]pki.Role{"main-1": pki.RoleNode, "witness-5": pki.RoleWitness} {
		moved := filepath.Join(t.TempDir(), "moved")
		require.NoError(t, os.Rename(filepath.Join(directory, name), moved))
		process, identity := loadBundle(t, moved)
		if identity.Name != name || identity.Role != role || identity.Cluster != process.Cluster || len(process.Witnesses) != 5 {
			t.Errorf("%s has %+v and %+v", name, process, identity)
		}
		if hasData(moved, moved) != (role == pki.RoleWitness) {
			t.Errorf("%s: expected initial data on witnesses only", name)
		}
		if slices.Contains(slices.Collect(maps.Values(readTree(t, moved))), authorityKey) {
			t.Errorf("%s contains the authority's key", name)
		}
	}
}

func TestInitNeverOverwrites(t *testing.T) {
	directory, _ := initSample(t)
	for _, removed := range []string{"absent", authorityDirectoryName, AdminName, ContextFileName} {
		require.NoError(t, os.RemoveAll(filepath.Join(directory, removed)))
		before := readTree(t, directory)
		_, err := Init(loadSample(t), directory)
		require.ErrorContains(t, err, "already exists")
		if !maps.Equal(readTree(t, directory), before) {
			t.Fatalf("without %s, a second Init changed files", removed)
		}
	}
}

func TestFailedInitLeavesNothing(t *testing.T) {
	for expected, edit := range map[string]func(*config.Topology){
		"history window has no default": func(sample *config.Topology) { sample.Policy.History = topology.HistoryWindow{} },
		"exactly one of":                func(sample *config.Topology) { sample.Policy.History.UntilTrim = true },
		"main-2 has no address":         func(sample *config.Topology) { sample.Nodes[1].Address = "" },
		"already has that name":         func(sample *config.Topology) { sample.Witnesses[0].Name = "main-1" },
		`"authority" is reserved`:       func(sample *config.Topology) { sample.Nodes[1].Name = "authority" },
		`host "a b" of witness-5`:       func(sample *config.Topology) { sample.Witnesses[4].Hosts = []string{"a b"} },
	} {
		sample, directory := loadSample(t), t.TempDir()
		edit(sample)
		_, err := Init(sample, directory)
		require.ErrorContains(t, err, expected)
		if entries, _ := os.ReadDir(directory); len(entries) > 0 {
			t.Errorf("%s: left %v", expected, entries)
		}
	}
}

func TestAddProcessKeepsSettingsAndData(t *testing.T) {
	_, issuer := initSample(t)
	node := config.Node{Name: "east-4", Site: "east", Address: "10.2.0.14:7400", CacheBytes: 1 << 20}
	bundle, err := issuer.AddProcess(pki.RoleNode, node, issuer.context.Witnesses)
	require.NoError(t, err)
	require.NoError(t, writeFile(filepath.Join(bundle.Directory, "data/segment"), []byte("log")))

	issuer.KeepsCertificates = true
	if repeated, err := issuer.AddProcess(pki.RoleNode, node, issuer.context.Witnesses); err != nil || repeated != bundle {
		t.Fatalf("repeating gave %+v, %v; expected %+v", repeated, err, bundle)
	}
	_, err = issuer.AddProcess(pki.RoleNode, config.Node{Name: "east-4", Site: "west", Address: "new.example.org:7400"}, issuer.context.Witnesses[:3])
	require.NoError(t, err)
	process, identity := loadBundle(t, bundle.Directory)
	if identity.Serial == bundle.Serial {
		t.Error("the certificate was kept, although the host changed")
	}
	if process.ListenAddress != "new.example.org:7400" || process.Site != "west" || process.CacheBytes != 1<<20 || len(process.Witnesses) != 3 {
		t.Errorf("the configuration is %+v", process)
	}
	if readTree(t, bundle.Directory)["data/segment"] != "log" {
		t.Error("the data changed")
	}
	_, err = issuer.AddProcess(pki.RoleWitness, node, issuer.context.Witnesses)
	require.ErrorContains(t, err, "is the bundle of a node")
}

func TestClientBundleDoesNotLeadToTheAuthority(t *testing.T) {
	_, issuer := initSample(t)
	bundle, err := issuer.AddClient(pki.RoleReader, "app", issuer.GetBundleDirectory("app"))
	require.NoError(t, err)
	context, err := config.LoadContext(bundle.Path)
	require.NoError(t, err)
	if _, err := OpenIssuer(context); !errors.Is(err, ErrNoAuthority) {
		t.Errorf("error is %v, expected ErrNoAuthority", err)
	}
	_, err = issuer.AddClient(pki.RoleReader, "main-1", issuer.GetBundleDirectory("main-1"))
	require.ErrorContains(t, err, "is not empty")
}

func TestRenewReplacesTheKeyAndKeepsTheHosts(t *testing.T) {
	_, issuer := initSample(t)
	directory := issuer.GetBundleDirectory("main-1")
	before := readTree(t, directory)
	_, previous := loadBundle(t, directory)
	renewed, err := issuer.Renew(directory, []string{"log.example.org"})
	require.NoError(t, err)
	_, hosts, err := issuer.readBundle(directory)
	require.NoError(t, err)
	if expected := []string{"log.example.org", "main-1", "10.1.0.11"}; !slices.Equal(hosts, expected) {
		t.Errorf("hosts are %q, expected %q", hosts, expected)
	}
	if _, current := loadBundle(t, directory); renewed.Serial != current.Serial || renewed.ReplacedSerial != previous.Serial ||
		readTree(t, directory)["tls/key.pem"] == before["tls/key.pem"] {
		t.Errorf("renewed %+v as %+v, expected a new serial and key", previous, renewed)
	}

	_, otherIssuer := initSample(t)
	_, err = otherIssuer.Renew(directory, nil)
	require.ErrorContains(t, err, "belongs to cluster")
}

func TestInstallNeverOverwritesData(t *testing.T) {
	_, issuer := initSample(t)
	source, state, owner := issuer.GetBundleDirectory("witness-1"), t.TempDir(), Owner{UserID: os.Getuid(), GroupID: os.Getgid()}
	installed, err := Install(source, state, owner)
	require.NoError(t, err)
	expected := readTree(t, source)
	if installed.Role != pki.RoleWitness || installed.Renewed || !maps.Equal(readTree(t, installed.Directory), expected) {
		t.Fatalf("installed %+v, expected a copy of the bundle", installed)
	}
	for path := range expected {
		if strings.HasPrefix(path, "data/") {
			require.NoError(t, writeFile(filepath.Join(installed.Directory, path), []byte("live")))
		}
	}

	for _, isRenewal := range []bool{true, false} {
		_, err = issuer.Renew(source, nil)
		require.NoError(t, err)
		for path, content := range readTree(t, source) {
			if expected[path] = content; strings.HasPrefix(path, "data/") {
				expected[path] = "live"
			}
		}
		if !isRenewal { // A new system disk beside the old data disk.
			require.NoError(t, os.Remove(filepath.Join(installed.Directory, ConfigFileName)))
		}
		installed, err = Install(source, state, owner)
		if err != nil || installed.Renewed != isRenewal || !maps.Equal(readTree(t, installed.Directory), expected) {
			t.Fatalf("installed %+v, %v; expected the new certificate and the live data", installed, err)
		}
	}

	_, otherIssuer := initSample(t)
	_, err = Install(otherIssuer.GetBundleDirectory("witness-1"), state, owner)
	require.ErrorContains(t, err, "move that directory away")
}

func TestSampleKeepsItsPolicyAfterTheLossOfAnySite(t *testing.T) {
	cluster, err := Init(loadSample(t), filepath.Join(t.TempDir(), "cluster"))
	require.NoError(t, err)
	for index := range cluster.Genesis.CommitSet {
		cluster.Genesis.CommitSet[index].Boot = "running"
	}
	for site, expected := range map[string]topology.SiteLossOutcome{
		"main": topology.OutcomeNeedsOverride, "east": topology.OutcomeContinues, "west": topology.OutcomeContinues,
	} {
		prediction := cluster.Genesis.PredictSiteLoss(site, func(string) bool { return true }, nil, false, nil)
		if prediction.Outcome != expected || prediction.SyncStandbys != nil {
			t.Errorf("without %s, the prediction is %+v, expected %s with the same policy", site, prediction, expected)
		}
	}
}
