package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func readAll(ctx context.Context, c *client.Client, options client.ReadOptions) ([]string, error) {
	reader := c.NewReader(options)
	defer reader.Close()
	for records := []string(nil); ; {
		record, err := reader.Next(ctx)
		if errors.Is(err, io.EOF) {
			return records, nil
		} else if err != nil {
			return records, err
		}
		records = append(records, string(record.Data))
	}
}

// Conditional appends make any gap, repeat or reordering fail at once.
func TestPipelineAndReaderOutliveFailovers(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, nil)
	c, ctx := cluster.NewClient(), cluster.NewContext()
	faults := []func(primary string){
		func(string) { cluster.MustRunWhenReachable("switchover", "--yes") },
		func(primary string) { cluster.Must(cluster.Pause(primary)) },
		func(primary string) { cluster.Must(cluster.Kill(primary)) },
	}
	const recordsPerFault = 20_000
	expected := make([]string, recordsPerFault*len(faults))
	for index := range expected {
		expected[index] = strconv.Itoa(index)
	}
	var group errgroup.Group
	group.Go(func() error {
		actual, err := readAll(ctx, c, client.ReadOptions{Follow: true, Count: uint64(len(expected))})
		if err != nil || !slices.Equal(actual, expected) {
			return fmt.Errorf("followed %d records, expected %d in order (error: %w)", len(actual), len(expected), err)
		}
		return nil
	})

	pipeline := c.NewPipeline(ctx)
	for round, inject := range faults {
		primary := cluster.AwaitHealthy().Primary
		for index := round * recordsPerFault; index < (round+1)*recordsPerFault; index++ {
			if index%recordsPerFault == recordsPerFault/2 {
				inject(primary)
			}
			cluster.Must(pipeline.AppendAt(client.Offset(index), func(offset client.Offset, err error) {
				if err == nil && offset != client.Offset(index) {
					t.Errorf("record %d was saved at offset %d", index, offset)
				}
			}, []byte(expected[index])))
		}
		cluster.Must(pipeline.Flush())
		cluster.Must(cluster.Kill(primary))
		cluster.Must(cluster.Start(primary))
	}
	cluster.Must(errors.Join(pipeline.Close(), group.Wait()))
}

func TestCallsAgainstRealNodes(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, nil)
	c, ctx := cluster.NewClient(), cluster.NewContext()
	expectRecords := func(options client.ReadOptions, expected ...string) {
		t.Helper()
		if actual, err := readAll(ctx, c, options); err != nil || !slices.Equal(actual, expected) {
			t.Fatalf("records are %q with error %v, expected %q", actual, err, expected)
		}
	}
	expectRecords(client.ReadOptions{})
	_, err := c.Append(ctx, []byte("a"), nil, []byte("c"))
	cluster.Must(err)

	_, err = c.AppendAt(ctx, 1, []byte("x"))
	if conflict, ok := errors.AsType[*client.ConflictError](err); !ok || conflict.EndOffset != 3 || !errors.Is(err, client.ErrConflict) || !errors.Is(err, client.ErrRefused) {
		t.Fatalf("error is %v, expected a refusal with a conflict at offset 3", err)
	}
	pipeline, ignore := c.NewPipeline(ctx), func(client.Offset, error) {}
	for _, data := range [][]byte{[]byte("d"), make([]byte, 17<<20), []byte("x")} {
		_ = pipeline.Append(ignore, data) // Close returns the first failure.
	}
	if err := pipeline.Close(); !errors.Is(err, client.ErrTooLarge) || !errors.Is(err, client.ErrRefused) {
		t.Fatalf("error is %v, expected a refusal of the large record", err)
	}
	expectRecords(client.ReadOptions{}, "a", "", "c", "d")
	expectRecords(client.ReadOptions{Site: "east", From: new(client.Offset(2)), MinOffset: new(client.Offset(3))}, "c", "d")
	expectRecords(client.ReadOptions{From: new(client.Offset(4))})

	if err := c.Trim(ctx, 5); !errors.Is(err, client.ErrRefused) {
		t.Fatalf("a trim beyond the end returned %v, expected a refusal", err)
	}
	cluster.Must(c.Trim(ctx, 2))
	clustertest.WaitUntil(t, func() error {
		if _, err := readAll(ctx, c, client.ReadOptions{From: new(client.Offset(0))}); !errors.Is(err, client.ErrReleased) {
			return fmt.Errorf("a read of trimmed records returned: %w", err)
		}
		return nil
	})
	if bounds, err := c.GetBounds(ctx); err != nil || bounds != (client.Bounds{FirstOffset: 2, SavedOffset: 4}) {
		t.Fatalf("bounds are %v with error %v, expected 2 to 4", bounds, err)
	}
}
