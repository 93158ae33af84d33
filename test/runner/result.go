package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"
)

type result struct {
	measurement
	name, logDirectory  string
	startedAt           time.Time
	isSetup, isMeasured bool
	err                 error
	// output omits the tests that passed or were skipped.
	output string
	// packageName is empty for a command.
	packageName                            string
	passedTests, failedTests, skippedTests []string
	// builtTests has "PACKAGE TEST" of each test of a build.
	builtTests []string
}

// event is a line of go tool test2json.
type event struct{ Action, Test, Output string }

func (r *result) addCPUTime(state *os.ProcessState) {
	if state != nil {
		r.cpuTime += state.UserTime() + state.SystemTime()
	}
}

// readLog returns an error unless each of testNames has passed or was skipped. The exit status alone would miss an early exit.
func (r *result) readLog(ctx context.Context, logPath string, testNames []string) error {
	content, err := os.ReadFile(logPath)
	if err != nil || len(testNames) == 0 {
		r.output = string(content)
		return err
	}
	events, err := parseEvents(ctx, content)
	if err != nil {
		return err
	}
	actionsByTest := map[string]string{}
	for _, next := range events {
		if next.Test != "" && (next.Action == "pass" || next.Action == "skip" || next.Action == "fail") {
			actionsByTest[next.Test] = next.Action
		}
	}
	var output strings.Builder
	for _, next := range events {
		if action := actionsByTest[next.Test]; action != "pass" && action != "skip" {
			output.WriteString(next.Output)
		}
	}
	r.output = output.String()
	var missingTests []string
	for _, name := range testNames {
		switch actionsByTest[name] {
		case "pass":
			r.passedTests = append(r.passedTests, name)
		case "skip":
			r.skippedTests = append(r.skippedTests, name)
		case "fail":
			r.failedTests = append(r.failedTests, name)
		default:
			missingTests = append(missingTests, name)
		}
	}
	if len(r.failedTests) > 0 {
		err = fmt.Errorf("failed: %s", strings.Join(r.failedTests, ", "))
	}
	if len(missingTests) > 0 {
		err = errors.Join(err, fmt.Errorf("%d tests have no result: %.500s", len(missingTests), strings.Join(missingTests, ", ")))
	}
	return err
}

func parseEvents(ctx context.Context, log []byte) (events []event, err error) {
	command := exec.CommandContext(ctx, "go", "tool", "test2json")
	command.Stdin = bytes.NewReader(log)
	output, err := readOutput(command)
	for decoder := json.NewDecoder(bytes.NewReader(output)); err == nil && decoder.More(); {
		var next event
		err = decoder.Decode(&next)
		events = append(events, next)
	}
	return events, err
}
