// Runner runs the checks of a plan, such as .ci/full.toml, on the cores that it is given. See docs/internals/testing.md.
//
// It works in three stages, because a starved process is a fault that no test has injected:
//
//  1. The commands, the builds and the CPU-bound suites share all cores.
//  2. All other tests run from one queue, longest first, each on reserved cores.
//  3. The exclusive tests run last, each alone on a group of cores.
//
// Nothing is retried.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"

	"github.com/epochlog/epochlog/internal/affinity"
)

type options struct {
	// rootDirectory is the base of the plan's relative paths.
	rootDirectory    string
	planPath         string
	filter           *regexp.Regexp
	updatesDurations bool
	cores            []int
	minFreeBytes     int64
}

func (o options) getDurationsPath() string { return strings.TrimSuffix(o.planPath, ".toml") + ".tsv" }

func main() {
	chosen := options{rootDirectory: ".", filter: regexp.MustCompile(""), cores: affinity.ListCores(), minFreeBytes: 10 << 30}
	flag.StringVar(&chosen.planPath, "plan", ".ci/full.toml", "the file with the commands and suites")
	flag.BoolVar(&chosen.updatesDurations, "update-durations", false, "write the time of each job that passes to the plan's .tsv file")
	flag.Func("run", "run only the commands and tests whose name, \"SUITE PACKAGE TEST\", matches this `regexp`", func(text string) (err error) {
		chosen.filter, err = regexp.Compile(text)
		return err
	})
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	var err error
	if flag.NArg() > 0 {
		err = fmt.Errorf("unexpected argument %q; select tests with -run", flag.Arg(0))
	} else {
		err = runPlan(ctx, chosen, os.Stdout)
	}
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "runner:", err)
		os.Exit(1)
	}
}

type runner struct {
	options
	plan      plan
	durations durations
	report    *report
	// workDirectory holds the binaries and each job's TMPDIR. logDirectory outlives a failed run.
	workDirectory, logDirectory string
}

func runPlan(ctx context.Context, chosen options, output io.Writer) (err error) {
	r := &runner{options: chosen, report: newReport(output)}
	if r.rootDirectory, err = filepath.Abs(r.rootDirectory); err != nil {
		return err
	}
	if r.plan, err = loadPlan(r.planPath); err != nil {
		return err
	}
	if r.durations, err = loadDurations(r.getDurationsPath()); err != nil {
		return err
	}
	// The name is short, because the path of a Unix socket is limited to 108 bytes.
	if r.workDirectory, err = os.MkdirTemp("", "ci"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(r.workDirectory)) }()
	if err := os.Chmod(r.workDirectory, 0o755); err != nil { // PostgreSQL does not run as root.
		return err
	}
	if r.logDirectory, err = os.MkdirTemp("", "epochlog-ci-logs-"); err != nil {
		return err
	}
	defer func() { _ = os.Remove(r.logDirectory) }() // It fails if a job has left its logs.

	r.runStages(ctx)
	isWholeRun := r.filter.String() == "" && ctx.Err() == nil
	if isWholeRun && r.plan.Optional != nil {
		r.report.failIdleTests(r.plan.Optional)
	}
	err = errors.Join(context.Cause(ctx), r.report.printSummary(len(r.cores)))
	if r.updatesDurations {
		r.durations.update(r.report.results, isWholeRun)
		err = errors.Join(err, r.durations.save(r.getDurationsPath()))
	}
	return err
}

func (r *runner) runStages(ctx context.Context) {
	exclusive, queued := partitionJobs(r.runFirstStage(ctx), func(prepared *job) bool { return prepared.isExclusive })
	r.report.printStage(fmt.Sprintf("%d jobs from the queue", len(queued)))
	r.runJobs(ctx, queued)
	r.report.printStage(fmt.Sprintf("%d exclusive jobs", len(exclusive)))
	for _, next := range exclusive {
		next.coreDemand = float64(len(r.cores))
	}
	r.runJobs(ctx, exclusive)
}

// runFirstStage returns the jobs of the later stages.
func (r *runner) runFirstStage(ctx context.Context) []*job {
	r.report.printStage("commands, builds and CPU-bound suites")
	var group sync.WaitGroup
	for _, command := range r.plan.Commands {
		if command.IsSetup || r.filter.MatchString(command.Name) {
			group.Go(func() {
				r.runJob(ctx, &job{name: command.Name, directory: r.rootDirectory, arguments: command.Arguments, isSetup: command.IsSetup}, r.cores)
			})
		}
	}
	suitesByTarget := map[target][]suite{}
	for _, planned := range r.plan.Suites {
		suitesByTarget[planned.target] = append(suitesByTarget[planned.target], planned)
	}
	var mutex sync.Mutex
	var remaining []*job
	for _, suites := range suitesByTarget {
		group.Go(func() {
			cpuBound, others := partitionJobs(r.prepareJobs(ctx, suites), func(prepared *job) bool { return prepared.isCPUBound })
			r.runJobs(ctx, cpuBound)
			mutex.Lock()
			defer mutex.Unlock()
			remaining = append(remaining, others...)
		})
	}
	group.Wait()
	return remaining
}

func (r *runner) runJobs(ctx context.Context, jobs []*job) {
	runQueue(ctx, jobs, newPool(r.cores), r.hasFreeSpace, func(next *job, cores []int) { r.runJob(ctx, next, cores) })
}

func partitionJobs(jobs []*job, isMatch func(*job) bool) (matches, others []*job) {
	for _, next := range jobs {
		if isMatch(next) {
			matches = append(matches, next)
		} else {
			others = append(others, next)
		}
	}
	return matches, others
}

func (r *runner) hasFreeSpace() bool {
	var stat syscall.Statfs_t
	return syscall.Statfs(r.workDirectory, &stat) == nil && int64(stat.Bavail)*stat.Bsize >= r.minFreeBytes
}
