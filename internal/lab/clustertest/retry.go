package clustertest

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/operations/admin"
)

const (
	// replyTimeoutText describes a process that missed admin.DefaultReplyTimeout.
	replyTimeoutText = "no reply within"
	// maxHostStall is how long a process that the test has not paused may miss that timeout before the test sees it.
	maxHostStall = 10 * time.Second
)

// waitForReplies calls request until its details show no running process that missed the reply timeout, or maxHostStall has passed.
func (c *Cluster) waitForReplies(request func() (detailsByName map[string]string)) {
	for deadline := time.Now().Add(maxHostStall); ; {
		details := request()
		isStalled := slices.ContainsFunc(c.ListProcesses(), func(process devcluster.Process) bool {
			return process.State == devcluster.StateRunning && strings.Contains(details[process.Name], replyTimeoutText)
		})
		if !isStalled || time.Now().After(deadline) {
			return
		}
	}
}

func listStatusDetails(status *admin.Status) map[string]string {
	details := map[string]string{}
	for _, member := range status.Members {
		details[member.Name] = member.Detail
	}
	for _, witness := range status.Witnesses {
		details[witness.Name] = witness.Detail
	}
	return details
}

// listCommandDetails returns, by process name, why a verify has no verdict, or why a command found no configuration and so did nothing.
func listCommandDetails(result Result) map[string]string {
	const exitIncomplete = 4
	details := map[string]string{}
	if _, groups, found := strings.Cut(result.Stderr, "no process of the cluster reported its status ("); found {
		for group := range strings.SplitSeq(groups, "; ") {
			names, detail, _ := strings.Cut(group, ": ")
			for name := range strings.SplitSeq(names, ", ") {
				details[name] = detail
			}
		}
	}
	for row := range strings.Lines(result.Stdout) {
		if name, _, _ := strings.Cut(row, " "); result.Status == exitIncomplete && strings.Contains(row, "NOT CHECKED") {
			details[name] = row
		}
	}
	return details
}

// MustRunWhenReachable is MustRun for a change, and repeats it while it is refused because a status request timed out.
func (c *Cluster) MustRunWhenReachable(arguments ...string) {
	c.t.Helper()
	WaitUntil(c.t, func() error {
		result := c.Run("", arguments...)
		if result.Status == 3 && strings.Contains(result.Stderr, replyTimeoutText) {
			return fmt.Errorf("epochlog %q: %v", arguments, result)
		} else if result.Status != 0 {
			c.t.Fatalf("epochlog %q: %v", arguments, result)
		}
		return nil
	})
}
