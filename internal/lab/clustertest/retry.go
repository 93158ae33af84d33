package clustertest

import (
	"context"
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
	// minHostStall is the least delay of the host that can explain that, and maxHostStall the longest that a test tolerates.
	minHostStall, maxHostStall = admin.DefaultReplyTimeout / 4, 10 * time.Second
)

// waitForReplies calls request again while a running process misses the reply timeout during a stall of the host.
func (c *Cluster) waitForReplies(request func() (detailsByName map[string]string)) {
	for deadline := time.Now().Add(maxHostStall); ; {
		interval := c.Host.BeginInterval()
		details := request()
		isStalled := slices.ContainsFunc(c.ListProcesses(), func(process devcluster.Process) bool {
			return process.State == devcluster.StateRunning && strings.Contains(details[process.Name], replyTimeoutText)
		})
		if !isStalled || time.Now().After(deadline) || !c.hasHostStalled(interval) {
			return
		}
	}
}

func (c *Cluster) hasHostStalled(interval devcluster.HostInterval) bool {
	delay, elapsed := interval.MeasureDelay()
	c.t.Logf("a running process missed the reply timeout; the host took %v of %v", delay, elapsed)
	return delay >= minHostStall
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

// MustRunWhenReachable is MustRun for a change, and repeats it while it is refused because a status request
// timed out during a stall of the host.
func (c *Cluster) MustRunWhenReachable(arguments ...string) {
	c.t.Helper()
	WaitUntil(c.t, func() error {
		interval := c.Host.BeginInterval()
		result := c.Run("", arguments...)
		if result.Status == 3 && strings.Contains(result.Stderr, replyTimeoutText) && c.hasHostStalled(interval) {
			return fmt.Errorf("epochlog %q: %v", arguments, result)
		} else if result.Status != 0 {
			c.t.Fatalf("epochlog %q: %v", arguments, result)
		}
		return nil
	})
}

// RunFailingRead runs `read` with flags, for a failure that the client retries until its --timeout. That starts at
// timeout, and is doubled while it passes before any node has answered, since the result then has no cause.
func (c *Cluster) RunFailingRead(timeout time.Duration, flags ...string) Result {
	c.t.Helper()
	for ; ; timeout *= 2 {
		result := c.Run("", append([]string{"read", "--timeout", timeout.String()}, flags...)...)
		if result.Stdout != "" || !strings.HasSuffix(result.Stderr, context.DeadlineExceeded.Error()+"\n") || timeout > maxHostStall {
			return result
		}
		c.t.Logf("no node answered the read within %v", timeout)
	}
}
