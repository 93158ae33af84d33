package fault

import (
	"errors"
	"testing"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/linkemulator"
	"github.com/epochlog/epochlog/internal/operations/admin"
)

func readFirstRecord(c *clustertest.Cluster, options client.ReadOptions) (client.Record, error) {
	logClient := c.NewClient()
	defer logClient.Close()
	reader := logClient.NewReader(options)
	defer reader.Close()
	return reader.Next(c.NewContext())
}

func TestDeposedPrimaryNeitherKeepsNorRefusesAFollower(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.NewStableTopology())
	c.MustRun("first\n", "append")
	running := c.NewClient().NewReader(client.ReadOptions{Follow: true})
	defer running.Close()
	first, err := running.Next(c.NewContext())
	c.Must(errors.Join(err, c.AddPartition(linkemulator.Partition{From: []string{"main-1"}})))
	c.AwaitStatus("main-1 is deposed", func(status *admin.Status) bool { return status.Writable && status.Primary != "main-1" })
	c.MustRun("second\nthird\n", "append")

	for expected, options := range map[client.Offset]client.ReadOptions{
		0: {Node: "main-1"}, 1: {After: first.GetCursor(), Follow: true}, 2: {From: new(client.Offset(2)), Follow: true},
	} {
		record, err := readFirstRecord(c, options)
		c.Must(err)
		expectEqual(t, "the offset", record.Offset, expected)
	}
	second, err := running.Next(c.NewContext())
	c.Must(err)
	expectEqual(t, "the running follower's record", string(second.Data), "second")
}
