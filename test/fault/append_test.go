package fault

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/linkemulator"
	"github.com/epochlog/epochlog/internal/operations/admin"
)

func TestUnsavedAppendIsUnreadableAndItsRetryIsStoredOnce(t *testing.T) {
	t.Parallel()
	description := newTopology(newSite("main", 3, 0), newSite("quorum", 0, 3))
	description.Policy.SyncTimeout = time.Minute // so that the appends below are sequenced
	c := clustertest.Start(t, description)
	c.MustRun("saved\n", "append")
	retrying, abandoning := c.NewClient(), c.NewClient()
	c.Must(errors.Join(retrying.Connect(c.NewContext()), abandoning.Connect(c.NewContext())))

	// The standbys receive the records, but their acknowledgements are lost.
	c.Must(c.AddPartition(linkemulator.Partition{From: []string{"main-2", "main-3"}, To: []string{"main-1"}, OneWay: true}))
	retried := make(chan error, 1)
	go func() {
		_, err := retrying.Append(t.Context(), []byte("retried"))
		retried <- err
	}()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if _, err := abandoning.Append(ctx, []byte("abandoned")); !errors.Is(err, client.ErrUnknown) {
		t.Fatalf("the error after a timeout is %v, expected an unknown outcome", err)
	}
	expectOnlySaved := func(nodes ...string) {
		for _, node := range nodes {
			if result := c.Run("", "read", "--node", node, "--timeout", "1s"); result.Stdout != "saved\n" && result.Stdout != "" {
				t.Fatalf("%s served an unsaved record: %v", node, result)
			}
		}
	}
	expectOnlySaved("main-1", "main-2", "main-3")

	c.Must(errors.Join(c.Kill("main-1"), c.Start("main-1")))
	c.AwaitStatus("main-1 is deposed", func(status *admin.Status) bool { return status.Primary != "main-1" })
	expectOnlySaved("main-1", "main-2", "main-3")
	c.Heal()
	c.AwaitHealthy()
	c.Must(<-retried)
	if log := c.MustRun("", "read"); log != "saved\nretried\nabandoned\n" && log != "saved\nabandoned\nretried\n" {
		t.Fatalf("the log is %q, expected each of the three records once", log)
	}
}

func TestWritesAreRefusedWhileTheSynchronousSetIsNotMet(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, newTopology(newSite("main", 3, 3)))
	c.Must(c.Kill("main-3"))
	awaitFinding(c, "sync_set_unmet", "policy set sync_standbys")
	if result := c.Run("refused\n", "append", "--timeout", "3s"); result.Status != 3 {
		t.Fatalf("append gave %v, expected a refusal", result)
	}
	c.Must(c.Start("main-3"))
	c.AwaitHealthy()
	c.MustRun("saved\n", "append")
	expectEqual(t, "the log", c.MustRun("", "read"), "saved\n")
}
