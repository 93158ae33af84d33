package main

import (
	"errors"
	"fmt"
	"os"
	"regexp"

	"github.com/pelletier/go-toml/v2"
)

type plan struct {
	// TimeoutSeconds bounds each job.
	TimeoutSeconds int `toml:"timeout_seconds"`
	// Headroom is the ratio of a job's reserved cores to its measured mean. The rest is for bursts, and for a host that steals time.
	Headroom float64 `toml:"headroom"`
	// Exclusive matches the names of the jobs that need throughput.
	Exclusive *regexp.Regexp `toml:"exclusive"`
	// Optional, if set, matches "PACKAGE TEST" of the only tests that may pass in no suite of a whole run.
	Optional *regexp.Regexp `toml:"optional"`
	Commands []command      `toml:"command"`
	Suites   []suite        `toml:"suite"`
}

type command struct {
	Name      string   `toml:"name"`
	Arguments []string `toml:"arguments"`
	// IsSetup makes the command run whatever -run selects.
	IsSetup bool `toml:"setup"`
}

// target is what suites must have in common to share test binaries.
type target struct {
	// Module is the directory of a Go module.
	Module   string `toml:"module"`
	UsesRace bool   `toml:"race"`
}

// suite is a set of tests that run with the same flags.
type suite struct {
	target
	Name string `toml:"name"`
	// Run and Skip match "PACKAGE TEST", where PACKAGE is a directory of the module. Without Run, all tests run.
	Run   *regexp.Regexp `toml:"run"`
	Skip  *regexp.Regexp `toml:"skip"`
	Flags []string       `toml:"flags"`
	// PathPrefix comes first on PATH. Environment variables in it are expanded.
	PathPrefix string `toml:"path_prefix"`
	// TimeoutSeconds replaces that of the plan.
	TimeoutSeconds int `toml:"timeout_seconds"`
	// IsCPUBound is for tests that use every core and no real clock.
	IsCPUBound bool `toml:"cpu_bound"`
	// CoresPerTest gives each test a process, and reserves this many cores for it instead of what it has used.
	CoresPerTest float64 `toml:"cores_per_test"`
}

func (s suite) hasTest(packageName, testName string) bool {
	name := packageName + " " + testName
	return (s.Run == nil || s.Run.MatchString(name)) && (s.Skip == nil || !s.Skip.MatchString(name))
}

func loadPlan(path string) (loaded plan, err error) {
	file, err := os.Open(path)
	if err != nil {
		return loaded, err
	}
	defer file.Close()
	if err := toml.NewDecoder(file).DisallowUnknownFields().Decode(&loaded); err != nil {
		if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
			return loaded, fmt.Errorf("%s has an unknown key:\n%s", path, unknown.String())
		}
		return loaded, fmt.Errorf("%s: %w", path, err)
	}
	if loaded.TimeoutSeconds <= 0 || loaded.Headroom <= 0 {
		return loaded, fmt.Errorf("%s: timeout_seconds is %d and headroom is %g, expected positive numbers",
			path, loaded.TimeoutSeconds, loaded.Headroom)
	}
	return loaded, nil
}
