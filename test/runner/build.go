package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

const (
	// harnessSuffix ends the import path of the package that starts clusters, and has the flag -binary.
	harnessSuffix  = "/clustertest"
	productPackage = "./cmd/epochlog"
)

// testNamePattern matches the lines of -test.list that -test.run can select.
var testNamePattern = regexp.MustCompile(`(?m)^(Test|Example|Fuzz)\S*$`)

type testPackage struct {
	// These fields come from go list.
	ImportPath, Dir                                      string
	TestGoFiles, XTestGoFiles, TestImports, XTestImports []string

	// name is the directory, relative to the module.
	name, binaryPath string
	testNames        []string
}

func (p *testPackage) usesHarness() bool {
	return slices.ContainsFunc(slices.Concat(p.TestImports, p.XTestImports), func(name string) bool { return strings.HasSuffix(name, harnessSuffix) })
}

// build holds the binaries of one target.
type build struct {
	target
	moduleDirectory, outputDirectory string
	packages                         []*testPackage
}

// prepareJobs builds the target that suites share. After a failure, it still returns the jobs of the packages that were built.
func (r *runner) prepareJobs(ctx context.Context, suites []suite) (jobs []*job) {
	b := &build{target: suites[0].target, moduleDirectory: filepath.Join(r.rootDirectory, suites[0].Module)}
	outcome := r.report.startResult(fmt.Sprintf("build %s -race=%t", filepath.Clean(b.Module), b.UsesRace))
	outcome.isSetup = true
	err := b.run(ctx, r.workDirectory, outcome)
	for _, planned := range suites {
		if !slices.ContainsFunc(b.packages, func(p *testPackage) bool {
			return slices.ContainsFunc(p.testNames, func(name string) bool { return planned.hasTest(p.name, name) })
		}) {
			err = errors.Join(err, fmt.Errorf("the suite %q has no test", planned.Name))
		}
		for _, built := range b.packages {
			jobs = append(jobs, r.createJobs(planned, built, b.getProductPath())...)
		}
	}
	for _, built := range b.packages {
		for _, name := range built.testNames {
			outcome.builtTests = append(outcome.builtTests, built.name+" "+name)
		}
	}
	outcome.err = err
	r.report.add(outcome)
	return jobs
}

func (b *build) getProductPath() string { return filepath.Join(b.outputDirectory, "epochlog") }

func (b *build) run(ctx context.Context, workDirectory string, outcome *result) (err error) {
	if b.outputDirectory, err = os.MkdirTemp(workDirectory, "build"); err != nil {
		return err
	}
	runGo := func(subcommand string, arguments ...string) ([]byte, error) {
		command := exec.CommandContext(ctx, "go", append([]string{subcommand, fmt.Sprintf("-race=%t", b.UsesRace)}, arguments...)...)
		command.Dir = b.moduleDirectory
		output, err := readOutput(command)
		outcome.addCPUTime(command.ProcessState)
		return output, err
	}
	listing, err := runGo("list", "-e", "-json", "./...")
	if err == nil {
		err = b.parsePackages(listing)
	}
	if err != nil {
		return err
	}
	// One go command compiles each dependency once, but refuses two packages with the same last element.
	// The plans run go vet themselves, and DWARF would double the time of each link.
	var batches [][]string
	countsByElement := map[string]int{}
	for _, listed := range b.packages {
		element := path.Base(listed.ImportPath)
		index := countsByElement[element]
		countsByElement[element]++
		if index == len(batches) {
			batches = append(batches, []string{"-c", "-vet=off", "-ldflags=-w", "-o", fmt.Sprintf("%s/%d/", b.outputDirectory, index)})
		}
		batches[index] = append(batches[index], listed.ImportPath)
		listed.binaryPath = fmt.Sprintf("%s/%d/%s.test", b.outputDirectory, index, element)
	}
	for _, arguments := range batches {
		_, batchErr := runGo("test", arguments...)
		err = errors.Join(err, batchErr)
	}
	if slices.ContainsFunc(b.packages, (*testPackage).usesHarness) {
		_, productErr := runGo("build", "-buildvcs=false", "-o", b.getProductPath(), productPackage)
		err = errors.Join(err, productErr)
	}
	return errors.Join(err, b.listTests(ctx))
}

func (b *build) parsePackages(listing []byte) error {
	for decoder := json.NewDecoder(bytes.NewReader(listing)); decoder.More(); {
		listed := new(testPackage)
		err := decoder.Decode(listed)
		if err == nil {
			listed.name, err = filepath.Rel(b.moduleDirectory, listed.Dir)
		}
		if err != nil {
			return fmt.Errorf("parse the output of go list: %w", err)
		}
		if len(listed.TestGoFiles)+len(listed.XTestGoFiles) > 0 {
			b.packages = append(b.packages, listed)
		}
	}
	return nil
}

func (b *build) listTests(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(8)
	errs := make([]error, len(b.packages))
	for index, built := range b.packages {
		group.Go(func() error {
			command := exec.CommandContext(ctx, built.binaryPath, "-test.list=.")
			command.Dir, command.Env = built.Dir, append(os.Environ(), "GORACE=atexit_sleep_ms=0")
			output, err := readOutput(command)
			built.testNames = testNamePattern.FindAllString(string(output), -1)
			if err == nil && len(built.testNames) == 0 && !bytes.Contains(output, []byte("Benchmark")) {
				err = fmt.Errorf("%s has test files but lists no test; does its TestMain call Run?", built.name)
			}
			errs[index] = err
			return nil
		})
	}
	return errors.Join(group.Wait(), errors.Join(errs...))
}

// readOutput returns stdout. Its error has all that the command printed.
func readOutput(command *exec.Cmd) ([]byte, error) {
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%.200s: %w\n%s%s", command, err, output, &stderr)
	}
	return output, nil
}
