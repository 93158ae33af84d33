package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// job is one process: a command, the tests of a package, or one test.
type job struct {
	name, packageName, directory string
	arguments, environment       []string
	// testNames must each report a result. A command has none.
	testNames                        []string
	isSetup, isCPUBound, isExclusive bool
	timeoutSeconds                   int
	expectedDuration                 time.Duration
	// coreDemand is the number of cores that the queue reserves.
	coreDemand float64
}

// createJobs gives each test of a package with clusters a process, so that the queue can reserve cores for it.
func (r *runner) createJobs(planned suite, built *testPackage, productPath string) (jobs []*job) {
	prefix := planned.Name + " " + built.name
	names := slices.DeleteFunc(slices.Clone(built.testNames), func(name string) bool {
		return !planned.hasTest(built.name, name) || !r.filter.MatchString(prefix+" "+name)
	})
	var flags []string
	if built.usesHarness() {
		flags = []string{"-binary=" + productPath}
	}
	addJob := func(name string, testNames []string) {
		estimate := r.durations.getEstimate(name)
		created := &job{
			name: name, packageName: built.name, directory: built.Dir, testNames: testNames,
			expectedDuration: estimate.duration, coreDemand: cmp.Or(planned.CoresPerTest, r.plan.Headroom*estimate.getMeanCoreCount()),
			arguments:      slices.Concat([]string{built.binaryPath}, flags, planned.Flags),
			timeoutSeconds: planned.TimeoutSeconds,
			isCPUBound:     planned.IsCPUBound, isExclusive: r.plan.Exclusive != nil && r.plan.Exclusive.MatchString(name),
		}
		if planned.PathPrefix != "" {
			created.environment = []string{"PATH=" + os.ExpandEnv(planned.PathPrefix) + ":" + os.Getenv("PATH")}
		}
		jobs = append(jobs, created)
	}
	if built.usesHarness() || planned.CoresPerTest > 0 {
		for _, name := range names {
			addJob(prefix+" "+name, []string{name})
		}
	} else if len(names) > 0 {
		addJob(prefix, names)
	}
	return jobs
}

var unsafePathCharacters = regexp.MustCompile(`[^\w.-]+`)

// runJob reports the result, and keeps the log and the artifacts only of a failure.
func (r *runner) runJob(ctx context.Context, next *job, cores []int) {
	outcome := r.report.startResult(next.name)
	outcome.isSetup, outcome.isMeasured, outcome.packageName = next.isSetup, len(next.testNames) > 0, next.packageName
	outcome.logDirectory = filepath.Join(r.logDirectory, unsafePathCharacters.ReplaceAllString(next.name, "_"))
	if outcome.err = os.Mkdir(outcome.logDirectory, 0o755); outcome.err == nil {
		logPath := filepath.Join(outcome.logDirectory, "output.log")
		outcome.err = r.runProcess(ctx, next, cores, logPath, outcome)
		outcome.err = errors.Join(outcome.err, outcome.readLog(ctx, logPath, next.testNames))
	}
	if outcome.err == nil || ctx.Err() != nil {
		outcome.err = os.RemoveAll(outcome.logDirectory)
	}
	if ctx.Err() == nil {
		r.report.add(outcome)
	}
}

func (r *runner) runProcess(ctx context.Context, next *job, cores []int, logPath string, outcome *result) (err error) {
	temporaryDirectory, err := os.MkdirTemp(r.workDirectory, "")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(temporaryDirectory) }() // The end of the run reports what cannot be removed.
	if err := os.Chmod(temporaryDirectory, os.ModeSticky|0o777); err != nil {
		return err
	}
	log, err := os.Create(logPath)
	if err != nil {
		return err
	}
	defer log.Close()

	timeout := time.Duration(cmp.Or(next.timeoutSeconds, r.plan.TimeoutSeconds)) * time.Second
	arguments := slices.Concat([]string{"--cpu-list", formatCores(cores)}, next.arguments)
	if len(next.testNames) > 0 {
		arguments = append(arguments, "-test.v=test2json", "-test.paniconexit0", "-test.timeout="+timeout.String(),
			"-test.artifacts", "-test.outputdir="+filepath.Dir(logPath), "-test.run=^("+strings.Join(next.testNames, "|")+")$")
	}
	// A test binary's own timeout comes first and prints the goroutines, but it does not cover TestMain.
	ctx, cancel := context.WithTimeout(ctx, timeout+timeout/10)
	defer cancel()
	process := exec.CommandContext(ctx, "taskset", arguments...)
	process.Dir, process.Stdout, process.Stderr = next.directory, log, log
	process.Env = slices.Concat(process.Environ(), next.environment, []string{"TMPDIR=" + temporaryDirectory})
	// With the kernel's autogroup scheduling, each session gets an equal share of its cores, however many threads it has.
	process.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
	if err := process.Start(); err != nil {
		return err
	}
	err = process.Wait()
	outcome.duration = time.Since(outcome.startedAt)
	outcome.addCPUTime(process.ProcessState)
	_ = syscall.Kill(-process.Process.Pid, syscall.SIGKILL) // It fails unless the job has left a process in its group.
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("killed after %s: %w", outcome.duration.Round(time.Second), ctx.Err())
	}
	return err
}

func formatCores(cores []int) string {
	var numbers []string
	for _, core := range cores {
		numbers = append(numbers, strconv.Itoa(core))
	}
	return strings.Join(numbers, ",")
}
