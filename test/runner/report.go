package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	slowestJobCount  = 20
	progressJobCount = 100
	// A failed test prints its message first, and then the end of each process's log.
	maxHeadLineCount = 300
	maxTailLineCount = 1000
	// summaryLineCount lines of each failure are repeated last, for a reader who has only the end of the output.
	summaryLineCount = 12
)

type report struct {
	startedAt time.Time

	mutex   sync.Mutex
	output  io.Writer
	results []*result
}

func newReport(output io.Writer) *report { return &report{startedAt: time.Now(), output: output} }

func (r *report) startResult(name string) *result { return &result{name: name, startedAt: time.Now()} }

func (r *report) printStage(description string) {
	fmt.Fprintf(r.output, "=== %.0f s: %s\n", time.Since(r.startedAt).Seconds(), description)
}

// add prints a failure at once, and in one piece.
func (r *report) add(outcome *result) {
	outcome.duration = cmp.Or(outcome.duration, time.Since(outcome.startedAt))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.results = append(r.results, outcome)
	switch {
	case outcome.err != nil:
		fmt.Fprintf(r.output, "FAIL %s (%s)\n%v\n%s", outcome.name, outcome.measurement, outcome.err,
			shortenText(outcome.output, maxHeadLineCount, maxTailLineCount))
	case !outcome.isMeasured:
		fmt.Fprintf(r.output, "ok   %s (%s)\n", outcome.name, outcome.measurement)
	case len(outcome.skippedTests) > 0:
		fmt.Fprintf(r.output, "skip %s: %.200s\n", outcome.name, strings.Join(outcome.skippedTests, ", "))
	}
	if len(r.results)%progressJobCount == 0 {
		r.printStage(fmt.Sprintf("%d jobs have ended", len(r.results)))
	}
}

// failIdleTests adds a failure if a test that optional does not match was skipped in every suite, or selected by none.
func (r *report) failIdleTests(optional *regexp.Regexp) {
	var idle []string
	hasRun := map[string]bool{}
	for _, outcome := range r.results {
		idle = append(idle, outcome.builtTests...)
		for _, name := range slices.Concat(outcome.passedTests, outcome.failedTests) {
			hasRun[outcome.packageName+" "+name] = true
		}
	}
	slices.Sort(idle)
	if idle = slices.DeleteFunc(slices.Compact(idle), func(name string) bool { return hasRun[name] || optional.MatchString(name) }); len(idle) > 0 {
		outcome := r.startResult("coverage of the suites")
		outcome.err = fmt.Errorf("no suite has run %d tests: %.2000s", len(idle), strings.Join(idle, ", "))
		r.add(outcome)
	}
}

// printSummary returns an error if a job has failed, or if only the setup has run.
func (r *report) printSummary(coreCount int) error {
	slices.SortFunc(r.results, func(a, b *result) int { return cmp.Compare(b.duration, a.duration) })
	r.printStage("the slowest jobs")
	var cpuTime time.Duration
	var passedCount, skippedCount int
	var failures []*result
	for index, outcome := range r.results {
		if index < slowestJobCount {
			fmt.Fprintf(r.output, "%s (%s)\n", outcome.name, outcome.measurement)
		}
		cpuTime, passedCount, skippedCount = cpuTime+outcome.cpuTime, passedCount+len(outcome.passedTests), skippedCount+len(outcome.skippedTests)
		if outcome.err != nil {
			failures = append(failures, outcome)
		}
	}
	fmt.Fprintf(r.output, "=== %.0f s of CPU time, which take at least %.0f s on %d cores\n", cpuTime.Seconds(), cpuTime.Seconds()/float64(coreCount), coreCount)
	failedCount := 0
	for _, outcome := range failures {
		failedCount += max(1, len(outcome.failedTests))
		fmt.Fprintf(r.output, "FAILED %s\n%s", outcome.name, shortenText(fmt.Sprintf("%v\n%s", outcome.err, outcome.output), summaryLineCount, 0))
		if outcome.logDirectory != "" {
			fmt.Fprintf(r.output, "logs: %s\n", outcome.logDirectory)
		}
	}
	fmt.Fprintf(r.output, "%d passed, %d failed, %d skipped\n", passedCount, failedCount, skippedCount)
	if len(failures) > 0 {
		return fmt.Errorf("%d of %d jobs failed", len(failures), len(r.results))
	}
	if !slices.ContainsFunc(r.results, func(outcome *result) bool { return !outcome.isSetup }) {
		return errors.New("-run matches no command or test")
	}
	return nil
}

// shortenText keeps the first headLineCount and the last tailLineCount lines.
func shortenText(text string, headLineCount, tailLineCount int) string {
	lines := strings.Split(strings.TrimSuffix(text, "\n"), "\n")
	if omittedCount := len(lines) - headLineCount - tailLineCount; omittedCount > 0 {
		lines = slices.Replace(lines, headLineCount, headLineCount+omittedCount, fmt.Sprintf("... %d lines omitted", omittedCount))
	}
	return strings.Join(lines, "\n") + "\n"
}
