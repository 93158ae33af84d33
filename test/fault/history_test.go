package fault

import (
	"errors"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/lab/linkemulator"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func TestRoutineChangesKeepTheLastCopyOfHistory(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, stabilizeCommitSet(newTwoSiteTopology()))
	c.MustRun("", "standby", "set", "east-2", "history", "30d", "--yes")
	writer := c.NewClient()
	swapInRemoteStandby(c, "east-2", func() { appendBytes(c, writer, 24*(128<<10)) })
	for _, node := range []string{"main-1", "main-2", "main-3", "east-1"} {
		awaitFirstOffsetAbove(t, writer, node, 12)
	}
	expectRefusal := func(arguments string) {
		t.Helper()
		if result := c.Run("", strings.Fields(arguments)...); result.Status != 3 || !strings.Contains(result.Stderr, "last copy of offsets 0 to ") {
			t.Fatalf("%s: expected a refusal that names the range, actual %v", arguments, result)
		}
	}
	expectOutput := func(arguments, expected string) {
		t.Helper()
		if actual := c.MustRun("", strings.Fields(arguments)...); !strings.Contains(actual, expected) {
			t.Fatalf("%s: expected %q in %q", arguments, expected, actual)
		}
	}

	expectOutput("standby remove east-2 --dry-run", "east-2 has the last reachable copy of offsets 0 to ")
	expectRefusal("standby remove east-2 --yes")
	expectRefusal("standby remove east-2")
	expectOutput("standby resync east-2 --yes --wait", "east-2 has joined")
	expectRefusal("standby set east-2 history default --yes")
	expectRefusal("standby set east-2 history 1MiB --yes")

	expectOutput("trim 4 --yes", "except those in the history window of east-2")
	c.MustRun("", "read", "--node", "east-2", "--from", "0", "--count", "1")
	c.Must(c.Kill("east-2"))
	expectRefusal("standby remove east-2 --yes")
	c.MustRun("", "standby", "remove", "east-2", "--yes", "--allow-history-loss")

	expectOutput("trim 23 --yes --allow-history-loss", "unreadable on every node")
	for _, node := range []string{"main-1", "east-1"} {
		awaitFirstOffsetAbove(t, writer, node, 22)
	}
}

func TestNewPrimaryChargesEachStandbyWithItsOwnHold(t *testing.T) {
	t.Parallel()
	description := stabilizeCommitSet(newTwoSiteTopology())
	description.Policy.MaxHoldBytes = 10 * historyBytes
	c := clustertest.Start(t, description)
	writer := c.NewClient()
	swapInRemoteStandby(c, "east-1", func() {})
	c.Must(c.Kill("east-1"))
	appendBytes(c, writer, 8*historyBytes)
	c.MustRun("", "read", "--node", "east-2", "--from", "31", "--min-offset", "31")
	awaitFlush(c, "east-2")
	c.Must(c.Pause("east-2"))
	c.MustRun("", "switchover")
	c.MustRun("", "standby", "remove", "east-1", "--yes")
	appendBytes(c, writer, 4*historyBytes)
	for _, node := range []string{"main-1", "main-2", "main-3"} {
		awaitFirstOffsetAbove(t, writer, node, 16)
	}
	c.Must(c.Resume("east-2"))
	c.AwaitHealthy()
	if history := c.MustRun("", "history"); strings.Contains(history, "resync") {
		t.Fatalf("east-2 lost its hold:\n%s", history)
	}
}

func TestStandbyOnASlowLinkKeepsItsLogUntilTheLinkRecovers(t *testing.T) {
	t.Parallel()
	description := newTwoSiteTopology()
	description.Policy.MaxHoldBytes, description.Policy.WANCompression = 4*historyBytes, false
	c := startLoadedCluster(t, description)
	c.Must(c.SetLink(linkemulator.Link{A: "main", B: "east-2", Shape: linkemulator.Shape{BytesPerSecond: recordRate * recordBytes / 4}}))
	c.AwaitStatus("east-2 has lost its hold", func(status *admin.Status) bool { return status.FindMember("east-2").Role == topology.RoleNeedsResync })
	// The first limit is under 2 s of load, which a stall of east-1 can exceed too.
	c.MustRun("", "policy", "set", "max_hold_bytes", strconv.Itoa(int(maxPause.Seconds())*recordRate*recordBytes), "--yes")
	status := c.AwaitFullStatus("the link of east-2 has failed a test", func(status *admin.Status) bool {
		member := status.FindMember("east-2")
		return strings.Contains(member.RejoinObstacle, "too slow") && member.Reachable
	})
	if member := status.FindMember("east-2"); !member.Readable || *member.RetainedBytes < historyBytes || *member.LagSeconds < 2 {
		t.Fatalf("expected east-2 to serve its log with its lag, actual %+v", member)
	}
	c.ResetLinks()
	// This outlasts two tests of the link. Each needs more than the write rate, which a saturated host cannot carry.
	isHostOverloaded := c.beginOverloadCheck(30 * time.Second)
	status = c.AwaitFullStatus("east-2 has joined, or the host is overloaded", func(status *admin.Status) bool {
		isWaiting := status.FindMember("east-2").Role == topology.RoleNeedsResync && status.Writable
		return devcluster.FindHealthProblem(status) == nil || isWaiting && isHostOverloaded(status)
	})
	if member := status.FindMember("east-2"); member.Role == topology.RoleNeedsResync {
		knownbug.AllowFailure(t, "An overloaded cluster can keep a standby from joining again", "has not joined", errors.New("east-2 has not joined: "+member.RejoinObstacle))
		c.checkPromises()
		c.AwaitHealthy()
	}
	if history := c.MustRun("", "history"); strings.Count(history, "started to join again") != 1 {
		t.Fatalf("expected one resync:\n%s", history)
	}
}
