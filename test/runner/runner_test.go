package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/txtar"

	"github.com/epochlog/epochlog/internal/affinity"
	"github.com/epochlog/epochlog/internal/lab/require"
)

// fixture is the module of testdata/module.txtar.
type fixture struct {
	options
	t                  *testing.T
	temporaryDirectory string
}

func newFixture(t *testing.T, planText string) *fixture {
	root := t.TempDir()
	archive, err := txtar.ParseFile("testdata/module.txtar")
	require.NoError(t, err)
	require.NoError(t, txtar.Write(archive, root))
	f := &fixture{t: t, temporaryDirectory: t.TempDir(), options: options{
		rootDirectory: root, planPath: filepath.Join(root, "plan.toml"),
		filter: regexp.MustCompile(""), cores: affinity.ListCores(),
	}}
	require.NoError(t, os.WriteFile(f.planPath, []byte("timeout_seconds = 300\nheadroom = 2\n"+planText), 0o600))
	t.Setenv("TMPDIR", f.temporaryDirectory)
	return f
}

func (f *fixture) run() (string, error) {
	var output strings.Builder
	err := runPlan(f.t.Context(), f.options, &output)
	return output.String(), err
}

func (f *fixture) listFiles(pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(f.temporaryDirectory, pattern))
	require.NoError(f.t, err)
	return paths
}

func expectMatches(t *testing.T, output string, patterns ...string) {
	t.Helper()
	for _, pattern := range patterns {
		if !regexp.MustCompile("(?m)" + pattern).MatchString(output) {
			t.Errorf("the output does not match %q:\n%s", pattern, output)
		}
	}
}

const passingPlan = `
exclusive = 'TestSecond'
[[command]]
name = "setup"
arguments = ["touch", "installed"]
setup = true
[[suite]]
name = "good"
run = '^good/'
path_prefix = "$RUNNER_TEST_PREFIX/bin"
[[suite]]
name = "split"
run = '^good/a/unit (Fuzz|Example)'
cpu_bound = true
cores_per_test = 1
`

func TestPassingRunRunsEachTestOnceAndLeavesNoFile(t *testing.T) {
	f := newFixture(t, passingPlan)
	f.updatesDurations = true
	t.Setenv("RUNNER_TEST_PREFIX", "/prefix")
	require.NoError(t, os.WriteFile(f.getDurationsPath(), []byte("1.0\t1.0\tdeleted job\n"), 0o600))
	output, err := f.run()
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	expectMatches(t, output, `^8 passed, 0 failed, 1 skipped$`, `: 3 jobs from the queue$`, `: 1 exclusive jobs$`)
	calls, err := os.ReadFile(filepath.Join(f.rootDirectory, "good/cluster/calls"))
	require.NoError(t, err)
	require.Equal(t, "the calls", string(calls), "TestFirst\nTestSecond\n")
	require.Equal(t, "the number of files left", len(f.listFiles("*")), 0)

	saved, err := loadDurations(f.getDurationsPath())
	require.NoError(t, err)
	if _, found := saved["good good/cluster TestFirst"]; !found || len(saved) != 6 {
		t.Fatalf("the durations are %v, expected those of the 6 jobs", saved)
	}
}

func TestFilterSelectsTestsAndKeepsTheSetup(t *testing.T) {
	f := newFixture(t, passingPlan+"[[command]]\nname = 'other'\narguments = ['false']")
	f.filter = regexp.MustCompile("^good good/a/unit Example")
	output, err := f.run()
	require.NoError(t, err)
	expectMatches(t, output, `^ok   setup`, `^1 passed, 0 failed, 0 skipped$`)

	f.filter = regexp.MustCompile("TestThatDoesNotExist")
	_, err = f.run()
	require.ErrorContains(t, err, "-run matches no command or test")
}

