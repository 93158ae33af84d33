package config

import (
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/units"
)

const processText = `cluster = "C"
name = "main-1"
site = "main"
address = "10.0.0.1:7400"
data_directory = "data"
cache_bytes = "1gb"
reserve_bytes = 1_024

[tls]
authority = "/etc/ssl/root.pem"
certificate = "tls/certificate.pem"
key = "../key.pem"

[[witnesses]]
name = "witness-1"
address = "[::1]:7401"
`

const topologyText = `[policy]
history_age = "7d"

[[nodes]]
name = "main-1"
site = "main"

[[witnesses]]
name = "witness-1"
site = "east"
`

func writeTestFile(t testing.TB, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file.toml")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func requireEqual(t *testing.T, actual any, err error, expected any) {
	t.Helper()
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("actual %+v, %v\nexpected %+v", actual, err, expected)
	}
}

func TestLoadProcessAsEditorsSaveIt(t *testing.T) {
	for _, content := range []string{processText, "\ufeff" + strings.ReplaceAll(processText, "\n", "\r\n")} {
		path := writeTestFile(t, content)
		directory := filepath.Dir(path)
		actual, err := LoadProcess(path)
		requireEqual(t, actual, err, &Process{
			Cluster: "C", Name: "main-1", Site: "main", Address: "10.0.0.1:7400", ListenAddress: "10.0.0.1:7400",
			DataDirectory: directory + "/data", CacheBytes: 1e9, ReserveBytes: 1024, ArchiveSettingsPath: directory + "/archive.toml",
			TLS:       pki.Files{Authority: "/etc/ssl/root.pem", Certificate: directory + "/tls/certificate.pem", Key: filepath.Dir(directory) + "/key.pem"},
			Witnesses: []wire.Endpoint{{Name: "witness-1", Address: "[::1]:7401"}},
		})
	}
}

func TestEncodedFilesFollowTheirDirectory(t *testing.T) {
	endpoints := []wire.Endpoint{{Name: "witness-1", Address: "w:1"}}
	makeFiles := func(directory string) (*Process, *Context) {
		files := pki.Files{Authority: "/etc/root.pem", Certificate: directory + "/it's \"é\".pem", Key: directory + "/tls/key.pem"}
		return &Process{
			Cluster: "C", Name: "n", Site: "s", Address: "a:1", ListenAddress: ":1", HealthAddress: ":2", Proxy: "socks5://e:3",
			DataDirectory: directory + "/data", TLS: files, Witnesses: endpoints, CacheBytes: 1025, ReserveBytes: units.GiB, MaxConnections: 7,
			ArchiveSettingsPath: directory + "/archive.toml",
		}, &Context{Cluster: "C", AuthorityDirectory: directory + "/authority", TLS: files, Witnesses: endpoints}
	}
	process, context := makeFiles("/cluster")

	content, err := process.Encode("/cluster/config.toml")
	requireEqual(t, nil, err, nil)
	path := writeTestFile(t, string(content))
	expectedProcess, _ := makeFiles(filepath.Dir(path))
	process, err = LoadProcess(path)
	requireEqual(t, process, err, expectedProcess)

	content, err = context.Encode("/cluster/context.toml")
	requireEqual(t, nil, err, nil)
	path = writeTestFile(t, string(content))
	_, expectedContext := makeFiles(filepath.Dir(path))
	context, err = LoadContext(path)
	requireEqual(t, context, err, expectedContext)
}

func TestSampleTopology(t *testing.T) {
	const path = "../../packaging/topology.toml"
	sample, err := LoadTopology(path)
	requireEqual(t, nil, err, nil)
	requireEqual(t, sample.Policy, nil, topology.NewPolicy(topology.HistoryWindow{Bytes: 500 * units.GiB}))
	requireEqual(t, sample.Nodes[6], nil, Node{
		Name: "west-1", Site: "west", Address: "10.3.0.11:7400", AsyncOnly: true, History: &topology.HistoryWindow{Age: 30 * units.Day},
	})
	requireEqual(t, sample.Links[1], nil, Link{Sites: [2]string{"main", "west"}, RoundTrip: 40 * time.Millisecond})

	// The commented settings must be valid, and those that claim to be defaults must be so.
	content, err := os.ReadFile(path)
	requireEqual(t, nil, err, nil)
	uncommented, err := LoadTopology(writeTestFile(t, regexp.MustCompile(`(?m)^# (\w+ = )`).ReplaceAllString(string(content), "$1")))
	requireEqual(t, nil, err, nil)
	uncommented.Policy.History, uncommented.Policy.MaxHoldBytes = sample.Policy.History, 0
	requireEqual(t, uncommented.Policy, nil, sample.Policy)
	requireEqual(t, sample.FailureTimeout, nil, topology.DefaultFailureTimeout)
	requireEqual(t, uncommented.FailureTimeout, nil, sample.FailureTimeout)
	requireEqual(t, uncommented.Nodes[0].Hosts, nil, []string{"log.example.org"})
}

