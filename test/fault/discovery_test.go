package fault

import (
	"context"
	"slices"
	"testing"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
)

func newClientWith(t *testing.T, c *clustertest.Cluster, modify func(*client.Options)) *client.Client {
	t.Helper()
	options, err := client.LoadOptions(c.GetContextPath())
	require.NoError(t, err)
	modify(&options)
	created, err := client.New(options)
	require.NoError(t, err)
	t.Cleanup(created.Close)
	return created
}

func appendRecord(ctx context.Context, writer *client.Client, data string) error {
	_, err := writer.Append(ctx, []byte(data))
	return err
}

// The clients know no witness at first, and the first one is replaced too.
func TestConnectedClientsFollowTheReplacementOfEveryProcess(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, stabilizeCommitSet(newTopology(newSite("main", 3, 1))))
	forgetWitnesses := func(options *client.Options) { options.Witnesses = nil }
	writer, follower := newClientWith(t, c, forgetWitnesses), newClientWith(t, c, forgetWitnesses)
	c.Must(appendRecord(c.NewContext(), writer, "first"))
	reader := follower.NewReader(client.ReadOptions{Follow: true, AnyNode: true})
	defer reader.Close()
	requireNext := func(expected string) {
		record, err := reader.Next(c.NewContext())
		c.Must(err)
		require.Equal(t, "the record", string(record.Data), expected)
	}
	requireNext("first")

	// The idle clients lose their only connection, which is to the primary.
	first := c.GetStatus().Configuration
	c.Must(c.Kill(first.ListCommitSetNames()[0]))
	c.Must(c.Start(first.ListCommitSetNames()[0]))
	c.AwaitHealthy()

	for _, name := range []string{"new-1", "new-2", "new-3"} {
		c.Must(c.AddStandby(c.NewContext(), name, "main"))
	}
	witness, err := c.AddProcess("new-witness", "main", true)
	c.Must(err)
	c.Must(c.ApplyChange(c.NewContext(), witness.NewAddChange()))
	c.AwaitHealthy()
	c.MustRun("", "witness", "remove", first.Witnesses[0].Name, "--yes")
	c.Must(c.Kill(first.Witnesses[0].Name))
	old := c.GetStatus().Configuration.ListCommitSetNames()
	c.MustRun("", "standby", "remove", old[2], "--yes", "--wait")
	c.AwaitHealthy()
	c.Must(c.Kill(old...))
	c.AwaitStatus("a new node accepts writes", func(status *admin.Status) bool { return status.Writable && !slices.Contains(old, status.Primary) })

	c.Must(appendRecord(c.NewContext(), writer.Clone(), "second"))
	requireNext("second")
	c.Must(writer.Trim(c.NewContext(), 1))
}

func TestClientWhoseNodesAreAllGoneAsksTheWitnesses(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(*clustertest.Cluster, ...string) error{
		"refusing": func(c *clustertest.Cluster, names ...string) error { return c.Kill(names...) },
		"silent":   func(c *clustertest.Cluster, names ...string) error { return c.Pause(names...) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, stabilizeCommitSet(newTopology(newSite("main", 4, 1))))
			keepLastNode := func(options *client.Options) { options.Nodes = options.Nodes[3:] }
			writer, follower := newClientWith(t, c, keepLastNode), newClientWith(t, c, keepLastNode)
			c.Must(c.RemoveStandby(c.NewContext(), "main-4"))
			c.Must(stop(c, "main-4"))
			c.Must(appendRecord(c.NewContext(), writer, "first"))
			reader := follower.NewReader(client.ReadOptions{Site: "main", Follow: true})
			defer reader.Close()
			_, err := reader.Next(c.NewContext())
			c.Must(err)
		})
	}
}