func TestEveryKindOfFailureIsReported(t *testing.T) {
	f := newFixture(t, `
[[command]]
name = "command"
arguments = ["sh", "-c", "echo message of the command; exit 3"]
[[suite]]
name = "bad"
run = '^bad/'
skip = '^bad/hang'
[[suite]]
name = "timeout"
run = '^bad/hang'
timeout_seconds = 2
[[suite]]
name = "stale"
run = 'TestThatDoesNotExist'
[[suite]]
name = "broken"
module = "broken"
`)
	output, err := f.run()
	require.ErrorContains(t, err, "11 of 11 jobs failed")
	expectMatches(t, output,
		`^FAIL command .*\nexit status 3\nmessage of the command$`,
		`^failed: TestFails, FuzzSeed, Example$`, `message of the subtest`,
		`^FAILED bad bad/panics$`, `^panic: message of the panic`, `have no result: .*TestAfterThePanic$`,
		`^FAILED bad bad/exits\n2 tests have no result: TestExits, TestAfterTheExit$`,
		`^FAILED bad bad/mainfails\nexit status 7$`,
		`^FAILED bad bad/mainskips\n1 tests have no result: TestNeverRuns$`,
		`^FAILED timeout bad/hangs$`, `^FAILED timeout bad/hangsinmain\nkilled after`,
		`^FAILED bad bad/cluster TestWritesAnArtifact$`,
		`the suite "stale" has no test`,
		`undefined: missingFunction`, `nomain has test files but lists no test`,
	)
	if strings.Contains(output, "message of a passing test") {
		t.Errorf("the output has the log of a test that passed:\n%s", output)
	}
	require.Equal(t, "the number of logs", len(f.listFiles("epochlog-ci-logs-*/*/output.log")), 9)
	require.Equal(t, "the number of artifacts", len(f.listFiles("epochlog-ci-logs-*/*/_artifacts/*/node.log")), 1)
}

func TestInvalidPlanIsRefused(t *testing.T) {
	for planText, expected := range map[string]string{
		"[[suite]]\nflag = []": "has an unknown key",
		"[[suite]]\nrun = '('": "missing closing )",
	} {
		_, err := newFixture(t, planText).run()
		require.ErrorContains(t, err, expected)
	}
}

func TestCanceledRunFails(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, runPlan(ctx, newFixture(t, passingPlan).options, new(strings.Builder)), context.Canceled)
}

// The README's command is `go test ./...`, so each module needs suites without flags that leave no package out.
func TestFullPlanRunsEveryPackageWithDefaultFlags(t *testing.T) {
	full, err := loadPlan("../../.ci/full.toml")
	require.NoError(t, err)
	checkedCount := 0
	require.NoError(t, filepath.WalkDir("../..", func(path string, _ os.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		module := filepath.Dir(path)
		for _, err := os.Stat(module + "/go.mod"); err != nil; _, err = os.Stat(module + "/go.mod") {
			module = filepath.Dir(module)
		}
		packageName, _ := filepath.Rel(module, filepath.Dir(path))
		source, err := os.ReadFile(path)
		for _, match := range regexp.MustCompile(`(?m)^func ((?:Test|Example|Fuzz)\w*)`).FindAllStringSubmatch(string(source), -1) {
			checkedCount++
			if !hasDefaultSuite(full, module, packageName, match[1]) {
				return fmt.Errorf("no suite runs %s of %s with the default flags", match[1], path)
			}
		}
		return err
	}))
	require.Equal(t, "the presence of tests", checkedCount > 1000, true)
}

func hasDefaultSuite(full plan, module, packageName, testName string) bool {
	for _, planned := range full.Suites {
		isDefault := len(planned.Flags) == 0 && !planned.UsesRace && planned.PathPrefix == ""
		if isDefault && filepath.Join("../..", planned.Module) == module && planned.hasTest(packageName, testName) {
			return true
		}
	}
	return false
}

func TestWholeRunFailsForATestThatNoSuiteRuns(t *testing.T) {
	f := newFixture(t, "optional = '^bad/'\n[[suite]]\nname = 'unit'\nrun = '^good/a/unit '\n")
	output, err := f.run()
	require.ErrorContains(t, err, "1 of 3 jobs failed")
	expectMatches(t, output, `no suite has run \d+ tests: good/a/unit TestSkips, .*good/cluster TestFirst, good/cluster TestSecond$`)
}