func TestErrorsNameTheFileAndTheCause(t *testing.T) {
	loadProcess := func(path string) error { _, err := LoadProcess(path); return err }
	loadTopology := func(path string) error { _, err := LoadTopology(path); return err }
	loadContext := func(path string) error { _, err := LoadContext(path); return err }
	editProcess := func(old, replacement string) string { return strings.Replace(processText, old, replacement, 1) }
	editTopology := func(old, replacement string) string { return strings.Replace(topologyText, old, replacement, 1) }
	for _, test := range []struct {
		load              func(string) error
		content, expected string
	}{
		{loadProcess, editProcess("cache_bytes", "cache_byte"), `:6: unknown key "cache_byte"; expected one of version, cluster, name`},
		{loadProcess, editProcess("key =", "private_key ="), `:12: unknown key "tls.private_key"; expected one of authority, certificate, key`},
		{loadProcess, processText + "max_connections = 5\n", `:17: unknown key "witnesses.max_connections"; expected one of name, address`},
		{loadProcess, editProcess("1gb", "1 gig"), `:6:15: invalid size "1 gig"`},
		{loadProcess, editProcess("1_024", "-1"), `invalid size "-1"`},
		{loadProcess, editProcess(`"1gb"`, "1gb"), `:6:`},
		{loadProcess, editProcess(`"main"`, "1"), `:3:8: `},
		{loadProcess, editProcess(":7400", ""), `address "10.0.0.1" must have the form HOST:PORT`},
		{loadProcess, editProcess(`data_directory = "data"`, ""), `missing key "data_directory"`},
		{loadProcess, "listen_address = \"7400\"\n" + processText, `listen_address "7400" must have the form`},
		{loadProcess, "version = 2\nnew_key = 1\n" + processText, "has format version 2, but this build reads version 1"},
		{loadProcess, "\xff\xfec\x00", "is not UTF-8 text"},
		{loadProcess, strings.Repeat("#", maxFileBytes+1), "exceeds the limit of 1 MiB"},
		{loadTopology, editTopology(`"7d"`, "7"), `invalid duration "7"`},
		{loadTopology, editTopology("[[nodes]]", "[[node]]"), `:4: unknown key "node"; expected one of version, policy, nodes`},
		{loadTopology, topologyText + "sync_eligible = true\n", `:11: unknown key "witnesses.sync_eligible"`},
		{loadTopology, editTopology("main-1", "../main-1"), `[[nodes]] entry 1: name "../main-1"`},
		{loadTopology, editTopology(`site = "main"`, "site = \"main\"\nhistory = \"6M\""), `history "6M"`},
		{loadTopology, topologyText + "[[links]]\nsites = [\"main\", \"eats\"]\n", `sites is ["main" "eats"]`},
		{loadTopology, editTopology(`"7d"`, "\"7d\"\nHistory_Age = \"1d\""), `"History_Age" and "history_age" are the same key`},
		{loadTopology, editTopology(`"7d"`, "\"7d\"\nrecovery_window = 35"), "expected text in double quotes"},
		{loadTopology, editTopology(`"7d"`, "\"7d\"\nsync_sites = \"2\""), "expected a number without quotes"},
		{loadTopology, editTopology(`"7d"`, "“7d”"), "has a curly quote"},
		{loadTopology, editTopology(`"7d"`, "\"7d\"\narchive_url = \"s3://bucket/ehr/ \""), "has a space"},
		{loadTopology, editTopology(`site = "main"`, "site = \"main\"\naddress = \"host:07400\""), "no zero before its port"},
		{loadTopology, "", "found 0 [[nodes]]"},
		{loadContext, `cluster = "C"`, "expected at least one [[nodes]] or [[witnesses]]"},
	} {
		path := writeTestFile(t, test.content)
		if err := test.load(path); err == nil || !strings.HasPrefix(err.Error(), path) || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error is %v, expected the path and %q", err, test.expected)
		}
	}
}

func TestFindContextPath(t *testing.T) {
	t.Setenv(ContextVariable, "")
	requireEqual(t, FindContextPath(""), nil, ".epochlog/context.toml")
	t.Setenv(ContextVariable, "variable.toml")
	requireEqual(t, FindContextPath(""), nil, "variable.toml")
	requireEqual(t, FindContextPath("flag.toml"), nil, "flag.toml")
}

// FuzzLoad checks that any content gives an error that names the file, or a usable result.
func FuzzLoad(f *testing.F) {
	f.Add(processText)
	f.Add(topologyText + "[[links]]\nsites = [\"main\", \"east\"]\nround_trip = \"1ms\"\n")
	f.Add("cluster = 'C'\ntls = { authority = 'a', certificate = 'c', key = 'k' }\nnodes = [{ name = 'n', address = 'a:1' }]")
	f.Fuzz(func(t *testing.T, content string) {
		path := writeTestFile(t, content)
		process, processError := LoadProcess(path)
		_, topologyError := LoadTopology(path)
		_, contextError := LoadContext(path)
		for _, err := range []error{processError, topologyError, contextError} {
			if err != nil && !strings.HasPrefix(err.Error(), path) {
				t.Errorf("error %q does not name the file", err)
			}
		}
		if processError == nil {
			_, err := process.Encode(path)
			requireEqual(t, nil, err, nil)
		}
	})
}

func TestPolicyWordsAndUnitsIgnoreTheirSpelling(t *testing.T) {
	values := "\"48 hours\"\narchive_age = \"Forever\"\narchive_on_full = \"Gap\"\narchive_key = \"None\"\nrecovery_window = \"5w\""
	loaded, err := LoadTopology(writeTestFile(t, strings.Replace(topologyText, `"7d"`, values, 1)))
	if err != nil {
		t.Fatal(err)
	}
	requireEqual(t, loaded.Policy.Archive, nil, topology.ArchivePolicy{AllowsGap: true, RecoveryWindow: 35 * 24 * time.Hour})
	requireEqual(t, loaded.Policy.History.Age, nil, 48*time.Hour)
}
