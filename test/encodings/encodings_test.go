// Package encodings compares all that nodes and witnesses send or store with a golden file for each cluster version.
package encodings

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/version"
)

var updatesGoldens = flag.Bool("update", false, "rewrite the golden file of each cluster version above version.LastFrozen")

const (
	unreleasedAdvice = `No published release has this version, so its encodings may change. Run:

    go test ./test/encodings -update`

	frozenAdvice = `A published release has this version, so the change needs a gate:

  1. In internal/protocol/version/gates.go, set releaseVersion to LastFrozen + 1, if it is not yet.
  2. Add a Gate there, and its row of Gates. Since is the new version, and Additions names each added field, constant and method.
  3. Write the new form only if the gate's IsOpen accepts the active version, and read both forms. A new field needs omitempty or omitzero.
  4. Run: go test ./test/encodings -update

If you only renamed a Go identifier, edit the golden file by hand. See docs/operating/upgrades.md.`
)

// entrySet maps the name of a field, constant or sample to its encoding.
type entrySet map[string]string

func (e entrySet) formatLines() (lines []string) {
	for _, name := range slices.Sorted(maps.Keys(e)) {
		lines = append(lines, name+" "+e[name]+"\n")
	}
	return lines
}

// describeEncodings returns what this build writes at the cluster version active.
func describeEncodings(t *testing.T, active version.Cluster) entrySet {
	declared, err := loadDeclarations()
	require.NoError(t, err)
	entries := maps.Clone(declared.entries)
	entries.addBinarySamples(active)
	entries.addTextSamples(t)
	entries.addPostgresSamples()
	entries.addDirectorySamples(t, active)
	for _, gate := range version.Gates {
		if gate.Since > active {
			maps.DeleteFunc(entries, func(name, _ string) bool { return slices.Contains(gate.Additions, name) })
		}
	}
	return entries
}

// describeDifference returns "" if the golden file of active has the lines actual.
func describeDifference(active, lastFrozen version.Cluster, golden string, actual []string) string {
	var report strings.Builder
	addLines := func(prefix string, lines, others []string) {
		for _, line := range lines {
			if _, isFound := slices.BinarySearch(others, line); !isFound {
				report.WriteString(prefix + line)
			}
		}
	}
	expected, actual := slices.Sorted(strings.Lines(golden)), slices.Sorted(slices.Values(actual))
	addLines("- ", expected, actual)
	addLines("+ ", actual, expected)
	if report.Len() == 0 {
		return ""
	}
	advice := unreleasedAdvice
	if active <= lastFrozen {
		advice = frozenAdvice
	}
	return fmt.Sprintf("the encodings of cluster version %d have changed:\n\n%s\n%s", active, &report, advice)
}

func TestEncodingsMatchTheGoldenFileOfEachSupportedVersion(t *testing.T) {
	supported := version.GetSupported()
	for active := supported.Oldest; active <= supported.Newest && !version.GateRehearsalAck.IsOpen(active); active++ {
		path, actual := fmt.Sprintf("testdata/version-%d.txt", active), describeEncodings(t, active).formatLines()
		if *updatesGoldens && active > version.LastFrozen {
			require.NoError(t, os.WriteFile(path, []byte(strings.Join(actual, "")), 0o644))
		}
		golden, _ := os.ReadFile(path) // A missing file differs in every line.
		if difference := describeDifference(active, version.LastFrozen, string(golden), actual); difference != "" {
			t.Error(difference)
		}
	}
}

// The build tag nextversion makes the real changes that this test needs.
func TestChangeWithoutAGateIsReportedWithTheSteps(t *testing.T) {
	if !version.GateRehearsalAck.IsReadable() {
		golden := "a.field field uint64\n"
		difference := describeDifference(1, 1, golden, []string{golden, "a.other field string\n"})
		require.Equal(t, "the report", strings.HasSuffix(difference, "\n\n+ a.other field string\n\n"+frozenAdvice), true)
		return
	}
	active := version.Newest - 1
	golden := strings.Join(describeEncodings(t, active).formatLines(), "")
	difference := describeDifference(active, active, golden, describeEncodings(t, version.Newest).formatLines())
	changes := []string{"wire.Ack.AppendFrame", "rehearsal_epoch", "rehearsal_term", "rehearsal_version", "data/metadata"}
	for _, expected := range append(changes, frozenAdvice) {
		if !strings.Contains(difference, expected) {
			t.Errorf("the report lacks %q:\n%s", expected, difference)
		}
	}
}

func TestAdditionsOfGatesExistAndCanBeOmitted(t *testing.T) {
	entries := describeEncodings(t, version.Newest)
	for index, gate := range version.Gates {
		for _, name := range gate.Additions {
			switch entry := entries[name]; {
			case !version.Gate(index).IsReadable():
			case entry == "":
				t.Errorf("gate %d names the addition %s, which does not exist", index, name)
			case strings.HasPrefix(entry, "field ") && !strings.Contains(entry, " omit"):
				t.Errorf("the field %s of gate %d needs omitempty or omitzero, or it is written at every version", name, index)
			}
		}
	}
}

func TestEveryBinaryTypeHasASample(t *testing.T) {
	declared, err := loadDeclarations()
	require.NoError(t, err)
	for _, name := range declared.binaryTypes {
		if !slices.ContainsFunc(binaryValues, func(value any) bool { return formatValueType(value) == name }) {
			t.Errorf("add a value of %s to binaryValues in samples_test.go, and run: go test ./test/encodings -update", name)
		}
	}
}
