package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/wait"
)

func newRandomBytes(byteCount int) []byte {
	data := make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // It never fails.
	return data
}

// newLoadContext bounds both the total time, without what other processes take of the cores, and each pause on the wall clock.
func newLoadContext(t *testing.T, cluster *clustertest.Cluster) (_ context.Context, reportProgress func(), _ context.CancelFunc) {
	ctx, cancel := cluster.WithAvailableTimeout(t.Context(), clustertest.Timeout)
	t.Cleanup(cancel)
	return wait.WithProgressTimeout(ctx, clustertest.Timeout)
}

// verifyRecord reads the record at offset, and compares it with expected.
func verifyRecord(ctx context.Context, c *client.Client, offset client.Offset, expected []byte) error {
	reader := c.NewReader(client.ReadOptions{From: &offset, Count: 1})
	defer reader.Close()
	record, err := reader.Next(ctx)
	if err == nil && !bytes.Equal(record.Data, expected) {
		return fmt.Errorf("the %d bytes at offset %d differ from the %d bytes that were appended", len(record.Data), offset, len(expected))
	}
	return err
}

// A GetBounds frame that is written during a large append must not land inside it.
func TestLargeAppendsBesideGetBoundsKeepTheirBytes(t *testing.T) {
	t.Parallel()
	topology := clustertest.NewStableTopology()
	topology.FailureTimeout = time.Minute // A failover would close the connection.
	cluster := clustertest.Start(t, topology)
	options, err := client.LoadOptions(cluster.GetContextPath())
	cluster.Must(err)
	const maxTimeoutCount = 12
	var errorCount atomic.Int64
	options.Hooks.OnConnectionError = func(node string, err error) {
		// A node closes a connection at an invalid frame. A few timeouts show only that the machine is busy.
		if errorCount.Add(1) > maxTimeoutCount || !errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, os.ErrDeadlineExceeded) && !strings.HasPrefix(err.Error(), "no answer") {
			t.Errorf("the connection to %s failed: %v", node, err)
		}
	}
	c, err := client.New(options)
	cluster.Must(err)
	defer c.Close()
	ctx, reportProgress, cancel := newLoadContext(t, cluster)
	var group errgroup.Group
	group.Go(func() error {
		for {
			if _, err := c.GetBounds(ctx); errors.Is(err, context.Canceled) {
				return nil
			} else if err != nil {
				return err
			}
		}
	})
	group.Go(func() error {
		defer cancel()
		source := newRandomBytes(15 << 20)
		for _, mebibytes := range []int{2, 15, 5, 9} {
			data := source[len(source)-mebibytes<<20:]
			offset, err := c.Append(ctx, data)
			if reportProgress(); err == nil {
				err = verifyRecord(ctx, c, offset, data)
			}
			if reportProgress(); err != nil {
				return err
			}
		}
		return nil
	})
	cluster.Must(group.Wait())
}

// appendRecords makes one append for each element of offsets, and stores its offset there.
func appendRecords(ctx context.Context, c *client.Client, isPipelined bool, getRecord func(index int) []byte, offsets []client.Offset) (err error) {
	pipeline := c.NewPipeline(ctx)
	for index := 0; index < len(offsets) && err == nil; index++ {
		if offset := &offsets[index]; isPipelined {
			err = pipeline.Append(func(saved client.Offset, _ error) { *offset = saved }, getRecord(index))
		} else {
			*offset, err = c.Append(ctx, getRecord(index))
		}
	}
	return errors.Join(err, pipeline.Close())
}

// The appends overrun the buffer many times, while reads and GetBounds
// share the Client.
func TestThousandsOfGoroutinesAppendPipelineAndReadOnOneClient(t *testing.T) {
	t.Parallel()
	const goroutineCount, appendsPerGoroutine, readerShare = 4000, 4, 20
	cluster := clustertest.Start(t, clustertest.NewStableTopology())
	options, err := client.LoadOptions(cluster.GetContextPath())
	cluster.Must(err)
	options.BufferBytes = 1 << 20
	c, err := client.New(options)
	cluster.Must(err)
	defer c.Close()
	source := newRandomBytes(16<<20 + goroutineCount)
	getRecord := func(goroutine, index int) []byte {
		byteCount := []int{0, 1, 100, 4 << 10, 20 << 10}[(goroutine+index)%5]
		if index == 1 && goroutine%1001 < 2 {
			byteCount = 16 << 20 >> (goroutine / 1001 * 2)
		}
		return source[goroutine:][:byteCount]
	}
	offsets := make([][appendsPerGoroutine]client.Offset, goroutineCount)
	ctx, reportProgress, cancel := newLoadContext(t, cluster)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	for goroutine := range goroutineCount {
		group.Go(func() error {
			defer reportProgress()
			getOwnRecord := func(index int) []byte {
				reportProgress()
				return getRecord(goroutine, index)
			}
			if err := appendRecords(ctx, c, goroutine%2 == 1, getOwnRecord, offsets[goroutine][:]); err != nil {
				return err
			}
			if !slices.IsSorted(offsets[goroutine][:]) {
				return fmt.Errorf("goroutine %d has offsets %d, expected them in order", goroutine, offsets[goroutine])
			}
			last := offsets[goroutine][appendsPerGoroutine-1]
			if bounds, err := c.GetBounds(ctx); err != nil || bounds.SavedOffset <= last {
				return errors.Join(err, fmt.Errorf("the saved offset is %d after an append at %d", bounds.SavedOffset, last))
			}
			if goroutine%readerShare > 0 {
				return nil
			}
			return verifyRecord(ctx, c, last, getRecord(goroutine, appendsPerGoroutine-1))
		})
	}
	cluster.Must(group.Wait())

	actual, err := readAll(cluster.NewContext(), c, client.ReadOptions{})
	cluster.Must(err)
	require.Equal(t, "record count", len(actual), goroutineCount*appendsPerGoroutine)
	for goroutine := range offsets {
		for index, offset := range offsets[goroutine] {
			if actual[offset] != string(getRecord(goroutine, index)) {
				t.Fatalf("offset %d does not hold append %d of goroutine %d", offset, index, goroutine)
			}
		}
	}
}
