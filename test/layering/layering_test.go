// Package layering checks the direction of imports against the package table in
// docs/internals/architecture.md.
package layering

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const modulePrefix = "github.com/epochlog/epochlog/"

// listPackages returns the given `go list` field of each package, without modulePrefix.
func listPackages(t *testing.T, field string, patterns ...string) map[string][]string {
	t.Helper()
	command := exec.Command("go", append([]string{"list", "-f", `{{.ImportPath}} {{join .` + field + ` " "}}`}, patterns...)...)
	command.Dir = "../.."
	output, err := command.Output()
	if err != nil || !strings.Contains(string(output), modulePrefix+"internal/protocol/ids") {
		t.Fatalf("go list printed %q, %v", output, err)
	}
	packages := map[string][]string{}
	for line := range strings.Lines(strings.ReplaceAll(string(output), modulePrefix, "")) {
		words := strings.Fields(line)
		packages[words[0]] = words[1:]
	}
	return packages
}

// readTableRows returns the row index of each package in the table.
func readTableRows(t *testing.T) map[string]int {
	t.Helper()
	page, err := os.ReadFile("../../docs/internals/architecture.md")
	if err != nil {
		t.Fatal(err)
	}
	_, table, _ := strings.Cut(string(page), "| Package | Job |")
	rowIndexes := map[string]int{}
	for index, match := range regexp.MustCompile("(?m)^\\| `([^`]+)` \\|").FindAllStringSubmatch(table, -1) {
		rowIndexes[match[1]] = index
	}
	return rowIndexes
}

func TestImportsPointDownThePackageTable(t *testing.T) {
	rowIndexes := readTableRows(t)
	packages := listPackages(t, "Imports", "./client/...", "./cmd/...", "./internal/...")
	for name, imports := range packages {
		rowIndex, isListed := rowIndexes[name]
		if !isListed {
			t.Errorf("docs/internals/architecture.md has no row for %s", name)
		}
		for _, imported := range imports {
			if importedIndex, isOwn := rowIndexes[imported]; isListed && isOwn && importedIndex < rowIndex {
				t.Errorf("%s imports %s, which is above it in docs/internals/architecture.md", name, imported)
			}
		}
	}
	for name := range rowIndexes {
		if _, exists := packages[name]; !exists {
			t.Errorf("docs/internals/architecture.md lists %s, which does not exist", name)
		}
	}
}

func TestStateMachinesImportNoNetworkOrRandomSource(t *testing.T) {
	forbidden := []string{"context", "crypto/rand", "math/rand/v2", "net", "os", "internal/network/transport", "internal/wait"}
	for name, imports := range listPackages(t, "Imports", "./internal/node/archiver", "./internal/node/authority", "./internal/node/barrier", "./internal/node/dedup", "./internal/node/consumers", "./internal/node/logkind", "./internal/node/backfill", "./internal/node/commitset", "./internal/node/history", "./internal/node/readview", "./internal/node/routing", "./internal/node/replication", "./internal/protocol/placement", "./internal/protocol/producer", "./internal/protocol/session", "./internal/protocol/topology") {
		for _, imported := range imports {
			// Package topology uses net to parse addresses.
			if slices.Contains(forbidden, imported) && (name != "internal/protocol/topology" || imported != "net") {
				t.Errorf("%s imports %s, which the simulator cannot control", name, imported)
			}
		}
	}
}

func TestClientImportsNoServerPackage(t *testing.T) {
	permitted := []string{
		"internal/config", "internal/protocol/ids", "internal/network/pki", "internal/protocol/producer", "internal/protocol/record",
		"internal/protocol/topology", "internal/network/transport", "internal/units", "internal/backoff", "internal/wait", "internal/protocol/wire", "internal/protocol/session", "internal/network/rawio", "internal/network/poller",
		"internal/affinity", "internal/hint", "internal/fastjson", "internal/protocol/version",
	}
	rowIndexes := readTableRows(t)
	for _, imported := range listPackages(t, "Deps", "./client")["client"] {
		_, isOwn := rowIndexes[imported]
		if isOwn && !slices.Contains(permitted, imported) || regexp.MustCompile("raft|prometheus|cobra").MatchString(imported) {
			t.Errorf("package client imports %s", imported)
		}
	}
}

func TestClientBuildsForMacOSAndWindows(t *testing.T) {
	for _, system := range []string{"darwin", "windows"} {
		command := exec.Command("go", "build", "./client")
		command.Dir, command.Env = "../..", append(os.Environ(), "GOOS="+system)
		if output, err := command.CombinedOutput(); err != nil {
			t.Errorf("GOOS=%s go build ./client: %v\n%s", system, err, output)
		}
	}
}
