package main

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"time"
)

// measurement includes the CPU time of the processes that a job has waited for.
type measurement struct{ duration, cpuTime time.Duration }

func (m measurement) String() string {
	return fmt.Sprintf("%.0f s, %.0f s of CPU time", m.duration.Seconds(), m.cpuTime.Seconds())
}

// getMeanCoreCount spreads the burst of a short job over a second.
func (m measurement) getMeanCoreCount() float64 {
	return m.cpuTime.Seconds() / max(m.duration, time.Second).Seconds()
}

// defaultEstimate starts a new test early, in case it is long.
var defaultEstimate = measurement{duration: time.Minute, cpuTime: time.Minute}

// durations maps the name of a job to its last measurement. It affects only the schedule.
type durations map[string]measurement

const durationsHeader = "# Seconds, CPU seconds and job. The flag -update-durations rewrites this file.\n"

func loadDurations(path string) (durations, error) {
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	loaded := durations{}
	for line := range strings.Lines(strings.TrimPrefix(string(content), durationsHeader)) {
		fields := strings.Split(strings.TrimSpace(line), "\t")
		if len(fields) != 3 {
			return nil, fmt.Errorf("%s: the line %q has %d fields, expected 3", path, line, len(fields))
		}
		duration, durationErr := time.ParseDuration(fields[0] + "s")
		cpuTime, cpuErr := time.ParseDuration(fields[1] + "s")
		if err := errors.Join(durationErr, cpuErr); err != nil {
			return nil, fmt.Errorf("%s: the line %q: %w", path, line, err)
		}
		loaded[fields[2]] = measurement{duration, cpuTime}
	}
	return loaded, nil
}

func (d durations) getEstimate(jobName string) measurement {
	if measured, found := d[jobName]; found {
		return measured
	}
	return defaultEstimate
}

// update keeps the old entry of a failed job. If isComplete, it drops the entries of jobs that no longer exist.
func (d durations) update(results []*result, isComplete bool) {
	names := map[string]bool{}
	for _, outcome := range results {
		names[outcome.name] = true
		if outcome.isMeasured && outcome.err == nil {
			d[outcome.name] = outcome.measurement
		}
	}
	maps.DeleteFunc(d, func(name string, _ measurement) bool { return isComplete && !names[name] })
}

func (d durations) save(path string) error {
	content := []byte(durationsHeader)
	for _, name := range slices.Sorted(maps.Keys(d)) {
		content = fmt.Appendf(content, "%.1f\t%.1f\t%s\n", d[name].duration.Seconds(), d[name].cpuTime.Seconds(), name)
	}
	return os.WriteFile(path, content, 0o644)
}
